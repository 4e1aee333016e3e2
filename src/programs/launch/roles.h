#pragma once

#include <cstdint>
#include <span>

#include "config/config.h"

namespace trainline {

// Checks what these nodes need beyond the configuration file itself, such as their replay files.
// Throws ConfigError.
void check_inputs(const Config& config, std::span<const NodeId> nodes);

enum class AfterServing : std::uint8_t { stop, restart };

// Joins the node's logic to its drivers, and serves until SIGTERM or SIGINT, or an order to
// restart. The node has then handed its work over.
[[nodiscard]] AfterServing serve_role(const Config& config, NodeId self);

}  // namespace trainline
