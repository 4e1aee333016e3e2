#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/config.h"

namespace trainline {

enum class Whereabouts : std::uint8_t { here, elsewhere, unknown };
Whereabouts whereabouts_of(const std::string& host);

// The nodes whose host is one of this machine's addresses.
std::vector<NodeId> local_nodes(const Config& config);

// A sentence, if some nodes are on other machines and so cannot reach those left on loopback.
std::optional<std::string> unreachable_nodes(const Config& config);

// A sentence, if one of the node's ports cannot be listened on.
std::optional<std::string> busy_port(const Config& config, NodeId node);

// A node, on any machine, that accepts a connection within half a second.
std::optional<NodeId> any_listening_node(const Config& config);

// A sentence, if the ports of a one-machine hall are held by none of its own nodes.
std::optional<std::string> other_hall_on_ports(const Config& config);

// `host` is a numeric address of this machine.
bool accepts_connections(const std::string& host, std::uint16_t port);

}  // namespace trainline
