#include "launch/sizing.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <functional>

#include "base/descriptor.h"
#include "config/addresses.h"
#include "config/roster.h"
#include "launch/protection_checks.h"
#include "udp/intake_process.h"
#include "udp/udp_checks.h"

namespace trainline {
namespace {

double raw_bytes_per_s(const DetectorConfig& detector) {
  return static_cast<double>(detector.shape.train_bytes()) / to_seconds(detector.beat.period);
}

// The part of these nodes that is on the host.
double part_on(const Config& config, const std::vector<NodeId>& nodes, const std::string& host) {
  const auto here = std::ranges::count_if(
      nodes, [&](NodeId node) { return address_of(config, node).host == host; });
  return here == 0 ? 0 : static_cast<double>(here) / static_cast<double>(nodes.size());
}

std::vector<NodeId> nodes_of(const Config& config, Role role, unsigned detector) {
  std::vector<NodeId> nodes = config.nodes();
  std::erase_if(nodes, [&](NodeId it) { return it.role != role || detector_of(it) != detector; });
  return nodes;
}

// The builders on a lost machine are lost too. Its modules go on, as with spares.
Traffic traffic_at(const Config& config, const std::string& host, double shrink, StorageSet lost) {
  const StorageSet left = StorageSet::first(config.hall.storage) - lost;
  std::vector<NodeId> storage;
  for (const unsigned index : left.members()) storage.push_back(storage_node(index));
  const double stores = part_on(config, storage, host);
  const bool loses_machines = roster_of(config).protection.aim.of != Domain::node;
  const auto is_lost = [&](NodeId builder) {
    return loses_machines && std::ranges::any_of(lost.members(), [&](unsigned index) {
             return same_host(config, builder, storage_node(index));
           });
  };

  Traffic traffic;
  for (unsigned number = 0; number < config.detectors(); ++number) {
    std::vector<NodeId> builders = nodes_of(config, Role::builder, number);
    std::erase_if(builders, is_lost);
    const double reads = part_on(config, nodes_of(config, Role::frontend, number), host);
    const double builds = part_on(config, builders, host);
    const double beam = raw_bytes_per_s(config.detector_numbered(number)) / shrink;
    const double stored = beam * (1 + parity_share(config.view_of(number), left));
    traffic.in += beam * builds * (1 - reads) + stored * stores * (1 - builds);
    traffic.out += beam * reads * (1 - builds) + stored * builds * (1 - stores);
    traffic.disk += stored * stores;
  }
  return traffic;
}

std::optional<StorageSet> worst_loss_for(const Config& config, const std::string& host) {
  const Protection protection = roster_of(config).protection;
  const StorageSet all = StorageSet::first(config.hall.storage);
  std::vector<StorageSet> domains = protection.domains(protection.aim.of, all);
  std::ranges::sort(domains, std::greater{}, [&](StorageSet domain) {
    const auto is_here = [&](unsigned it) {
      return address_of(config, storage_node(it)).host == host;
    };
    return std::pair(std::ranges::none_of(domain.members(), is_here), domain.size());
  });
  domains.resize(protection.aim.any);
  StorageSet lost;
  for (const StorageSet domain : domains) lost = lost | domain;
  const bool records_on = !lost.empty() && protection.can_meet(protection.floor, all - lost);
  return records_on ? std::optional(lost) : std::nullopt;
}

}  // namespace

std::map<std::string, MachineNeeds> needs_of_machines(const Config& config, double shrink) {
  std::map<std::string, std::vector<NodeId>> by_host;
  for (const NodeId node : config.nodes()) by_host[address_of(config, node).host].push_back(node);
  std::map<std::string, MachineNeeds> all;
  for (const auto& [host, nodes] : by_host) {
    MachineNeeds& needs = all[host] = memory_of(config, nodes);
    for (const NodeId node : nodes) {
      const DetectorConfig& detector = config.detector_numbered(detector_of(node));
      if (node.role != Role::frontend || !detector.gives_train_ids()) continue;
      needs.from_detector += raw_bytes_per_s(detector) / detector.shape.modules;
    }
    needs.healthy = traffic_at(config, host, shrink, {});
    if (const std::optional<StorageSet> lost = worst_loss_for(config, host)) {
      needs.after_loss = traffic_at(config, host, shrink, *lost);
    }
  }
  return all;
}

// Beside its buffer, a front-end has its dark offsets and the fragment that it is encoding. With
// UDP, its intake process keeps as much again.
MachineNeeds memory_of(const Config& config, const std::vector<NodeId>& nodes) {
  std::uint64_t buffers = 0;
  std::uint64_t others = 0;
  for (const NodeId node : nodes) {
    if (node.role == Role::builder) others += config.hall.builder_memory_bytes;
    if (node.role == Role::storage) others += config.hall.storage_memory_bytes;
    if (node.role != Role::frontend) continue;
    const DetectorConfig& detector = config.detector_numbered(detector_of(node));
    const bool has_intake = detector.source == DetectorConfig::Source::udp;
    const std::size_t fragments = detector.room() + 2 + (has_intake ? detector.slots() + 2 : 0);
    buffers += fragments * detector.shape.fragment_bytes();
  }
  return {.buffer_bytes = static_cast<double>(buffers),
          .most_bytes = static_cast<double>(buffers + others)};
}

std::optional<double> link_speed_of(const std::string& host) {
  ethtool_cmd settings{.cmd = ETHTOOL_GSET};
  ifreq request{};
  interface_of(udp_address(host, 0).sin_addr).first.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&settings);
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM, 0), "socket");
  if (::ioctl(socket.get(), SIOCETHTOOL, &request) != 0) return std::nullopt;
  const std::uint32_t mbit = ethtool_cmd_speed(&settings);
  if (mbit == 0 || mbit == static_cast<std::uint32_t>(SPEED_UNKNOWN)) return std::nullopt;
  return mbit * 1e6 / 8;
}

}  // namespace trainline
