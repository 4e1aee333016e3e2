#include "storage/reconciler.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "base/overloaded.h"

namespace trainline {
namespace {

constexpr std::size_t kPassesAtOnce = 2;  // From each queue.
constexpr Duration kRetryAfter = 500ms;
constexpr Duration kBlockedAfter = 8s;
constexpr Duration kYieldAtBacklog = 500ms;
constexpr Duration kLongestYield = 60s;  // To a range that others may never manage to seal.
constexpr Duration kWarnFor = 60s;
constexpr Duration kUsuallyConfirmedIn = 2s;

// Constants are worth recording even if their range was placed anew while they were computed.
bool is_moot(const Catalog& catalog, const Command& command) {
  if (const auto* record = std::get_if<RecordConstants>(&command)) {
    const Run* run = catalog.find(record->run);
    return run == nullptr || run->deleted || run->constants[record->module].digest.size != 0;
  }
  if (const auto* note = std::get_if<NoteLoss>(&command)) {
    const Placement* placement = catalog.placement(note->range);
    return placement == nullptr || placement->version != note->version ||
           placement->note_of(note->node).revision + 1 != note->note.revision;
  }
  if (const auto* note = std::get_if<NoteLeftovers>(&command)) {
    const Placement* placement = catalog.placement(note->range);
    return placement == nullptr || !placement->is_freed() ||
           placement->leftovers.contains(note->node) == note->has_any;
  }
  const Hold& hold = std::get<Hold>(command);
  const Placement* placement = catalog.placement(hold.range);
  return placement == nullptr || placement->version != hold.version ||
         placement->epoch != hold.epoch || placement->holding.contains(hold.node);
}

bool has_no_place(const Catalog& catalog, RangeKey range) {
  return is_deleted(catalog, range) || is_past_the_end(catalog, range);
}

}  // namespace

Reconciler::Reconciler(Host& host, const Config& config, CatalogMirror& mirror, CatalogGuard& guard,
                       Shelf& shelf, PieceStore& store, RangeReader& reader,
                       ConstantsBorrower& borrower, Rebuilder& rebuilder, SpareTime& spare)
    : host_(host),
      mirror_(mirror),
      spare_(spare),
      context_{host,   config,   mirror.catalog(),
               guard,  shelf,    store,
               reader, borrower, rebuilder,
               spare,  proofs_,  [this](RangeKey range) { return trains_at_once(range); }},
      handover_(host, mirror.catalog(), guard,
                [this](RangeKey range) {
                  queue(range);
                  host_.tick_within({});
                }),
      losses_(host, config.recovery.patience),
      unsettled_(context_, std::bind_front(&Reconciler::suspect, this)),
      scrubber_(host, config, mirror.catalog(), shelf, spare,
                [this](RangeKey range, const std::vector<std::string>& problems) {
                  note_damage(problems);
                  unsettled_.on_damage(range);
                  queue(range);  // Only a pass can tell what is missing.
                }) {}

void Reconciler::on_command(const Command& command) {
  std::visit(Overloaded{[&](const Place& place) {
                          queue(place.range);
                          if (!is_closing(place.range)) closing_[place.range] = host_.now();
                        },
                        [&](const Hold& hold) {
                          if (context_.catalog.placement(hold.range)->settled()) queue(hold.range);
                        },
                        [&](const NoteLoss& note) { queue(note.range); },
                        [&](const FreeRange& order) {
                          proofs_.on_order(order);
                          queue(order.range);
                        },
                        [&](const StopRun& /*command*/) { queue_unplaced(); },
                        [&](const DeleteRun& /*command*/) { queue_unplaced(); },
                        [](const auto& /*other*/) {}},
             command);
}

void Reconciler::check_everything() {
  proofs_.clear();  // The disks or the catalog may be others than those that they were for.
  unlisted_.clear();
  for (const auto& [id, run] : context_.catalog.runs()) {
    for (const std::uint32_t range : run.placements | std::views::keys) {
      queue({id, range});
      doubted_.insert({id, range});
    }
  }
  queue_unplaced();
}

void Reconciler::suspect(RangeKey range) {
  if (context_.catalog.placement(range) != nullptr || has_no_place(context_.catalog, range)) {
    delayed_.try_emplace(range, host_.now() + kRetryAfter);
  }
}

bool Reconciler::is_closing(RangeKey range) const {
  const auto placed = closing_.find(range);
  const Placement* placement = context_.catalog.placement(range);
  return placed != closing_.end() && placement != nullptr && !placement->sealed &&
         host_.now() - placed->second <= kLongestYield;
}

void Reconciler::advance() {
  unsettled_.advance();
  // It only matters whether any is left.
  while (!closing_.empty() && !is_closing(closing_.begin()->first))
    closing_.erase(closing_.begin());
  collect_ended();
  const Instant now = host_.now();
  std::erase_if(delayed_, [&](const auto& entry) {
    if (entry.second <= now) queue(entry.first);
    return entry.second <= now;
  });
  std::erase_if(unconfirmed_, [&](RangeKey range) {
    const bool is_confirmed = !context_.guard.awaits_confirmation(range);
    if (is_confirmed) queue(range);
    return is_confirmed;
  });
  if (search_again_at_ && now >= *search_again_at_) queue_unplaced();
  if (std::set<RangeKey>& rechecks = queues_[raw(Lane::recheck)]; rechecks.empty()) {
    if (const auto range = losses_.next_to_recheck()) rechecks.insert(*range);
  }
  for (std::size_t lane = 0; lane < queues_.size(); ++lane) start_from(static_cast<Lane>(lane));
  if (passes_.empty()) scrubber_.advance();
  repeat_proposals();
}

void Reconciler::wind_down() {
  for (const Pass& pass : passes_ | std::views::values) pass.repair->resume();
  std::erase_if(passes_, [](const auto& it) { return it.second.repair->result() != nullptr; });
  handover_.forget_own_requests();
  unsettled_.wind_down();
  obstacles_.clear();
  unlisted_.clear();
  proposals_.clear();
}

std::size_t Reconciler::ranges_to_check() const {
  std::size_t count = delayed_.size() + passes_.size() + unconfirmed_.size();
  for (const std::set<RangeKey>& queue : queues_) count += queue.size();
  return count;
}

Duration Reconciler::rest() const {
  if (ranges_to_check() != 0 || !proposals_.empty() || search_again_at_ || unsettled_.is_waiting())
    return {};
  return scrubber_.rest();
}

std::size_t Reconciler::exposed_runs(bool doubts_all) const {
  return std::ranges::count_if(context_.catalog.runs() | std::views::values, [&](const Run& run) {
    if (unsettled_.may_lack_part_of(run)) return true;
    if (!doubts_all && doubted_.empty()) return false;
    return std::ranges::any_of(run.placements, [&](const auto& it) {
      return it.second.holding.contains(host_.self().index) &&
             (doubts_all || doubted_.contains({run.id, it.first}));
    });
  });
}

bool Reconciler::is_checking_constants() const {
  return !queues_[raw(Lane::constants)].empty() ||
         std::ranges::any_of(passes_, [](const auto& it) { return it.first.is_constants(); });
}

bool Reconciler::blocked() const {
  return std::ranges::any_of(obstacles_, [&](const auto& entry) {
    const Placement* placement = context_.catalog.placement(entry.first);
    return placement != nullptr && !placement->sealed && !entry.second.is_loss &&
           host_.now() - entry.second.since > kBlockedAfter;
  });
}

std::vector<std::string> Reconciler::warnings() const {
  std::vector<std::string> found = unlisted_.warnings(context_.catalog, host_.now());
  if (host_.now() - damage_at_ < kWarnFor) found.push_back("found damage: " + last_damage_);
  for (const auto& [range, obstacle] : obstacles_) {
    if (host_.now() - obstacle.since > kBlockedAfter) {
      found.push_back(fmt::format("cannot complete its share of run {}: {}", run_number(range.run),
                                  obstacle.cause));
      break;
    }
  }
  return found;
}

void Reconciler::queue(RangeKey range) {
  const Placement* placement = context_.catalog.placement(range);
  Lane lane = range.is_constants() ? Lane::constants : Lane::routine;
  if (placement != nullptr && !placement->sealed) lane = Lane::sealing;
  queues_[raw(lane)].insert(range);
}

bool Reconciler::is_queued(RangeKey range) const {
  return std::ranges::any_of(queues_, [range](const auto& queue) { return queue.contains(range); });
}

void Reconciler::queue_unplaced() {
  search_again_at_.reset();
  const auto ranges = std::make_shared<std::vector<RangeKey>>();
  host_.offload(
      Host::Pool::read, [ranges, shelf = &context_.shelf] { *ranges = shelf->ranges(); },
      [this, ranges](const std::exception_ptr& error) {
        if (error) {
          context_.store.note_failure(error);
          search_again_at_ = host_.now() + kRetryAfter;
        }
        for (const RangeKey range : *ranges) {
          if (has_no_place(context_.catalog, range)) {
            queue(range);
            host_.tick_within({});
          }
        }
      });
}

void Reconciler::collect_ended() {
  for (auto it = passes_.begin(); it != passes_.end();) {
    const auto& [range, pass] = *it;
    pass.repair->resume();
    const RangeRepair::Result* result = pass.repair->result();
    if (const auto lacking = pass.repair->lacking_constants()) {
      lacking_constants_[range.run] = *lacking;
      if (lacking->empty()) lacking_constants_.erase(range.run);
    } else if (range.is_constants() && result != nullptr && result->obstacle.empty()) {
      lacking_constants_.erase(range.run);
    }
    if (pass.repair->has_missed_pieces()) unsettled_.on_damage(range);
    if (result == nullptr) {
      if (auto early = pass.repair->take_early_proposals()) propose(range, std::move(*early));
      if (pass.repair->is_fetching()) doubted_.insert(range);
      if (pass.repair->is_getting_on()) obstacles_.erase(range);
      ++it;
      continue;
    }
    conclude(range, *result);
    // It may have written the range's first file after the shelf was searched for such ranges.
    if (!pass.deleted && is_deleted(context_.catalog, range)) queue(range);
    it = passes_.erase(it);
  }
}

void Reconciler::conclude(RangeKey range, const RangeRepair::Result& result) {
  repaired_bytes_ += result.repaired_bytes;
  note_damage(result.damage);
  if (!result.suspicion) losses_.drop_suspicion(range);
  if (!result.obstacle.empty() && !result.is_superseded) return retry_later(range, result);
  obstacles_.erase(range);
  if (result.is_superseded) return queue(range);
  losses_.set_has_gaps(range, result.has_gaps);
  if (result.has_gaps) {
    doubted_.insert(range);
  } else if (!is_queued(range)) {
    doubted_.erase(range);
    unsettled_.on_whole(range);
  }
  unlisted_.note(range, result.unlisted, host_.now());
  handover_.end_pass(range, result.to_promise, result.to_ask);
  propose(range, result.to_propose);
}

void Reconciler::retry_later(RangeKey range, const RangeRepair::Result& result) {
  const Instant now = host_.now();
  Obstacle& obstacle = obstacles_.try_emplace(range, Obstacle{now, {}}).first->second;
  obstacle.cause = result.obstacle;
  obstacle.is_loss = result.suspicion.has_value();
  doubted_.insert(range);
  const Placement* placement = context_.catalog.placement(range);
  if (result.suspicion && placement != nullptr &&
      !placement->loss().includes(result.suspicion->note.loss) &&
      losses_.confirms(range, result.suspicion->note.loss)) {
    propose(range, {*result.suspicion});
  }
  // The longer that it has failed, the less often it is tried.
  delayed_[range] = now + std::clamp<Duration>((now - obstacle.since) / 8, kRetryAfter, 10s);
}

void Reconciler::propose(RangeKey range, std::vector<Command> commands) {
  proposals_.erase(range);
  proposals_.emplace(range, Proposal{std::move(commands), {host_, mirror_}});
}

bool Reconciler::is_noting_a_loss(RangeKey range) const {
  const auto found = proposals_.find(range);
  return found != proposals_.end() &&
         std::ranges::any_of(found->second.commands, [](const Command& command) {
           const auto* note = std::get_if<NoteLoss>(&command);
           return note != nullptr && !note->note.loss.is_nothing();
         });
}

// A pass waits for writes that are under way, so that it lists them. It also waits for a note of a
// loss, which cannot be called back, so that it undoes one that proves wrong.
bool Reconciler::must_wait(RangeKey range) const {
  return passes_.contains(range) || context_.store.is_writing(range) || is_noting_a_loss(range) ||
         (context_.guard.awaits_confirmation(range) &&
          (is_deleted(context_.catalog, range) || proofs_.age(range) < kUsuallyConfirmedIn));
}

// Newer ranges go first.
void Reconciler::start_from(Lane lane) {
  std::set<RangeKey>& queue = queues_[raw(lane)];
  std::size_t running = std::ranges::count(passes_ | std::views::values, lane, &Pass::lane);
  for (auto it = queue.end(); it != queue.begin() && running < kPassesAtOnce;) {
    const RangeKey range = *--it;
    if (must_wait(range)) continue;
    it = queue.erase(it);
    const bool is_unconfirmed = context_.guard.awaits_confirmation(range);
    if (is_unconfirmed) unconfirmed_.insert(range);
    const auto repair =
        std::make_shared<RangeRepair>(context_, range, handover_.begin_pass(range),
                                      RangeRepair::Occasion{.is_recheck = lane == Lane::recheck,
                                                            .is_unconfirmed = is_unconfirmed});
    passes_[range] = {repair, lane, is_deleted(context_.catalog, range)};
    repair->start();
    ++running;
  }
}

void Reconciler::note_damage(const std::vector<std::string>& problems) {
  if (problems.empty()) return;
  last_damage_ = problems.front();
  damage_at_ = host_.now();
}

void Reconciler::repeat_proposals() {
  for (Proposal& proposal : proposals_ | std::views::values) {
    std::erase_if(proposal.commands,
                  [&](const Command& it) { return is_moot(context_.catalog, it); });
  }
  std::erase_if(proposals_, [](const auto& entry) { return entry.second.commands.empty(); });
  for (Proposal& proposal : proposals_ | std::views::values) {
    proposal.proposer.pursue(proposal.commands);
  }
}

// Pieces of older trains are granted first, so a range that `run wait` waits for would come last.
unsigned Reconciler::trains_at_once(RangeKey range) const {
  const auto goes_first = [](const Pass& pass) {
    return pass.lane == Lane::sealing && pass.repair->is_fetching();
  };
  const auto own = passes_.find(range);
  const bool is_urgent = own != passes_.end() && own->second.lane == Lane::sealing;
  if (!is_urgent && std::ranges::any_of(passes_ | std::views::values, goes_first)) return 0;
  // Other nodes may still be at work on such a range, and need the same links.
  const bool yields = !is_urgent && !closing_.empty();
  if (!spare_.beam_is_on() && !yields) return context_.rebuilder.most_trains(range);
  if ((yields && spare_.beam_is_on()) || context_.store.backlog() > kYieldAtBacklog) return 0;
  return std::max(is_urgent ? 2U : 1U, context_.rebuilder.trains_beside_beam(range));
}

}  // namespace trainline
