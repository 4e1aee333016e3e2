#include "storage/drain_count.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "storage/retention.h"

namespace trainline {
namespace {

// Until its range has settled, a train may have pieces where its verdict put them.
bool may_still_lie_on(unsigned node, const Run& run, const Verdict& verdict) {
  const Placement* placement = run.placement(run.range_of(verdict.train).index);
  return verdict.layout.nodes().contains(node) && (placement == nullptr || !placement->settled());
}

}  // namespace

bool is_never_placed(const Catalog& catalog, RangeKey range) {
  const Run* run = catalog.find(range.run);
  if (run == nullptr || catalog.placement(range) != nullptr) return false;
  // Constants can outlive the log that placed them, if all of their dark run was given up.
  return run->settings.imported || (range.is_constants() && run->finished()) ||
         is_past_the_end(catalog, range);
}

std::size_t ranges_held(const Catalog& catalog, unsigned node) {
  std::size_t held = 0;
  for (const Run& run : catalog.runs() | std::views::values) {
    held += std::ranges::count_if(
        run.placements, [node](const auto& entry) { return entry.second.holding.contains(node); });
  }
  return held;
}

bool may_have_last_copies(const Catalog& catalog, unsigned node) {
  return std::ranges::any_of(catalog.runs() | std::views::values, [node](const Run& run) {
    const auto needs_it = [node](const Placement& it) {
      return it.depends_on(node) || !it.loss().is_nothing();
    };
    const auto lies_there = [&](const Verdict& it) { return may_still_lie_on(node, run, it); };
    return std::ranges::any_of(run.placements | std::views::values, needs_it) ||
           std::ranges::any_of(run.verdicts | std::views::values, lies_there);
  });
}

std::size_t ranges_relying_on(const Catalog& catalog, unsigned node) {
  std::set<RangeKey> ranges;
  for (const auto& [id, run] : catalog.runs()) {
    for (const auto& [index, placement] : run.placements) {
      const bool is_moving = placement.version > 1 && !placement.settled();
      if (is_moving || placement.holding.contains(node)) ranges.insert({id, index});
    }
    for (const auto& [train, verdict] : run.verdicts) {
      if (may_still_lie_on(node, run, verdict)) ranges.insert(run.range_of(train));
    }
  }
  return ranges.size();
}

}  // namespace trainline
