#include "config/addresses.h"

#include <algorithm>
#include <cctype>
#include <span>

#include "base/check.h"

namespace trainline {
namespace {

// A role's share of the hall's ports. It does not depend on the hall's size, so adding a node moves
// no other node's ports.
struct Block {
  unsigned offset = 0;
  unsigned stride = 0;
  std::span<const Service> services;
  unsigned annex = 0;  // If it has one, the offset of the role's nodes from number 100 on.

  [[nodiscard]] unsigned offset_of(unsigned node) const {
    return annex != 0 && node >= 100 ? annex + (node - 100) * stride : offset + node * stride;
  }
};

Block block_of(Role role) {
  using enum Service;
  static constexpr Service kPlain[] = {node, metrics};
  static constexpr Service kControl[] = {node, metrics, etcd_client, etcd_peer,
                                         nats, console, etcd_relay,  broker_key};
  static constexpr Service kDevices[] = {node, metrics, stream};
  switch (role) {
    case Role::control:
      return {0, 10, kControl};
    case Role::storage:
      return {100, 2, kPlain, 1800};
    case Role::frontend:
      return {300, 2, kPlain, 1900};
    case Role::device_server:
      return {500, 4, kDevices};
    case Role::builder:
      return {1000, 2, kPlain};
    case Role::client:
      break;
  }
  return {};
}

// The nodes of further detectors take the builders' ports from the last one down.
unsigned offset_of(const Config& config, NodeId node) {
  if (detector_of(node) == 0) return block_of(node.role).offset_of(node.index);
  unsigned before = within_detector(node).index;
  if (node.role == Role::builder) before += config.count(Role::frontend, detector_of(node));
  for (unsigned number = 1; number < detector_of(node); ++number) {
    before += config.count(Role::frontend, number) + config.count(Role::builder, number);
  }
  return block_of(Role::builder).offset_of(kMaxBuilders - 1 - before);
}

std::string host_of(const Config& config, NodeId node) {
  if (config.stand_ins.contains(node)) return config.stand_ins.at(node);
  const auto found = config.hosts.find(node);
  return found == config.hosts.end() ? kLoopback : found->second;
}

}  // namespace

Address address_of(const Config& config, NodeId node, Service service) {
  const Block block = block_of(node.role);
  const auto found = std::ranges::find(block.services, service);
  check(found != block.services.end(), "the node offers this service");
  const auto port = config.hall.base_port + offset_of(config, node) +
                    static_cast<unsigned>(found - block.services.begin());
  const bool is_local = service == Service::etcd_client && spans_hosts(config);
  return {is_local ? kLoopback : host_of(config, node), static_cast<std::uint16_t>(port)};
}

Address etcd_address(const Config& config, NodeId control) {
  return address_of(config, control,
                    spans_hosts(config) ? Service::etcd_relay : Service::etcd_client);
}

std::vector<std::uint16_t> ports_of(const Config& config, NodeId node) {
  std::vector<std::uint16_t> ports;
  for (const Service service : block_of(node.role).services) {
    if (service == (spans_hosts(config) ? Service::broker_key : Service::etcd_relay)) continue;
    ports.push_back(address_of(config, node, service).port);
  }
  return ports;
}

bool is_host_name(std::string_view host) {
  return !host.empty() && host.size() <= 253 && !host.starts_with('-') &&
         std::ranges::all_of(host, [](unsigned char letter) {
           return std::isalnum(letter) != 0 || letter == '.' || letter == '-' || letter == '_';
         });
}

bool is_loopback(const std::string& host) {
  return host == "localhost" ||
         (host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string::npos);
}

bool spans_hosts(const Config& config) {
  return !std::ranges::all_of(config.hosts,
                              [](const auto& entry) { return is_loopback(entry.second); });
}

std::string listen_host(const Config& config, NodeId node) {
  const std::string host = host_of(config, node);
  if (!is_loopback(host)) return "0.0.0.0";
  return host == "localhost" ? kLoopback : host;
}

Address listen_address(const Config& config, NodeId node, Service service) {
  Address address = address_of(config, node, service);
  if (service != Service::etcd_client || !spans_hosts(config))
    address.host = listen_host(config, node);
  return address;
}

bool same_host(const Config& config, NodeId a, NodeId b) {
  return host_of(config, a) == host_of(config, b);
}

}  // namespace trainline
