#pragma once

#include <span>

#include "client/nodes/status.h"

namespace trainline::cli {

// Says so if the nodes that answered are another hall's, or may be.
void warn_of_other_hall(const Config& config, std::span<const NodeStatus> statuses);

}  // namespace trainline::cli
