#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "config/config.h"

namespace trainline {

// Every node has `node`. Control nodes add etcd, NATS and the console; device servers add `stream`.
// In a hall that spans hosts, `etcd_client` is on loopback, and other hosts call `etcd_relay`.
// In any other, `broker_key` tells the hall's users the password of NATS.
enum class Service : std::uint8_t {
  node,
  metrics,
  etcd_client,
  etcd_peer,
  nats,
  console,
  etcd_relay,
  broker_key,
  stream
};

// A hall's ports lie in [base_port, base_port + kHallPorts), which bounds its node counts.
inline constexpr unsigned kHallPorts = 2000;
inline constexpr unsigned kMaxModules = ModuleSet::kCapacity;
inline constexpr unsigned kMaxStorage = StorageSet::kCapacity;
inline constexpr unsigned kMaxBuilders = 400;
inline constexpr unsigned kMaxControl = 7;
inline constexpr unsigned kMaxDeviceServers = 100;

inline constexpr const char* kLoopback = "127.0.0.1";  // The host of a node that is given none.

struct Address {
  std::string host;
  std::uint16_t port = 0;
};

Address address_of(const Config& config, NodeId node, Service service = Service::node);
// Where other nodes reach a control node's etcd.
Address etcd_address(const Config& config, NodeId control);
std::vector<std::uint16_t> ports_of(const Config& config, NodeId node);

// Whether it is spelt as a host name or an IPv4 address.
bool is_host_name(std::string_view host);
bool is_loopback(const std::string& host);
// Whether any node can be reached from another machine. Such a hall needs credentials.
bool spans_hosts(const Config& config);

// The numeric address that `node` listens on: loopback unless the hall spans hosts.
std::string listen_host(const Config& config, NodeId node);
Address listen_address(const Config& config, NodeId node, Service service);

// Whether traffic between the two stays inside one machine, and so crosses no switch port.
bool same_host(const Config& config, NodeId a, NodeId b);

}  // namespace trainline
