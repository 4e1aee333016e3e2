#include "v4/reopening.h"

#include <algorithm>
#include <ranges>

#include "v4/exports.h"
#include "v4/run_sums.h"

namespace trainline::v4 {
namespace {

bool is_of_an_outage(Reason reason) {
  return reason == Reason::hall_down || reason == Reason::given_up;
}

// A freed range is freed again once the archive's files have been written anew.
void unplace(Run& run, std::uint32_t range) {
  const Export* archive = freed_to(run, range);
  for (Export& copy : run.exports) {
    if (&copy == archive) copy.ranges[range].is_overdue = true;
  }
  run.placements.erase(range);
  export_anew(run, range);
}

bool may_have_saved_more(const Run& other, const Run& run, std::uint32_t range) {
  if (is_contested(other, range)) return true;
  const Placement* own = run.placement(range);
  const Placement* theirs = other.placement(range);
  if (own != nullptr && theirs != nullptr && own->ledger == theirs->ledger) return false;
  if (!other.archived(range))
    return std::ranges::any_of(other.ledger_block(range), &Verdict::saved);
  return other.tally.lost < other.tally.total() &&
         (other.newest_saved == TrainId{} || other.newest_saved >= other.range_first(range));
}

}  // namespace

bool is_contested(const Run& run, std::uint32_t range) {
  return range != RangeKey::kConstants && run.archived(range) && !run.placement(range)->sealed;
}

bool awaits_ledger(const Run& run, std::uint32_t range) {
  return is_contested(run, range) || run.range_to_reopen() == RangeKey{run.id, range};
}

bool lengthen(Run& run, TrainId last) {
  if (!run.last || last <= *run.last) return false;
  const std::uint32_t range = run.range_of(run.train_from(*run.last + 1)).index;
  if (run.archived(range)) return false;
  unplace(run, range);
  run.last = last;
  return true;
}

bool reopen_lost_trains(Run& run, std::uint32_t range) {
  bool any = false;
  for (const Verdict& verdict : run.ledger_block(range)) {
    if (verdict.saved() || !is_of_an_outage(verdict.reason)) continue;
    count(run, verdict, -1);
    run.verdicts.erase(verdict.train);
    run.undecided = std::min(run.undecided, verdict.train);
    run.in_doubt_through = std::max(run.in_doubt_through, std::optional(verdict.train));
    any = true;
  }
  if (any) unplace(run, range);
  return any;
}

void contest_lost_trains(Run& run, const Run& other) {
  if (run.tally.lost == 0 ||
      std::ranges::none_of(run.by_reason | std::views::keys, is_of_an_outage)) {
    return;
  }
  const auto is_hidden_in = [&](const Run& account, std::uint32_t range) {
    return range != RangeKey::kConstants && account.archived(range) &&
           may_have_saved_more(other, run, range);
  };
  for (auto& [range, placement] : run.placements) {
    if (is_hidden_in(run, range)) placement.sealed = false;
  }
  for (const std::uint32_t range : other.placements | std::views::keys) {
    if (is_hidden_in(other, range)) reopen_lost_trains(run, range);
  }
}

}  // namespace trainline::v4
