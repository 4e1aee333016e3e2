#pragma once

#include <cstdint>

#include "config/config.h"

namespace trainline {

// The installed memory, or the limit of this process's control group if that is lower.
std::uint64_t usable_memory();

// The most that a front-end's buffer may grow to on a machine with so much memory. The machine's
// front-ends share half of it, or a quarter if builders or storage nodes run there too.
std::uint64_t affordable_buffer(const Config& config, NodeId frontend, std::uint64_t memory);

// For this node on this machine.
Config with_buffer_for(Config config, NodeId self);

}  // namespace trainline
