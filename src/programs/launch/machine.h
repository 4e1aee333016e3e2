#pragma once

#include <future>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"

namespace trainline {

enum class Whereabouts : std::uint8_t { here, elsewhere, unknown };
Whereabouts whereabouts_of(const std::string& host);
// The same, but unknown too if the look-up hangs.
Whereabouts prompt_whereabouts_of(const std::string& host);

// The nodes whose host is one of this machine's addresses.
std::vector<NodeId> local_nodes(const Config& config);
// The same for some of the nodes, and those whose host's name does not resolve. Once one
// has been found here, that includes names whose look-ups hang.
struct NodesFound {
  std::vector<NodeId> here;
  std::vector<NodeId> unknown;
};
NodesFound locate_nodes(const Config& config, const std::vector<NodeId>& nodes);
// Nobody need wait for it.
std::future<NodesFound> begin_to_locate(const Config& config, std::vector<NodeId> nodes);

// A sentence, if some nodes are on other machines and so cannot reach those left on loopback.
std::optional<std::string> unreachable_nodes(const Config& config);

// A sentence, if one of the node's ports cannot be listened on.
std::optional<std::string> busy_port(const Config& config, NodeId node);

// A node, on any machine, that accepts a connection within half a second.
std::optional<NodeId> any_listening_node(const Config& config);

// `host` is a numeric address of this machine.
bool accepts_connections(const std::string& host, std::uint16_t port);

}  // namespace trainline
