#pragma once

#include "config/config.h"

namespace trainline {

// How train IDs map to time. If the detector gives its own IDs, this asks the control nodes, and
// throws ClientError if they do not answer or have seen none.
Beat current_beat(const Config& config);

}  // namespace trainline
