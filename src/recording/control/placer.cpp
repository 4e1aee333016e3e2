#include "control/placer.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <numeric>
#include <utility>

#include "catalog/layout.h"
#include "catalog/limping.h"
#include "catalog/reopening.h"
#include "control/room_forecast.h"
#include "protocol/present_rule.h"

namespace trainline {
namespace {

constexpr Duration kScanEvery = 250ms;
constexpr Duration kProposeAgainAfter = 500ms;
constexpr std::size_t kMostMoving = 8;  // Sealed ranges that are being rebuilt at once.
constexpr Duration kMoveCountsFor = 60s;
constexpr Duration kWidenAfter = 15s;
// A range is widened at once only from these versions, so a node that keeps leaving cannot hold it.
constexpr std::uint32_t kEarlyVersions = 16;
constexpr Duration kTryFor = 2s;  // Before a placement that a full disk holds up is changed.
constexpr std::uint64_t kBytesToSeal = 64 << 10;
constexpr Duration kWarnAfter = 5s;
// Nodes measure their room at different times, so one may only seem to have more than the others.
constexpr Duration kEvenOutAfter = 3s;

bool depends_on_a_machine(const RunSettings& rule, const Run& run, const Placement& placement) {
  return placement.version != 0 &&
         !(spans_machines(rule, placement.nodes) && is_laid_out_for(rule, run, placement));
}

// Nothing says where the pieces of an adopted train lie, so it may.
bool may_depend_on_a_machine(const RunSettings& rule, const Layout& layout) {
  return layout.modules.empty() || std::ranges::any_of(rule.machines, [&](StorageSet machine) {
           const auto is_on_it = [machine](unsigned node) { return machine.contains(node); };
           return std::ranges::count_if(layout.modules, is_on_it) +
                      std::ranges::count_if(layout.parity, is_on_it) >
                  std::ssize(layout.parity);
         });
}

// Until its range is sealed, a train lies as it was saved.
bool has_exposed_train(const RunSettings& rule, const Run& run) {
  return std::ranges::any_of(run.verdicts | std::views::values, [&](const Verdict& verdict) {
    const Placement* placement = run.placement(run.range_of(verdict.train).index);
    return verdict.saved() && (placement == nullptr || !placement->sealed) &&
           may_depend_on_a_machine(rule, verdict.layout);
  });
}

std::uint64_t trains_in(const Run& run, RangeKey range) {
  if (range.is_constants()) return 1;
  return run.trains_before(run.range_last(range.index) + 1) -
         run.trains_before(run.range_first(range.index));
}

}  // namespace

void Placer::on_command(const Command& command) {
  if (const auto* place = std::get_if<Place>(&command)) {
    placed_at_[place->range] = host_.now();
    proposed_at_.erase(place->range);
  } else if (const auto* decide = std::get_if<Decide>(&command)) {
    const Run& run = *keeper_.catalog().find(decide->run);
    changed_ |= run.placement(run.range_of(decide->verdict.train).index) != nullptr;
  } else if (const auto* record = std::get_if<RecordReadings>(&command)) {
    const Run& run = *keeper_.catalog().find(record->run);
    changed_ |= run.placement(run.range_of(record->readings.last).index) != nullptr;
  } else if (const auto* hold = std::get_if<Hold>(&command)) {
    if (keeper_.catalog().placement(hold->range)->settled()) {
      placed_at_.erase(hold->range);
      former_.erase(hold->range);
      changed_ = true;
    }
  }
}

void Placer::on_tick() {
  const Instant now = host_.now();
  if (!changed_ && now - scanned_ < kScanEvery)
    return host_.tick_within(scanned_ + kScanEvery - now);
  changed_ = false;
  scanned_ = now;
  std::erase_if(proposed_at_, [&](const auto& it) { return now - it.second > kProposeAgainAfter; });
  std::erase_if(placed_at_, [&](const auto& it) {
    const Placement* placement = keeper_.catalog().placement(it.first);
    return placement == nullptr || placement->settled();
  });
  std::erase_if(former_, [&](const auto& it) { return !keeper_.catalog().placement(it.first); });
  std::erase_if(safe_moves_, [&](const auto& it) {
    return !placed_at_.contains(it.first) && !proposed_at_.contains(it.first);
  });
  std::erase_if(relieved_by_, [&](const auto& it) { return !placed_at_.contains(it.first); });
  finder_.on_tick();
  std::size_t moving =
      proposed_at_.size() + std::ranges::count_if(placed_at_, [&](const auto& it) {
        return keeper_.catalog().placement(it.first)->sealed && now - it.second < kMoveCountsFor;
      });

  const Storages storages = classify();
  std::vector<Command> commands;
  for (const auto& [id, run] : keeper_.catalog().runs()) {
    RunSettings rule = present_rule(config_, run.settings);
    for (const auto& [index, placement] : run.placements) {
      const RangeKey range{id, index};
      if (range.is_constants())
        rule = present_rule(config_, keeper_.catalog(), range);  // The last.
      if (placement.version == 0 && readings_.holds_back(run, index)) continue;
      if (!placement.sealed && is_contested(run, index)) continue;
      if (proposed_at_.contains(range) ||
          (placement.sealed && placement.settled() && moving >= kMostMoving))
        continue;
      std::optional<Place> place = next_place(range, run, rule, placement, storages);
      if (!place) continue;
      if (placement.sealed && placement.settled()) {
        ++moving;
        if (!(placement.nodes & storages.dead).empty()) {
          former_[range] = placement;
        } else if (!depends_on_a_machine(rule, run, placement)) {
          safe_moves_[range] = place->version;
        }
      }
      proposed_at_[range] = now;
      commands.emplace_back(std::move(*place));
    }
  }
  keeper_.propose(std::move(commands));
}

Placer::Storages Placer::classify() {
  Storages storages{
      .working = view_.working_storage(),
      .dead = StorageSet::first(StorageSet::kCapacity) - StorageSet::first(config_.hall.storage)};
  storages.full = view_.full_storage();
  for (const auto& [node, patient] : health_.patients()) storages.slow.insert(node);
  storages.leaving = view_.draining_storage() - storages.working;
  const Duration wait = std::min(HallView::kGrace, config_.recovery.repair_after);
  for (unsigned index = 0; index < config_.hall.storage; ++index) {
    const NodeId node = storage_node(index);
    // A node without its own folder, or whose disk fails, answers, but its share is as much out
    // of reach.
    const Duration away = view_.peer(node).report.wrong_folder || view_.peer(node).report.failing
                              ? host_.now() - view_.peer(node).working
                              : view_.silence(node);
    if (away > config_.recovery.repair_after) storages.dead.insert(index);
    if (storages.leaving.contains(index)) continue;
    if (host_.now() - view_.peer(node).working < wait) storages.expected.insert(index);
    if (!view_.is_up(node)) continue;
    const Report& report = view_.peer(node).report;
    if (report.full && (report.blocked || report.free_bytes < kBytesToSeal)) {
      storages.choked.insert(index);
    }
    if (report.blocked) storages.blocked.insert(index);
    if (report.blocked || report.stalled) doubted_until_[index] = host_.now() + kWidenAfter;
    if (host_.now() >= doubted_until_[index]) storages.sound.insert(index);
  }
  if (storages.sound - storages.slow ==
      StorageSet::first(config_.hall.storage) - storages.leaving) {
    storages.imbalance =
        Imbalance::among(rooms_of(config_, view_, storages.sound - view_.draining_storage()));
  }
  if (storages.imbalance.crowded.empty()) balanced_at_ = host_.now();
  if (host_.now() - balanced_at_ < kEvenOutAfter) storages.imbalance = {};
  return storages;
}

std::optional<Place> Placer::next_place(RangeKey range, const Run& run, const RunSettings& rule,
                                        const Placement& placement, Storages storages) {
  if (std::optional<Place> place = return_to_former(range, placement, storages)) return place;
  // Slow nodes must stand in for one that cannot write, if there are too few others.
  if (!storages.choked.empty() &&
      (storages.working - storages.slow - storages.choked).size() < fewest_nodes(rule)) {
    storages.slow = {};
  }
  // A node that is slow or full joins a placement only for pieces that it has, or if it is needed.
  StorageSet shunned = (storages.slow | storages.full) - placement.nodes;
  if (!shunned.empty()) {
    const StorageSet given_up = placement.version == 0 ? StorageSet{} : storages.choked;
    shunned = shunned - (landed_on(run, range.index) - given_up);
  }
  if ((storages.working - shunned).size() >= fewest_nodes(rule)) {
    if (!can_stand_for(rule, storages.working - shunned, storages.working)) {
      shunned = shunned & storages.full;
    }
    for (StorageSet* nodes : {&storages.working, &storages.expected, &storages.sound}) {
      *nodes = *nodes - shunned;
    }
  }
  if (std::optional<Place> place = relieve_choked(range, run, placement, storages)) return place;
  if (std::optional<Place> place = relieve_full(range, run, placement, storages)) return place;
  const StorageSet nodes = choose(range, rule, placement, storages);
  if (!nodes.empty() && nodes != placement.nodes) return place_on(range, run, nodes, storages);
  if (placement.settled() && (placement.nodes - storages.working).empty() &&
      !is_laid_out_for(rule, run, placement)) {
    return place_on(range, run, storages.working, storages);
  }
  return placement.settled() ? hand_back(range, run, rule, storages.imbalance) : std::nullopt;
}

std::optional<Place> Placer::hand_back(RangeKey range, const Run& run, const RunSettings& rule,
                                       const Imbalance& imbalance) const {
  if (!rule.redundancy || imbalance.crowded.empty()) return std::nullopt;
  const Placement& placement = *run.placement(range.index);
  StorageSet nodes = placement.nodes;
  nodes.insert(imbalance.roomiest);
  const double share_bytes = expected_piece_footprint(keeper_.catalog(), rule, &run) *
                             static_cast<double>(trains_in(run, range)) * parity_rows(rule, nodes);
  if (share_bytes * kMostMoving > imbalance.spare_bytes) return std::nullopt;
  return even_out(range, rule, placement, imbalance, share_bytes);
}

// No node deletes anything until a placement has settled, so all that the former one named is still
// there. If a node has come back with an empty disk, it refills that. Those that have filled up
// meanwhile need no room for it.
std::optional<Place> Placer::return_to_former(RangeKey range, const Placement& placement,
                                              const Storages& storages) const {
  const auto found = former_.find(range);
  if (found == former_.end() || placement.settled()) return std::nullopt;
  const Placement& former = found->second;
  const StorageSet fit =
      (storages.working & storages.sound) - storages.choked - (storages.full - placement.nodes);
  if ((former.nodes - placement.nodes).empty() || !(former.nodes - fit).empty())
    return std::nullopt;
  Place place{range, placement.version + 1, former.nodes};
  place.homes = former.homes;
  place.takers = former.takers;
  place.machines = former.machines;
  return place;
}

Offers Placer::offers_of(const Run& run, StorageSet nodes, const Storages& storages) const {
  Offers offers{.nodes = nodes, .refusing = storages.choked};
  const double piece_bytes = expected_piece_footprint(keeper_.catalog(), run.settings, &run);
  for (const auto& [node, bytes] :
       rooms_of(config_, view_, (nodes & storages.working) - storages.slow)) {
    offers.room[node] = static_cast<std::uint64_t>(bytes / piece_bytes);
  }
  return offers;
}

Place Placer::place_on(RangeKey range, const Run& run, StorageSet nodes,
                       const Storages& storages) const {
  Place place{range, run.placement(range.index)->version + 1, nodes};
  place.machines = present_rule(config_, keeper_.catalog(), range).machines;
  if (range.is_constants()) return place;
  Offers offers = offers_of(run, nodes, storages);
  place.takers = offers.takers();
  place.homes = choose_homes(run, range.index, offers);
  return place;
}

// A full node is first asked only to seal what it has. If it cannot, the others take its share,
// provided that they have room for it.
std::optional<Place> Placer::relieve_choked(RangeKey range, const Run& run,
                                            const Placement& placement,
                                            const Storages& storages) const {
  const StorageSet stuck = (placement.nodes - placement.holding) & storages.choked;
  const auto placed = placed_at_.find(range);
  if (stuck.empty() || (placed != placed_at_.end() && host_.now() - placed->second < kTryFor)) {
    return std::nullopt;
  }
  const Place lighter = place_on(range, run, placement.nodes, storages);
  if (lighter.homes != placement.homes || !(placement.takers & stuck).empty()) return lighter;

  const StorageSet others = storages.working - stuck;
  const Offers offers = offers_of(run, others, storages);
  const std::uint64_t trains = trains_in(run, range);
  const unsigned share = run.settings.shape.modules / placement.nodes.size() + 1;
  if (offers.takers().size() < fewest_nodes(run.settings) ||
      std::accumulate(offers.room.begin(), offers.room.end(), 0ULL) <
          trains * share * stuck.size()) {
    return std::nullopt;
  }
  return place_on(range, run, others, storages);
}

// Nodes that have filled up during a repair keep what they have, and those with room get the rest.
std::optional<Place> Placer::relieve_full(RangeKey range, const Run& run,
                                          const Placement& placement, const Storages& storages) {
  if (!placement.sealed || placement.is_freed() || range.is_constants() ||
      ((placement.nodes - placement.holding) & storages.full).empty()) {
    return std::nullopt;
  }
  const StorageSet roomy = (storages.working & storages.sound) - storages.full - storages.slow;
  const StorageSet nodes = placement.nodes | roomy;
  const Instant since = placed_at_.try_emplace(range, host_.now()).first->second;
  if (host_.now() - since < kTryFor || (roomy - relieved_by_[range]).empty() ||
      nodes.size() <= fewest_nodes(run.settings) || !(nodes - storages.working).empty()) {
    return std::nullopt;
  }
  const std::shared_ptr<Survey> found = finder_.find(range, nodes);
  if (!found) return std::nullopt;
  relieved_by_[range] = relieved_by_[range] | roomy;
  Place place = place_on(range, run, nodes, storages);
  Offers offers = offers_of(run, nodes, storages);
  offers.refusing = storages.full;
  place.homes = choose_homes(run, range.index, offers, &found->pieces);
  return place;
}

// The catalog does not say how a range lay before its present placement. So one that is on its way
// counts, unless this coordinator has seen that it was safe.
std::set<RunId> Placer::exposed_runs() const {
  const StorageSet all = StorageSet::first(config_.hall.storage);
  std::set<RunId> exposed;
  for (const auto& [id, run] : keeper_.catalog().runs()) {
    RunSettings rule = present_rule(config_, run.settings);
    if (spans_machines(rule, all) && has_exposed_train(rule, run)) exposed.insert(id);
    for (const auto& [index, placement] : run.placements) {
      const RangeKey range{id, index};
      if (range.is_constants()) rule = present_rule(config_, keeper_.catalog(), range);
      const auto safe = safe_moves_.find(range);
      const bool is_being_mended = placement.sealed && !placement.settled() &&
                                   (safe == safe_moves_.end() || safe->second != placement.version);
      if (spans_machines(rule, all) &&
          (is_being_mended || depends_on_a_machine(rule, run, placement))) {
        exposed.insert(id);
      }
    }
  }
  return exposed;
}

void Placer::describe(nlohmann::json& status, std::vector<std::string>& warnings) const {
  const std::set<RunId> exposed = exposed_runs();
  status["exposed_runs"] = exposed.size();
  if (!exposed.empty()) {
    warnings.push_back(fmt::format(
        "the loss of one storage machine could destroy part of run {}{}. That is mended "
        "once its files are sealed, and the other machines work and have room",
        raw(*exposed.rbegin()),
        exposed.size() == 1 ? "" : fmt::format(" and {} more", exposed.size() - 1)));
  }
  for (const auto& [range, since] : placed_at_) {
    const Placement* placement = keeper_.catalog().placement(range);
    if (placement == nullptr || placement->sealed || host_.now() - since < kWarnAfter) continue;
    for (const unsigned node : (placement->nodes - placement->holding).members()) {
      warnings.push_back(fmt::format("the sealing of run {} waits for {}, which {}", raw(range.run),
                                     node_name(storage_node(node)), why_not_holding(node)));
    }
    return;
  }
}

std::string Placer::why_not_holding(unsigned node) const {
  if (node >= config_.hall.storage || !view_.is_up(storage_node(node))) return "does not answer";
  const Report& report = view_.peer(storage_node(node)).report;
  if (report.full) return "has a full disk; fetch and delete runs to make room";
  if (report.stalled) return "does no work";
  if (report.blocked) return "cannot get its pieces from the others";
  const auto limping = limping_nodes(keeper_.catalog(), view_.hall_time());
  return limping.contains(node) ? fmt::format("has a {}", limp_name(limping.at(node)))
                                : "is still copying or rebuilding pieces";
}

// The nodes that the range should be on, or none to leave it.
StorageSet Placer::choose(RangeKey range, const RunSettings& rule, const Placement& placement,
                          const Storages& storages) {
  const StorageSet working = storages.working;
  const StorageSet expected = storages.expected;
  const unsigned fewest = fewest_nodes(rule);
  if (placement.version == 0) return working.empty() ? StorageSet{} : expected;
  if (placement.nodes.size() < fewest && working.size() >= fewest) return working;

  const StorageSet owing = placement.nodes - placement.holding;
  if (!placement.sealed) {
    if (!(owing - expected).empty()) return working.empty() ? StorageSet{} : expected;
    // One node that cannot get its pieces, while all the others can, is cut off.
    if (owing.size() == 1 && (owing - storages.blocked).empty() &&
        (working - owing).size() >= fewest && (working - placement.nodes).empty()) {
      return working - owing;
    }
    // A node that was only out of reach still has its share, which the others would have to
    // rebuild. But it has no constants, and may be slow to make them.
    const StorageSet returned = storages.sound - placement.nodes;
    if (!returned.empty() && !range.is_constants() && placement.version <= kEarlyVersions &&
        (placement.nodes - working).empty()) {
      return placement.nodes | returned;
    }
  } else {
    // With two machines gone, too little is left to rebuild from, so they are waited for.
    const StorageSet gone = (placement.nodes & storages.dead) | (owing - expected);
    const bool can_spread = !spans_machines(rule, placement.nodes) && spans_machines(rule, working);
    const bool is_misplaced = !(placement.nodes & storages.leaving).empty() || can_spread;
    const bool must_move =
        gone.empty() ? is_misplaced && placement.settled()
                     : gone.size() == 1 ||
                           (is_one_machine(rule, gone) && !is_one_machine(rule, placement.nodes));
    if (must_move && working.size() >= fewest && working == expected) return working;
  }
  // Nodes that have come back may hold just what the others are missing. But one may still be slow,
  // so a range that a run is waiting for goes to it only if the others are getting nowhere.
  const bool is_moving_along = !placement.sealed && (owing & storages.blocked).empty();
  if (!placement.settled() && !is_moving_along && !(working - placement.nodes).empty() &&
      working == expected) {
    const Instant since = placed_at_.try_emplace(range, host_.now()).first->second;
    if (host_.now() - since > kWidenAfter) return working;
  }
  return {};
}

}  // namespace trainline
