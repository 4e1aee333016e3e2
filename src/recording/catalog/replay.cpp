#include "catalog/replay.h"

#include <algorithm>
#include <span>
#include <stdexcept>

#include "catalog/format.h"

namespace trainline {

std::optional<Catalog> replay(const std::vector<std::string>& records) {
  if (records.empty()) return std::nullopt;
  std::optional<Catalog> catalog = Catalog::from_snapshot(records.front());
  if (!catalog || !std::ranges::all_of(records, is_readable_format)) {
    throw std::runtime_error("it was written by another version of Trainline");
  }
  const auto entries = std::span(records).subspan(1);
  const auto recent = std::ranges::find(entries, kCatalogFormat, format_of);
  if (recent != entries.begin()) catalog->apply_old({entries.begin(), recent});
  for (const std::string& entry : std::span(recent, entries.end())) catalog->apply(entry);
  return catalog;
}

}  // namespace trainline
