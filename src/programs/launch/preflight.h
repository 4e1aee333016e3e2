#pragma once

#include <span>

#include "config/config.h"

namespace trainline {

// Makes the nodes' folders, and throws with the cause where starting one of them would fail.
// That is NotYet (boot.h) if a disk may just not be mounted yet.
// It leaves out nodes that another process is running.
void prepare_to_start(const Config& config, std::span<const NodeId> nodes);

}  // namespace trainline
