#include "control/placement/worklist.h"
#include "catalog/tracks.h"

#include <algorithm>
#include <ranges>
#include <type_traits>
#include <variant>

namespace trainline {

bool UnsettledRanges::on_command(const Catalog& catalog, const Command& command) {
  if (std::holds_alternative<Barrier>(command)) return false;
  if (changes_ != catalog.changes() - 1 || replaces_the_catalog(command)) {
    changes_.reset();
    return true;
  }
  changes_ = catalog.changes();
  return std::visit(
      [&]<class Kind>(const Kind& it) {
        if constexpr (std::is_same_v<Kind, Decide>) {
          note(catalog, RangeKey{it.run, RangeKey::kConstants});
          return note(catalog, catalog.find(it.run)->range_of(it.verdict.train));
        } else if constexpr (std::is_same_v<Kind, RecordReadings>) {
          return note(catalog, catalog.find(it.run)->range_of(it.readings.last));
        } else if constexpr (std::is_same_v<Kind, StopRun>) {
          return std::ranges::count_if(with_tracks(*catalog.find(it.run)),
                                       [&](RunId id) { return note(catalog, id); }) != 0;
        } else if constexpr (requires { it.range; }) {
          note(catalog, it.range);
        } else if constexpr (!std::is_same_v<Kind, SetTable> && !std::is_same_v<Kind, NoteDelay> &&
                             requires { it.run; }) {
          return note(catalog, it.run);
        }
        return false;
      },
      command);
}

const std::set<RangeKey>& UnsettledRanges::in(const Catalog& catalog) {
  if (changes_ != catalog.changes() || identity_ != catalog.identity()) {
    for (const RunId run : catalog.runs() | std::views::keys) note(catalog, run);
    changes_ = catalog.changes();
    identity_ = catalog.identity();
  }
  std::erase_if(ranges_, [&](RangeKey range) {
    const Placement* placement = catalog.placement(range);
    return placement == nullptr || placement->settled();
  });
  return ranges_;
}

bool UnsettledRanges::note(const Catalog& catalog, RangeKey range) {
  const Placement* placement = catalog.placement(range);
  if (placement == nullptr || placement->settled()) return false;
  ranges_.insert(range);
  return placement->version == 0;
}

bool UnsettledRanges::note(const Catalog& catalog, RunId id) {
  const Run* run = catalog.find(id);
  if (run == nullptr) return false;
  bool any = false;
  for (const std::uint32_t index : run->placements | std::views::keys) {
    any = note(catalog, RangeKey{id, index}) || any;
  }
  return any;
}

// Passing the end of a run counts as a step, since a run may have no ranges.
void RangeCursor::advance(const Catalog& catalog, std::size_t most, const Visit& visit) {
  const auto& runs = catalog.runs();
  std::optional<RangeKey> first;
  auto run = runs.lower_bound(last_.run);
  bool resumes = run != runs.end() && run->first == last_.run;
  for (std::size_t steps = 0; steps < most && !runs.empty(); ++steps, ++run, resumes = false) {
    if (run == runs.end()) run = runs.begin();
    const auto& placements = run->second.placements;
    for (auto it = resumes ? placements.upper_bound(last_.index) : placements.begin();
         it != placements.end(); ++it) {
      const RangeKey range{run->first, it->first};
      if (range == first || steps++ == most) return;
      first = first.value_or(range);
      last_ = range;
      if (!visit(range, it->second)) return;
    }
    last_ = {run->first, RangeKey::kConstants};
  }
}

}  // namespace trainline
