#include "control/placement/placer.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "catalog/damage.h"
#include "catalog/dark_runs.h"
#include "catalog/gathering.h"
#include "catalog/layout.h"
#include "catalog/ledger_copies.h"
#include "catalog/limping.h"
#include "catalog/margin.h"
#include "control/placement/room_forecast.h"
#include "control/placement/scattering.h"

namespace trainline {
namespace {

constexpr Duration kScanEvery = 250ms;
constexpr Duration kProposeAgainAfter = 500ms;
constexpr std::size_t kMostMoving = 8;  // Sealed ranges that are being rebuilt at once.
// Settled ranges in one scan.
constexpr std::size_t kMostSpotted = 4096;
constexpr std::size_t kMostConsidered = 512;
constexpr Duration kMoveCountsFor = 60s;
constexpr Duration kWidenAfter = 15s;
// A range is widened at once only from these versions, so a node that keeps leaving cannot hold it.
constexpr std::uint32_t kEarlyVersions = 16;
constexpr Duration kTryFor = 2s;         // Before a placement that a full disk holds up is changed.
constexpr Duration kLeaveOutAfter = 5s;  // A full node that still owes its share after that.
constexpr std::uint64_t kBytesToSeal = 64 << 10;
constexpr Duration kWarnAfter = 5s;
// Nodes measure their room at different times, so one may only seem to have more than the others.
constexpr Duration kEvenOutAfter = 3s;
// A disk can refuse what its free bytes promise, so spares that did not fit are not retried at
// once.
constexpr Duration kSparesAgainAfter = 60s;
// The part of a node's room that spares may take later. A run was admitted without them.
constexpr double kRoomForSpares = 0.5;
constexpr double kRoomForSparesBesideRun = 0.01;

void warn_of_damage(const Catalog& catalog, std::vector<std::string>& warnings) {
  std::vector<RunId> damaged;
  for (const auto& [id, run] : catalog.runs()) {
    const bool is_listed = !damaged.empty() && damaged.back() == main_of(id);
    if (!is_listed && !run.deleted && damage_of(run).exists()) damaged.push_back(main_of(id));
  }
  if (damaged.empty()) return;
  warnings.push_back(fmt::format(
      "storage has lost part of run {}{}; see `trainline run show`. Bring the disks back, or fetch "
      "what is left and delete the run",
      raw(damaged.back()),
      damaged.size() == 1 ? "" : fmt::format(" and {} more", damaged.size() - 1)));
}

std::uint64_t trains_in(const Run& run, RangeKey range) {
  if (range.is_constants()) return 1;
  return run.trains_before(run.range_last(range.index) + 1) -
         run.trains_before(run.range_first(range.index));
}

bool has_room_for_shares(RangeKey range, const Run& run, StorageSet stuck, const Offers& offers) {
  const unsigned share = run.settings.shape.modules / run.placement(range.index)->nodes.size() + 1;
  return std::accumulate(offers.room.begin(), offers.room.end(), 0ULL) >=
         trains_in(run, range) * share * stuck.size();
}

bool can_spare(const Protection& laid_out_for, StorageSet nodes, StorageSet gone) {
  return Margin::of_layouts(laid_out_for, laid_out_for, nodes, gone).meets({});
}

// A dark run's start has asked for their room. Of older constants, only those in use gain them.
bool gets_spare_constants(const Catalog& catalog, const Run& dark) {
  const Placement& placement = *dark.placement(RangeKey::kConstants);
  return placement.version == 0 || has_spare_constants(rule_of(dark, placement).protection) ||
         dark_in_use(catalog, dark.settings.shape) == &dark;
}

std::uint64_t bytes_of_constants_on(unsigned node, const Run& dark, const Placement& placement) {
  const RunSettings rule = rule_of(dark, placement);
  std::uint64_t bytes = 0;
  for (unsigned module = 0; module < dark.constants.size(); ++module) {
    if (constants_holders(rule, placement.nodes, module).contains(node)) {
      bytes += dark.constants[module].digest.size;
    }
  }
  return bytes;
}

unsigned fewest_copies(const Run& dark, const Placement& placement) {
  const RunSettings rule = rule_of(dark, placement);
  unsigned fewest = placement.nodes.size();
  for (unsigned module = 0; module < rule.shape.modules; ++module) {
    fewest = std::min(fewest, constants_holders(rule, placement.nodes, module).size());
  }
  return fewest;
}

}  // namespace

void Placer::on_command(const Command& command) {
  changed_ |= unsettled_.on_command(keeper_.catalog(), command);
  if (const auto* place = std::get_if<Place>(&command)) {
    placed_at_[place->range] = host_.now();
    proposed_at_.erase(place->range);
    held_at_.erase(place->range);
  } else if (const auto* hold = std::get_if<Hold>(&command)) {
    if (hold->range.is_constants()) held_at_[hold->range] = host_.now();
    if (keeper_.catalog().placement(hold->range)->settled()) {
      placed_at_.erase(hold->range);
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
  std::erase_if(relieved_by_, [&](const auto& it) { return !placed_at_.contains(it.first); });
  std::erase_if(held_at_, [&](const auto& it) { return !placed_at_.contains(it.first); });
  finder_.on_tick();

  Scan scan{.storages = classify()};
  for (const RangeKey range : proposed_at_ | std::views::keys) ++tally_for(range, scan);
  for (const auto& [range, since] : placed_at_) {
    if (keeper_.catalog().placement(range)->sealed && now - since < kMoveCountsFor) {
      ++tally_for(range, scan);
    }
  }
  rescue_constants(scan);
  for (const RangeKey range : unsettled_.in(keeper_.catalog())) consider(range, scan);
  spot_degraded(scan.storages);
  move_settled(scan);
  keeper_.propose(std::move(scan.commands));
}

// Too much of it was on the dead nodes to rebuild it.
bool Placer::is_hopeless(RangeKey range, const Storages& storages) const {
  const Placement* placement = keeper_.catalog().placement(range);
  if (placement == nullptr || !placement->sealed || placement->is_freed() || range.is_constants()) {
    return false;
  }
  const StorageSet keepers = placement->keepers();
  const StorageSet gone = keepers & storages.dead;
  if (gone.empty()) return false;
  const RunSettings then = rule_of(*keeper_.catalog().find(range.run), *placement);
  return !then.redundancy || (gone.size() > 1 && !can_spare(then.protection, keepers, gone));
}

std::size_t& Placer::tally_for(RangeKey range, Scan& scan) const {
  return is_hopeless(range, scan.storages) ? scan.hopeless : scan.moving;
}

void Placer::spot_degraded(const Storages& storages) {
  if (storages.dead.empty()) return;
  spotter_.advance(keeper_.catalog(), kMostSpotted, [&](RangeKey range, const Placement& it) {
    const auto gone = static_cast<int>((it.nodes & storages.dead).size());
    if (it.settled() && gone != 0 && !is_hopeless(range, storages)) degraded_.emplace(-gone, range);
    return true;
  });
}

void Placer::move_settled(Scan& scan) {
  const auto look_at = [&](RangeKey range, const Placement& placement) {
    if (placement.settled() && tally_for(range, scan) < kMostMoving) consider(range, scan);
    return scan.moving < kMostMoving;
  };
  for (std::size_t looked = 0; !degraded_.empty() && looked < kMostConsidered; ++looked) {
    if (scan.moving >= kMostMoving) return;
    const RangeKey range = degraded_.extract(degraded_.begin()).value().second;
    if (const Placement* placement = keeper_.catalog().placement(range)) look_at(range, *placement);
  }
  if (scan.moving < kMostMoving) mover_.advance(keeper_.catalog(), kMostConsidered, look_at);
}

// No train is saved while its constants are below the floor, so their nodes are not waited for.
void Placer::rescue_constants(Scan& scan) {
  const Catalog& catalog = keeper_.catalog();
  const StorageSet working = scan.storages.working;
  for (const RunId id : catalog.open_runs_of_all_detectors()) {
    const Run& run = *catalog.find(id);
    const RangeKey range{run.settings.dark_run, RangeKey::kConstants};
    if (!run.settings.redundancy || proposed_at_.contains(range) || !constants_.shortfall(run) ||
        (catalog.placement(range)->nodes - working).empty() ||
        !meets_floor(catalog.rule_for(range), working)) {
      continue;
    }
    Place place = place_on(range, *catalog.find(range.run), working, scan.storages);
    place.degraded = true;
    proposed_at_[range] = host_.now();
    scan.commands.emplace_back(std::move(place));
  }
}

void Placer::consider(RangeKey range, Scan& scan) {
  const Run& run = *keeper_.catalog().find(range.run);
  const Placement& placement = *run.placement(range.index);
  if (placement.version == 0 && readings_.holds_back(run, range.index)) return;
  if (proposed_at_.contains(range)) return;
  if (const RangeKey last = std::exchange(scan.ruled, range);
      last.run != range.run || last.is_constants() != range.is_constants()) {
    scan.rule = keeper_.catalog().rule_for(range);
  }
  std::optional<Place> place = next_place(range, run, scan.rule, placement, scan.storages);
  if (!place) return;
  if (placement.sealed) {
    const StorageSet keepers = placement.keepers();
    place->degraded = !(keepers & scan.storages.dead).empty() ||
                      !can_stand_for(scan.rule, keepers, place->nodes) ||
                      !is_laid_out_for(scan.rule, run, placement);
    tally_for(range, scan) += placement.settled() ? 1 : 0;
  }
  proposed_at_[range] = host_.now();
  scan.commands.emplace_back(std::move(*place));
}

Placer::Storages Placer::classify() {
  Storages storages{
      .working = view_.working_storage(),
      .dead = StorageSet::first(StorageSet::kCapacity) - StorageSet::first(config_.hall.storage)};
  storages.lost = storages.dead;
  storages.away = absent_.nodes(keeper_.catalog().roster());
  storages.full = view_.full_storage();
  for (const auto& [node, patient] : health_.patients()) storages.slow.insert(node);
  storages.leaving = view_.draining_storage() - storages.working;
  const Duration wait = std::min(HallView::kGrace, config_.recovery.repair_after);
  for (unsigned index = 0; index < config_.hall.storage; ++index) {
    const NodeId node = storage_node(index);
    // A node without its own folder, or whose disk fails, answers, but its share is as much out
    // of reach.
    const Duration away =
        view_.peer(node).report.storage.wrong_folder || view_.peer(node).report.storage.failing
            ? host_.now() - view_.peer(node).working
            : view_.silence(node);
    if (away > config_.recovery.repair_after) storages.dead.insert(index);
    if (away > std::max(config_.recovery.repair_after, config_.recovery.patience)) {
      storages.lost.insert(index);
    }
    // A written-off node reports that it works until it has read the catalog.
    const Catalog& catalog = keeper_.catalog();
    if (catalog.written_off_in(index) != Epoch{} && catalog.roster().duty_of(node) == Duty::gone) {
      storages.working.erase(index);
    }
    if (storages.leaving.contains(index)) continue;
    if (host_.now() - view_.peer(node).working < wait) storages.expected.insert(index);
    if (!view_.is_up(node)) continue;
    const Report& report = view_.peer(node).report;
    if (report.storage.full &&
        (report.storage.blocked || report.storage.free_bytes < kBytesToSeal)) {
      storages.choked.insert(index);
    }
    if (report.storage.blocked) storages.blocked.insert(index);
    if (report.storage.blocked || report.stalled) doubted_until_[index] = host_.now() + kWidenAfter;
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
  // `run wait` waits for scattered modules, and must end while a node is away.
  if (ungathered_modules(placement).empty() &&
      awaits_return(run, range, storages.away, storages.expected | storages.leaving)) {
    return std::nullopt;
  }
  // Slow nodes must stand in for one that cannot write, if there are too few others.
  if (!storages.choked.empty() &&
      !meets_floor(rule, storages.working - storages.slow - storages.choked)) {
    storages.slow = {};
  }
  // A node that is slow or full joins a placement only for pieces that it has, or if it is needed.
  StorageSet shunned = (storages.slow | storages.full) - placement.nodes;
  if (!shunned.empty()) {
    const StorageSet given_up = placement.version == 0 ? StorageSet{} : storages.choked;
    shunned = shunned - (landed_on(run, range.index) - given_up);
  }
  if (meets_floor(rule, storages.working - shunned)) {
    if (!can_stand_for(rule, storages.working - shunned, storages.working)) {
      shunned = shunned & storages.full;
    }
    for (StorageSet* nodes : {&storages.working, &storages.expected, &storages.sound}) {
      *nodes = *nodes - shunned;
    }
  }
  if (std::optional<Place> place = give_up_spares(range, run, placement, storages)) return place;
  if (std::optional<Place> place = leave_out_stragglers(range, run, rule, storages)) return place;
  if (std::optional<Place> place = relieve_choked(range, run, placement, storages)) return place;
  if (std::optional<Place> place = relieve_full(range, run, placement, storages)) return place;
  const StorageSet nodes = choose(range, rule, placement, storages);
  if (!nodes.empty() && nodes != placement.nodes) return place_on(range, run, nodes, storages);
  if (placement.settled() && (placement.nodes - storages.working).empty() &&
      !is_laid_out_for(rule, run, placement)) {
    return place_on(range, run, storages.working, storages);
  }
  if (!placement.settled()) return std::nullopt;
  if (!placement.scattered.empty() && !placement.is_freed()) {
    // Also if a node is away. It then owes its share, and is soon done without.
    return Place{range,           placement.version + 1, placement.nodes,
                 placement.homes, placement.takers,      placement.protection};
  }
  if (std::optional<Place> place = add_spares(range, run, rule, storages)) return place;
  return hand_back(range, run, rule, storages.imbalance);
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
                                              const Storages& storages) {
  if (!placement.former) return std::nullopt;
  const Arrangement& former = *placement.former;
  const StorageSet fit =
      (storages.working & storages.sound) - storages.choked - (storages.full - placement.nodes);
  if ((former.nodes - placement.nodes).empty() || !(former.nodes - fit).empty())
    return std::nullopt;
  Place place{range, placement.version + 1, former.nodes};
  place.homes = former.homes;
  place.takers = former.takers;
  place.protection = former.protection;
  place.scattered = former.scattered;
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
  const Catalog& catalog = keeper_.catalog();
  const RunSettings rule = catalog.rule_for(range);
  const bool has_spares = range.is_constants() && gets_spare_constants(catalog, run);
  place.protection = has_spares ? with_spare_constants(rule).protection : rule.protection;
  if (range.is_constants() || run.placement(range.index)->is_freed()) return place;
  Offers offers = offers_of(run, nodes, storages);
  place.takers = offers.takers();
  place.homes = choose_homes(run, range.index, offers);
  if (place.version == 1) place.ledger_copies = choose_ledger_copies(run, range.index, nodes);
  if (!run.placement(range.index)->sealed && (nodes & storages.full).empty()) {
    // A pass has so much under way at once, so less takes hardly longer than nothing.
    place.scattered =
        modules_to_leave_scattered(run, place, config_.hall.storage_memory_bytes / 4,
                                   rooms_of(config_, view_, nodes & storages.working));
  }
  return place;
}

// The constants in use lack them if an earlier release placed them, or room or nodes were short.
std::optional<Place> Placer::add_spares(RangeKey range, const Run& run, const RunSettings& rule,
                                        const Storages& storages) const {
  const Catalog& catalog = keeper_.catalog();
  const Placement& placement = *run.placement(range.index);
  if (!range.is_constants() || !rule.redundancy || !placement.sealed ||
      !placement.loss().is_nothing() || host_.now() < no_spares_until_) {
    return std::nullopt;
  }
  StorageSet fit = (storages.working & storages.sound) - storages.full - storages.slow -
                   view_.draining_storage();
  for (const unsigned node : fit.members()) {
    const HallView::Peer& peer = view_.peer(storage_node(node));
    // A move would hide from a start what the nodes have yet to find missing.
    const StorageReport& report = peer.report.storage;
    if (report.is_checking_constants || report.lacking_constants.contains(run.id)) fit.erase(node);
    // One that has only just come back may be slow, or leave again.
    const bool is_new = !placement.nodes.contains(node);
    if (is_new && host_.now() - peer.came_up < kWidenAfter) fit.erase(node);
  }
  if (!(placement.nodes - fit).empty()) return std::nullopt;

  Placement spared{.nodes = placement.nodes, .protection = with_spare_constants(rule).protection};
  const Placement wider{.nodes = fit, .protection = spared.protection};
  if (fewest_copies(run, wider) > fewest_copies(run, spared)) spared = wider;
  if (fewest_copies(run, spared) <= fewest_copies(run, placement) ||
      dark_in_use(catalog, run.settings.shape) != &run) {
    return std::nullopt;
  }
  const double part =
      catalog.open_runs_of_all_detectors().empty() ? kRoomForSpares : kRoomForSparesBesideRun;
  std::map<unsigned, double> rooms = rooms_of(config_, view_, spared.nodes);
  for (const unsigned node : spared.nodes.members()) {
    if (static_cast<double>(bytes_of_constants_on(node, run, spared)) > part * rooms[node]) {
      return std::nullopt;
    }
  }
  return place_on(range, run, spared.nodes, storages);
}

// Spare constants that do not fit must hold up neither a dark run, nor a repair, nor a drain.
std::optional<Place> Placer::give_up_spares(RangeKey range, const Run& run,
                                            const Placement& placement, const Storages& storages) {
  if (!range.is_constants() || placement.settled() ||
      !has_spare_constants(rule_of(run, placement).protection)) {
    return std::nullopt;
  }
  const auto lacks_room = [&](unsigned node) {
    // New constants have room of their own, which the reports leave out.
    if (!(placement.sealed ? storages.working : storages.blocked).contains(node)) return false;
    return storages.full.contains(node) ||
           view_.peer(storage_node(node)).report.storage.room_bytes <
               bytes_of_constants_on(node, run, placement);
  };
  const Instant since = placed_at_.try_emplace(range, host_.now()).first->second;
  if (host_.now() - since < kTryFor ||
      std::ranges::none_of((placement.nodes - placement.holding).members(), lacks_room)) {
    return std::nullopt;
  }
  no_spares_until_ = host_.now() + kSparesAgainAfter;
  Place place{range, placement.version + 1, placement.nodes};
  place.protection = keeper_.catalog().rule_for(range).protection;
  return place;
}

// A dark run does not wait for the few nodes that take over twice as long as the others to make
// their constants, if the others protect them as well. Those few get spare copies later.
std::optional<Place> Placer::leave_out_stragglers(RangeKey range, const Run& run,
                                                  const RunSettings& rule,
                                                  const Storages& storages) const {
  const Placement& placement = *run.placement(range.index);
  const auto held = held_at_.find(range);
  if (placement.sealed || held == held_at_.end()) return std::nullopt;
  const StorageSet done = placement.holding & storages.working;
  const Duration others_took = held->second - placed_at_.at(range);
  if (host_.now() - held->second < std::max(kLeaveOutAfter, others_took) ||
      2 * done.size() <= placement.nodes.size() || !meets_floor(rule, done) ||
      !can_stand_for(rule, done, placement.nodes)) {
    return std::nullopt;
  }
  return place_on(range, run, done, storages);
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
  if (!meets_floor(keeper_.catalog().rule_for(run.settings), offers.takers()) ||
      !has_room_for_shares(range, run, stuck, offers)) {
    return std::nullopt;
  }
  return place_on(range, run, others, storages);
}

// Nodes that have filled up during a repair keep what they have, and those with room get the rest.
// But a layout may still give a full node parity or constants. It is then left out, if the nodes
// with room can protect the range as well without it.
std::optional<Place> Placer::relieve_full(RangeKey range, const Run& run,
                                          const Placement& placement, const Storages& storages) {
  const StorageSet stuck = (placement.nodes - placement.holding) & storages.full;
  if (!placement.sealed || placement.is_freed() || stuck.empty()) return std::nullopt;
  const StorageSet roomy = (storages.working & storages.sound) - storages.full - storages.slow;
  StorageSet nodes = placement.nodes | roomy;
  const Duration waited = host_.now() - placed_at_.try_emplace(range, host_.now()).first->second;
  if (waited < kTryFor || roomy.empty() ||
      nodes.size() <= keeper_.catalog().protection_of(run.settings).floor.any + 1U ||
      !(nodes - storages.working).empty()) {
    return std::nullopt;
  }
  if (range.is_constants() || (roomy - relieved_by_[range]).empty()) {
    const StorageSet protectors = range.is_constants() ? nodes - stuck : roomy;
    if (waited < kLeaveOutAfter ||
        !can_stand_for(keeper_.catalog().rule_for(range), protectors, nodes) ||
        !has_room_for_shares(range, run, stuck, offers_of(run, roomy, storages))) {
      return std::nullopt;
    }
    nodes = nodes - stuck;
  }
  Place place = place_on(range, run, nodes, storages);
  if (range.is_constants()) return place;
  const std::shared_ptr<Survey> found = finder_.find(range, placement.nodes | roomy);
  if (!found) return std::nullopt;
  relieved_by_[range] = relieved_by_[range] | roomy;
  Offers offers = offers_of(run, nodes, storages);
  offers.refusing = storages.full;
  place.homes = choose_homes(run, range.index, offers, &found->pieces);
  return place;
}

void Placer::describe(nlohmann::json& /*status*/, std::vector<std::string>& warnings) const {
  warn_of_damage(keeper_.catalog(), warnings);
  for (const auto& [range, since] : placed_at_) {
    const Placement* placement = keeper_.catalog().placement(range);
    if (placement == nullptr || placement->sealed || host_.now() - since < kWarnAfter) continue;
    for (const unsigned node : (placement->nodes - placement->holding).members()) {
      warnings.push_back(fmt::format("the sealing of run {} waits for {}, which {}",
                                     run_number(range.run), node_name(storage_node(node)),
                                     why_not_holding(node)));
    }
    return;
  }
}

std::string Placer::why_not_holding(unsigned node) const {
  if (node >= config_.hall.storage || !view_.is_up(storage_node(node))) return "does not answer";
  const Report& report = view_.peer(storage_node(node)).report;
  if (report.storage.full) return "has a full disk; fetch and delete runs to make room";
  if (report.stalled) return "does no work";
  if (report.storage.blocked) return "cannot get its pieces from the others";
  const auto limping = limping_nodes(keeper_.catalog(), view_.hall_time());
  return limping.contains(node) ? fmt::format("has a {}", limp_name(limping.at(node)))
                                : "is still copying or rebuilding pieces";
}

// The nodes that the range should be on, or none to leave it.
StorageSet Placer::choose(RangeKey range, const RunSettings& rule, const Placement& placement,
                          const Storages& storages) {
  const StorageSet working = storages.working;
  const StorageSet expected = storages.expected;
  if (placement.version == 0) return working.empty() ? StorageSet{} : expected;
  if (!meets_floor(rule, placement.nodes) && meets_floor(rule, working)) return working;

  const StorageSet owing = placement.nodes - placement.holding;
  if (!placement.sealed) {
    if (!(owing - expected).empty()) return working.empty() ? StorageSet{} : expected;
    // One node that cannot get its pieces, while all the others can, is cut off.
    if (owing.size() == 1 && (owing - storages.blocked).empty() &&
        meets_floor(rule, working - owing) && (working - placement.nodes).empty()) {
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
    // With more gone than parity covers, too little is left to rebuild from, so they are waited
    // for.
    const StorageSet gone = (placement.nodes & storages.dead) | (owing - expected);
    const bool can_spread =
        rule.redundancy && rule.protection.falls_short_on(placement.nodes, working);
    const bool is_misplaced = !(placement.nodes & storages.leaving).empty() || can_spread;
    const auto can_be_rebuilt = [&] {
      const Protection then = rule_of(*keeper_.catalog().find(range.run), placement).protection;
      return can_spare(then, placement.nodes, gone);
    };
    const bool must_move = gone.empty() ? is_misplaced && placement.settled()
                                        : gone.size() == 1 || (rule.redundancy && can_be_rebuilt());
    // What has fallen below the floor gets as much protection as is to be had.
    const bool is_better = meets_floor(rule, working) || (!gone.empty() && working.size() >= 2);
    if (must_move && is_better && working == expected) return working;
    // Not for ever: whichever nodes are left then take what there is, and note what is lost. Of a
    // freed range there is only the ledger, and one copy of that is enough.
    const auto has_all = [&] {
      const Run& run = *keeper_.catalog().find(range.run);
      return placement.is_freed() && !(ledger_holders(run, placement) - gone).empty();
    };
    const StorageSet awaited = gone - (!gone.empty() && has_all() ? storages.dead : storages.lost);
    if (!gone.empty() && !must_move && awaited.empty() && working == expected) return working;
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
