#pragma once

#include <string>

#include "config/config.h"

namespace trainline {

// How `trainline node` exits when another process is that node.
inline constexpr int kExitAlreadyRunning = 3;

// Throws ConfigError if the hall has no such node.
NodeId find_node(const Config& config, const std::string& name);

// Makes this process the node, until SIGTERM or SIGINT. False at once if it is already running.
[[nodiscard]] bool run_node(const Config& config, NodeId self);

}  // namespace trainline
