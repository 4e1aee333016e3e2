#include "sim/confirmed.h"

#include <fmt/core.h>

#include <algorithm>

namespace trainline::sim {

void Confirmed::on_told(Stamp change) {
  told_[change.writer] = std::max(told_[change.writer], change.index);
}

std::string Confirmed::missing_from(const Catalog& catalog) const {
  for (const auto& [writer, index] : told_) {
    if (!catalog.continues(writer, index)) return fmt::format("entry {} of its log", index);
  }
  for (const RunId run : deleted_) {
    if (!catalog.deleted_runs().contains(run)) return fmt::format("run {}'s deletion", raw(run));
  }
  for (const RangeKey range : freed_) {
    const Placement* placement = catalog.placement(range);
    if (catalog.deleted_runs().contains(range.run)) continue;
    if (placement == nullptr || !placement->is_freed()) {
      return fmt::format("the freeing of range {} of run {}", range.index, raw(range.run));
    }
  }
  return {};
}

}  // namespace trainline::sim
