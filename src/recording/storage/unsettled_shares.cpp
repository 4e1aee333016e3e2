#include "storage/unsettled_shares.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>

namespace trainline {

void UnsettledShares::check_everything() {
  ++checks_;
  doubted_.clear();
  for (const Run& run : catalog_.runs() | std::views::values) {
    for (auto& [range, pieces] : shares_of(run)) {
      doubted_.insert(range);
      if (!pieces.empty()) look_for(range, std::move(pieces));
    }
  }
}

void UnsettledShares::doubt(RangeKey range) {
  const Placement* placement = catalog_.placement(range);
  if (placement != nullptr && is_moving_from_here(*placement)) doubted_.insert(range);
}

bool UnsettledShares::may_lack_part_of(const Run& run, bool doubts_all) const {
  if (doubts_all) return !shares_of(run).empty();
  const auto first = doubted_.lower_bound({run.id, 0});
  return !run.deleted && first != doubted_.end() && first->run == run.id;
}

bool UnsettledShares::is_moving_from_here(const Placement& placement) const {
  return placement.is_moving() && placement.former &&
         placement.former->nodes.contains(host_.self().index);
}

UnsettledShares::Shares UnsettledShares::shares_of(const Run& run) const {
  Shares shares;
  if (run.deleted) return shares;
  for (const auto& [index, placement] : run.placements) {
    if (is_moving_from_here(placement)) shares.try_emplace({run.id, index});
  }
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

void UnsettledShares::look_for(RangeKey range, std::vector<PieceKey> pieces) {
  const auto has_all = std::make_shared<bool>();
  host_.offload(
      Host::Pool::read,
      [has_all, range, pieces = std::move(pieces), shelf = &shelf_] {
        std::set<PieceKey> held;
        const ShelfListing listing = shelf->list(range, /*audit=*/false);
        for (const PieceInfo& piece : listing.pieces) held.insert(piece.key);
        *has_all = std::ranges::all_of(pieces, [&](const auto& it) { return held.contains(it); });
      },
      // If the disk fails to say, the doubt stays.
      [this, has_all, range, check = checks_](const std::exception_ptr& /*error*/) {
        if (*has_all && check == checks_) doubted_.erase(range);
      });
}

}  // namespace trainline
