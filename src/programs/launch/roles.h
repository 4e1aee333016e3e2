#pragma once

#include <span>

#include "config/config.h"

namespace trainline {

// Checks what these nodes need beyond the configuration file itself, such as their replay files.
// Throws ConfigError.
void check_inputs(const Config& config, std::span<const NodeId> nodes);

// Joins the node's logic to its drivers, and serves until SIGTERM or SIGINT.
void serve_role(const Config& config, NodeId self);

}  // namespace trainline
