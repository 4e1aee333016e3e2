#pragma once

#include <sys/types.h>

#include <csignal>

#include "config/config.h"

namespace trainline {

// A node that has not stopped this long after it was asked is killed, which loses nothing saved.
inline constexpr Duration kStopGrace = 5s;

// Tells a supervisor not to restart the node whose code comes with it. It answers with the same.
inline constexpr int kLeaveDown = SIGURG;
inline int signal_code(NodeId node) { return static_cast<int>(node.index << 8U | raw(node.role)); }

// Each reaches a paused process too.
void ask_to_stop(pid_t leader);
void force_to_stop(pid_t leader);

// Stops the hall's supervisors and nodes on this machine, or `only` those nodes, and returns how
// many nodes there were. Throws if one outlasts SIGKILL or belongs to another user.
std::size_t stop_hall(const Config& config, const std::vector<NodeId>& only = {});

}  // namespace trainline
