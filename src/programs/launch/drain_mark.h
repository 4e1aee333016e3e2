#pragma once

#include "config/config.h"
#include "protocol/duty_keeper.h"

namespace trainline {

// As the node left it in its folder when it last ran.
DrainMark drain_mark_of(const Config& config, NodeId node);

}  // namespace trainline
