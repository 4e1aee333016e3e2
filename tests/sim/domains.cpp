#include "sim/domains.h"

#include <map>
#include <ranges>
#include <span>
#include <string>

#include "config/addresses.h"

namespace trainline::sim {
namespace {

// NOLINTNEXTLINE(misc-no-recursion): no deeper than `more`.
std::optional<StorageSet> search(std::span<const StorageSet> domains, unsigned more,
                                 StorageSet lost, const std::function<bool(StorageSet)>& is_fatal) {
  if (is_fatal(lost)) return lost;
  for (; more != 0 && !domains.empty(); domains = domains.subspan(1)) {
    if (const auto found = search(domains.subspan(1), more - 1, lost | domains.front(), is_fatal))
      return found;
  }
  return std::nullopt;
}

}  // namespace

std::vector<StorageSet> domains_in(const Config& config, Domain kind) {
  std::vector<StorageSet> domains;
  std::map<std::string, StorageSet> by_name;
  for (unsigned index = 0; index < config.hall.storage; ++index) {
    const NodeId node = storage_node(index);
    if (kind == Domain::node) domains.push_back(StorageSet::only(index));
    if (kind == Domain::machine) by_name[address_of(config, node).host].insert(index);
    if (kind == Domain::rack) by_name[config.racks.at(node)].insert(index);
  }
  for (const StorageSet domain : by_name | std::views::values) domains.push_back(domain);
  return domains;
}

std::optional<StorageSet> fatal_loss(const Config& config, Tolerance tolerance,
                                     const std::function<bool(StorageSet)>& is_fatal) {
  return search(domains_in(config, tolerance.of), tolerance.any, {}, is_fatal);
}

}  // namespace trainline::sim
