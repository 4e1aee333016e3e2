#pragma once

#include <nlohmann/json.hpp>

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "config/config.h"
#include "protocol/messages.h"

namespace trainline {

enum class NodeState : std::uint8_t {
  up,            // Serving.
  starting,      // Running, but not ready to serve.
  stalled,       // It answers, but does no work.
  unresponsive,  // It neither answers nor refuses: paused, or cut off.
  down,
};
std::string_view state_name(NodeState state);

struct NodeStatus {
  NodeId node;
  NodeState state = NodeState::down;
  // What the node said of itself. Always has name, role, state, pid (or null), data_dir, ports
  // and warnings; a control node also has leader.
  nlohmann::json fields;

  [[nodiscard]] bool answered() const { return fields.contains("time"); }
  // It runs, but has other secrets than this client, or is another hall's. Its "cause" says more.
  [[nodiscard]] bool is_stranger() const;
  [[nodiscard]] bool says(const char* flag) const {
    return fields.value(flag, nlohmann::json()) == true;
  }
};

struct StatusOptions {
  std::vector<NodeId> nodes;  // Empty for all.
  Duration patience = 1s;
  bool none_listens = false;  // Known already, so nobody is called and no credentials are needed.
  // The process of a node on this machine, for nodes that do not answer.
  std::function<std::optional<int>(NodeId)> local_pid;
  // Sent to each node ahead of the question, so that the answer shows what came of it.
  std::optional<Message> order;
};

// Asks the nodes directly and at once, so it works whichever are down. Returns when each has
// answered or refused, or has been silent for `patience`. The result is in the order of the nodes.
std::vector<NodeStatus> query_status(const Config& config, const StatusOptions& options = {});

// For how many seconds the storage disks can go on recording, as the control nodes see it.
std::optional<double> recording_left_s(const std::vector<NodeStatus>& statuses);

// Throws ConfigError if the node that answered is another hall's.
void require_own_hall(const NodeStatus& status);
// The same for the control nodes. It is for clients that would otherwise wait in silence, or that
// go to a server that has no handshake of ours.
void require_own_hall(const Config& config);

}  // namespace trainline
