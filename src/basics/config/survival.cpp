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

constexpr std::string_view kSomeWouldNot = "some saved trains may not at present";

Survival falls_short(std::string_view loss, std::string_view why) {
  return {.node = true,
          .text = fmt::format("Runs are meant to survive the loss of a {}, but {}.", loss, why)};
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

std::vector<StorageSet> machines_to_survive(const Config& config) {
  std::vector<StorageSet> machines = storage_machines(config);
  if (!config.hall.redundancy || 2 * most_crowded(machines).size() > config.hall.storage) return {};
  return machines;
}

Survival survival_of(const Config& config, Exposure exposure) {
  if (!config.hall.redundancy) {
    return {.text = "Runs have no redundancy, so the loss of any disk loses data."};
  }
  if (exposure.node) return {.text = falls_short("storage node", kSomeWouldNot).text};
  if (!machines_to_survive(config).empty()) {
    if (exposure.machine) return falls_short("storage machine", kSomeWouldNot);
    if (exposure.is_unknown) {
      return falls_short("storage machine", "no control node can say whether all do");
    }
    return {.node = true,
            .machine = true,
            .disk = true,
            .text = "Runs survive the loss of any one storage machine."};
  }
  const StorageSet crowd = most_crowded(storage_machines(config));
  const std::string machine =
      crowd.size() == config.hall.storage
          ? "their machine"
          : fmt::format("{}, which has {} of the {}",
                        address_of(config, storage_node(crowd.members().front())).host,
                        crowd.size(), config.hall.storage);
  // With a disk for each, a host's nodes keep their files apart (disks/neighbours.h).
  const bool disk = config.hall.disks.size() >= crowd.size();
  if (disk && exposure.disk) return falls_short("disk", kSomeWouldNot);
  const bool too_few_disks = !disk && !config.hall.disks.empty();
  return {.node = true,
          .disk = disk,
          .too_few_disks = too_few_disks,
          .text = fmt::format("Runs survive the loss of any one storage node{}, but not of {}{}.",
                              disk ? " or disk" : "", machine,
                              too_few_disks ? ", nor of a disk that several nodes share" : "")};
}

}  // namespace trainline
