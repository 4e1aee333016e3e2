#include "storage/unsettled_shares.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>

#include "catalog/trigger_time.h"
#include "storage/retention.h"

namespace trainline {
namespace {

// After an outage of the catalog, until builders have told it of the newest trains.
constexpr Duration kCaughtUpIn = 2s;
// Between attempts to refill a range.
constexpr Duration kShortestPause = 500ms;
constexpr Duration kLongestPause = 10s;

}  // namespace

void UnsettledShares::advance() {
  if (std::exchange(is_check_due_, false)) doubt_everything();
  for (auto next = awaited_.begin(); next != awaited_.end();) {
    auto& [id, through] = *next;
    const Run* run = catalog_.find(id);
    if (run != nullptr && !run->all_decided()) {
      if (!through && host_.now() - checked_ > kCaughtUpIn) {
        through = newest_train(*run, host_.wall());
      }
      if (!through || run->undecided <= *through) {
        ++next;
        continue;
      }
    }
    if (run != nullptr) {
      for (auto& [range, pieces] : pieces_of(*run)) look_for(range, std::move(pieces));
    }
    next = awaited_.erase(next);
  }
  refill();
}

void UnsettledShares::wind_down() {
  for (Gap& gap : gaps_ | std::views::values) gap.refill.reset();
}

// Only a listing ends the doubt, and it shows what another attempt has left to do.
void UnsettledShares::refill() {
  for (auto next = gaps_.begin(); next != gaps_.end();) {
    auto& [range, gap] = *next;
    if (gap.refill && gap.refill->advance()) {
      gap.refill.reset();
      gap.look_at = host_.now() + gap.pause;
      on_written_(range);
    }
    if (gap.refill || host_.now() < gap.look_at) {
      ++next;
      continue;
    }
    if (may_be_refilled(context_, range)) {
      look_for(range, std::move(gap.wanted),
               std::clamp(2 * gap.pause, kShortestPause, kLongestPause));
    }
    next = gaps_.erase(next);
  }
}

void UnsettledShares::doubt_everything() {
  ++checks_;
  checked_ = host_.now();
  unlisted_.clear();
  unproved_.clear();
  for (const RangeKey range : gaps_ | std::views::keys) on_written_(range);
  gaps_.clear();
  for (const auto& [id, run] : catalog_.runs()) {
    awaited_[id].reset();
    for (const std::uint32_t index : run.placements | std::views::keys) {
      unproved_.insert({id, index});
    }
  }
}

void UnsettledShares::on_whole(RangeKey range) {
  const Placement* placement = catalog_.placement(range);
  if (placement == nullptr || !placement->settled()) return;
  unlisted_.erase(range);
  unproved_.erase(range);
}

bool UnsettledShares::may_lack_part_of(const Run& run) const {
  if ((is_check_due_ || awaited_.contains(run.id)) && !pieces_of(run).empty()) return true;
  const auto any_in = [&](const std::set<RangeKey>& ranges, const auto& counts) {
    for (auto it = ranges.lower_bound({run.id, 0}); it != ranges.end() && it->run == run.id; ++it) {
      if (!is_deleted(catalog_, *it) && counts(run.placement(it->index))) return true;
    }
    return false;
  };
  const auto is_open = [](const Placement* it) { return it == nullptr || !it->sealed; };
  const auto is_moving = [this](const Placement* it) {
    return it != nullptr && is_moving_from_here(*it);
  };
  if (is_check_due_) {
    return std::ranges::any_of(run.placements,
                               [&](const auto& it) { return is_moving(&it.second); });
  }
  return any_in(unlisted_, is_open) || any_in(unproved_, is_moving);
}

bool UnsettledShares::is_moving_from_here(const Placement& placement) const {
  return placement.is_moving() && placement.former &&
         placement.former->nodes.contains(host_.self().index);
}

std::map<RangeKey, std::vector<PieceKey>> UnsettledShares::pieces_of(const Run& run) const {
  std::map<RangeKey, std::vector<PieceKey>> shares;
  if (run.deleted) return shares;
  for (const Verdict& verdict : run.verdicts | std::views::values) {
    const RangeKey range = run.range_of(verdict.train);
    const Placement* placement = run.placement(range.index);
    if (!verdict.saved() || (placement != nullptr && placement->sealed)) continue;
    for (const auto& [part, node] : verdict.layout.parts(verdict.present())) {
      if (node != host_.self().index) continue;
      shares[range].push_back({range, verdict.train, verdict.attempt, part});
    }
  }
  return shares;
}

void UnsettledShares::look_for(RangeKey range, std::vector<PieceKey> pieces, Duration pause) {
  unlisted_.insert(range);
  const auto lacking = std::make_shared<std::vector<PieceKey>>(pieces);
  host_.offload(
      Host::Pool::read,
      [lacking, range, shelf = &context_.shelf] {
        std::set<PieceKey> held;
        const ShelfListing listing = shelf->list(range, /*audit=*/false);
        for (const PieceInfo& piece : listing.pieces) held.insert(piece.key);
        std::erase_if(*lacking, [&](const PieceKey& it) { return held.contains(it); });
      },
      [this, lacking, range, pieces = std::move(pieces), pause,
       check = checks_](const std::exception_ptr& error) {
        if (check != checks_) return;
        if (error) {
          gaps_[range] = {pieces, nullptr, host_.now() + kLongestPause, pause};
        } else if (lacking->empty()) {
          unlisted_.erase(range);
        } else {
          gaps_[range] = {
              pieces, std::make_shared<OpenRefill>(context_, range, *lacking), {}, pause};
        }
      });
}

}  // namespace trainline
