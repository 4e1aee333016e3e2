#pragma once

#include "config/config.h"

namespace trainline {

// Brings into memory the buffers that a node needs at the beam's pace, before the first trigger.
// If that takes more than a few seconds, it goes on in the background.
void ready_working_memory(const Config& config, NodeId self);

}  // namespace trainline
