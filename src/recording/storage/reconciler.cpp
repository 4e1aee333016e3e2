#include "storage/reconciler.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "base/overloaded.h"
#include "catalog/exports.h"

namespace trainline {
namespace {

constexpr std::size_t kPassesAtOnce = 2;  // From each queue.
constexpr Duration kRetryAfter = 500ms;
constexpr Duration kCallGoneAfter = 4s;
constexpr Duration kBlockedAfter = 8s;
constexpr Duration kYieldAtBacklog = 500ms;
constexpr Duration kLongestYield = 60s;  // To a range that others may never manage to seal.
constexpr Duration kWarnFor = 60s;

// Constants are worth recording even if their range was placed anew while they were computed.
bool is_moot(const Catalog& catalog, const Command& command) {
  if (const auto* record = std::get_if<RecordConstants>(&command)) {
    const Run* run = catalog.find(record->run);
    return run == nullptr || run->deleted || run->constants[record->module].digest.size != 0;
  }
  const Hold& hold = std::get<Hold>(command);
  const Placement* placement = catalog.placement(hold.range);
  return placement == nullptr || placement->version != hold.version ||
         placement->holding.contains(hold.node);
}

bool has_no_place(const Catalog& catalog, RangeKey range) {
  return is_deleted(catalog, range) || is_past_the_end(catalog, range);
}

// How long a range waits for trains that storage no longer has. An archive may free it again.
Duration patience_for_gone_trains(const Config& config, const Catalog& catalog, RangeKey range) {
  const Run* run = catalog.find(range.run);
  const bool is_to_be_freed =
      config.archive.exists() && run != nullptr && is_overdue(*run, range.index);
  return is_to_be_freed ? config.recovery.patience : kCallGoneAfter;
}

}  // namespace

Reconciler::Reconciler(Host& host, const Config& config, CatalogMirror& mirror, CatalogGuard& guard,
                       Shelf& shelf, PieceStore& store, RangeReader& reader, Rebuilder& rebuilder,
                       SpareTime& spare)
    : host_(host),
      mirror_(mirror),
      spare_(spare),
      context_{host,
               config,
               mirror.catalog(),
               guard.copy(),
               shelf,
               store,
               reader,
               rebuilder,
               spare,
               [this](RangeKey range) { return trains_at_once(range); }},
      handover_(host, mirror.catalog(), guard,
                [this](RangeKey range) {
                  queue(range);
                  host_.tick_within({});
                }),
      scrubber_(host, config, mirror.catalog(), shelf, spare,
                [this](RangeKey range, const std::vector<std::string>& problems) {
                  note_damage(problems);
                  queue(range);  // Only a pass can tell what is missing.
                }) {}

void Reconciler::on_command(const Command& command) {
  std::visit(Overloaded{[&](const Place& place) {
                          queue(place.range);
                          closing_.try_emplace(place.range, host_.now());
                        },
                        [&](const Hold& hold) {
                          if (context_.catalog.placement(hold.range)->settled()) queue(hold.range);
                        },
                        [&](const FreeRange& order) { queue(order.range); },
                        [&](const StopRun& /*command*/) { queue_unplaced(); },
                        [&](const DeleteRun& /*command*/) { queue_unplaced(); },
                        [](const auto& /*other*/) {}},
             command);
}

void Reconciler::check_everything() {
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

void Reconciler::advance() {
  std::erase_if(closing_, [this](const auto& entry) {
    const Placement* placement = context_.catalog.placement(entry.first);
    return placement == nullptr || placement->sealed || host_.now() - entry.second > kLongestYield;
  });
  collect_ended();
  const Instant now = host_.now();
  std::erase_if(delayed_, [&](const auto& entry) {
    if (entry.second <= now) queue(entry.first);
    return entry.second <= now;
  });
  if (search_again_at_ && now >= *search_again_at_) queue_unplaced();
  start_from(urgent_, true);
  start_from(routine_, false);
  if (passes_.empty()) scrubber_.advance();
  repeat_proposals();
}

void Reconciler::wind_down() {
  for (const Pass& pass : passes_ | std::views::values) pass.repair->resume();
  std::erase_if(passes_, [](const auto& it) { return it.second.repair->result() != nullptr; });
  handover_.forget_own_requests();
  obstacles_.clear();
  unlisted_.clear();
  proposals_.clear();
}

Duration Reconciler::rest() const {
  if (ranges_to_check() != 0 || !proposals_.empty() || search_again_at_) return {};
  return scrubber_.rest();
}

std::size_t Reconciler::exposed_runs(bool doubts_all) const {
  if (!doubts_all && doubted_.empty()) return 0;
  return std::ranges::count_if(context_.catalog.runs() | std::views::values, [&](const Run& run) {
    return std::ranges::any_of(run.placements, [&](const auto& it) {
      return it.second.holding.contains(host_.self().index) &&
             (doubts_all || doubted_.contains({run.id, it.first}));
    });
  });
}

bool Reconciler::blocked() const {
  return std::ranges::any_of(obstacles_, [&](const auto& entry) {
    const Placement* placement = context_.catalog.placement(entry.first);
    return placement != nullptr && !placement->sealed &&
           host_.now() - entry.second.since > kBlockedAfter;
  });
}

std::vector<std::string> Reconciler::warnings() const {
  std::vector<std::string> found = unlisted_.warnings(context_.catalog, host_.now());
  if (host_.now() - damage_at_ < kWarnFor) found.push_back("found damage: " + last_damage_);
  for (const auto& [range, obstacle] : obstacles_) {
    if (host_.now() - obstacle.since > kBlockedAfter) {
      found.push_back(
          fmt::format("cannot complete its share of run {}: {}", raw(range.run), obstacle.cause));
      break;
    }
  }
  return found;
}

void Reconciler::queue(RangeKey range) {
  const Placement* placement = context_.catalog.placement(range);
  (placement != nullptr && !placement->sealed ? urgent_ : routine_).insert(range);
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
  const Instant now = host_.now();
  for (auto it = passes_.begin(); it != passes_.end();) {
    const auto& [range, pass] = *it;
    pass.repair->resume();
    const RangeRepair::Result* result = pass.repair->result();
    if (result == nullptr) {
      if (pass.repair->is_fetching()) doubted_.insert(range);
      if (pass.repair->is_getting_on()) obstacles_.erase(range);
      ++it;
      continue;
    }
    repaired_bytes_ += result->repaired_bytes;
    note_damage(result->damage);
    if (result->obstacle.empty()) {
      obstacles_.erase(range);
      if (!routine_.contains(range) && !urgent_.contains(range)) doubted_.erase(range);
      unlisted_.note(range, result->unlisted, now);
      handover_.end_pass(range, result->to_promise, result->to_ask);
      proposals_.erase(range);
      proposals_.emplace(range, Proposal{result->to_propose, {host_, mirror_}});
    } else if (result->is_superseded) {
      obstacles_.erase(range);
      queue(range);
    } else {
      Obstacle& obstacle = obstacles_.try_emplace(range, Obstacle{now, {}}).first->second;
      obstacle.cause = result->obstacle;
      doubted_.insert(range);
      if (result->hold_of_the_rest &&
          now - obstacle.since >
              patience_for_gone_trains(context_.config, context_.catalog, range)) {
        proposals_.erase(range);
        proposals_.emplace(range, Proposal{{*result->hold_of_the_rest}, {host_, mirror_}});
      }
      // The longer that it has failed, the less often it is tried.
      delayed_[range] = now + std::clamp<Duration>((now - obstacle.since) / 8, kRetryAfter, 10s);
    }
    // It may have written the range's first file after the shelf was searched for such ranges.
    if (!pass.deleted && is_deleted(context_.catalog, range)) queue(range);
    it = passes_.erase(it);
  }
}

// Newer ranges go first. A pass waits for writes that are under way, so that it lists them.
void Reconciler::start_from(std::set<RangeKey>& queue, bool urgent) {
  std::size_t running = std::ranges::count(passes_ | std::views::values, urgent, &Pass::urgent);
  for (auto it = queue.end(); it != queue.begin() && running < kPassesAtOnce;) {
    const RangeKey range = *--it;
    if (passes_.contains(range) || context_.store.is_writing(range)) continue;
    it = queue.erase(it);
    start(range, urgent);
    ++running;
  }
}

void Reconciler::start(RangeKey range, bool urgent) {
  const auto repair = std::make_shared<RangeRepair>(context_, range, handover_.begin_pass(range));
  passes_[range] = {repair, urgent, is_deleted(context_.catalog, range)};
  repair->start();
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
    return pass.urgent && pass.repair->is_fetching();
  };
  const auto own = passes_.find(range);
  if (own != passes_.end() && !own->second.urgent &&
      std::ranges::any_of(passes_ | std::views::values, goes_first)) {
    return 0;
  }
  // Other nodes may still be at work on such a range, and need the same links.
  const bool yields = own != passes_.end() && !own->second.urgent && !closing_.empty();
  if (!spare_.beam_is_on() && !yields) return 16;
  if ((yields && spare_.beam_is_on()) || context_.store.backlog() > kYieldAtBacklog) return 0;
  return own == passes_.end() || own->second.urgent ? 2 : 1;
}

}  // namespace trainline
