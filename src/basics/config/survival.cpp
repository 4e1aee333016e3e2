#include "config/survival.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "config/addresses.h"

namespace trainline {
namespace {

StorageSet most_crowded(const std::vector<StorageSet>& machines) {
  return machines.empty() ? StorageSet{} : std::ranges::max(machines, {}, &StorageSet::size);
}

}  // namespace

StorageSet storage_beside(const Config& config, unsigned node) {
  StorageSet group;
  for (unsigned other = 0; other < config.hall.storage; ++other) {
    if (same_host(config, storage_node(node), storage_node(other))) group.insert(other);
  }
  return group;
}

std::vector<StorageSet> storage_machines(const Config& config) {
  std::vector<StorageSet> machines;
  std::map<std::string, std::size_t> by_host;
  for (unsigned node = 0; node < config.hall.storage; ++node) {
    const auto [host, is_new] =
        by_host.try_emplace(address_of(config, storage_node(node)).host, machines.size());
    if (is_new) machines.emplace_back();
    machines[host->second].insert(node);
  }
  return machines;
}

bool has_disk_for_each_node(const Config& config) {
  return config.hall.disks.size() >= most_crowded(storage_machines(config)).size();
}

std::string fullest_machine_text(const Config& config) {
  const StorageSet crowd = most_crowded(storage_machines(config));
  if (crowd.size() == config.hall.storage) return "their machine";
  return fmt::format("{}, which has {} of the {}",
                     address_of(config, storage_node(crowd.lowest())).host, crowd.size(),
                     config.hall.storage);
}

}  // namespace trainline
