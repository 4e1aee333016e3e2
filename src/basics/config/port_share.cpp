#include "config/port_share.h"

#include <algorithm>
#include <vector>

#include "config/addresses.h"

namespace trainline {

Config with_port_share_for(Config config, NodeId self) {
  if (!spans_hosts(config) || (self.role != Role::builder && self.role != Role::storage))
    return config;
  const std::vector<NodeId> nodes = config.nodes();
  const auto here = [&](Role role) {
    return static_cast<double>(std::ranges::count_if(
        nodes, [&](NodeId node) { return node.role == role && same_host(config, node, self); }));
  };
  const auto part_elsewhere = [&](Role role) {
    return 1 - here(role) / static_cast<double>(std::ranges::count(nodes, role, &NodeId::role));
  };
  const double sharers = here(Role::builder) * part_elsewhere(Role::frontend) +
                         here(Role::storage) * part_elsewhere(Role::builder);
  // Less would not hold the few packets that TCP needs from each of two senders.
  constexpr std::size_t kLeastShare = 16 << 10;
  std::size_t& queue = config.network.port_queue_bytes;
  const auto share = static_cast<std::size_t>(static_cast<double>(queue) / std::max(sharers, 1.0));
  queue = std::max(share, std::min(queue, kLeastShare));
  return config;
}

}  // namespace trainline
