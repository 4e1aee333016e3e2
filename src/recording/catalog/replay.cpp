#include "catalog/replay.h"

#include <algorithm>
#include <stdexcept>

#include "catalog/format.h"

namespace trainline {

std::optional<Catalog> replay(const std::vector<std::string>& records) {
  if (records.empty()) return std::nullopt;
  std::optional<Catalog> catalog = Catalog::from_snapshot(records.front());
  if (!catalog || !std::ranges::all_of(records, is_readable_format)) {
    throw std::runtime_error("it was written by another version of Trainline");
  }
  for (std::size_t next = 1; next < records.size(); ++next) catalog->apply(records[next]);
  return catalog;
}

}  // namespace trainline
