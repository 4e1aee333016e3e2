#pragma once

#include <cstdint>
#include <map>

#include "catalog/commands/placement.h"
#include "catalog/run.h"

namespace trainline {

// The modules of a range that `place` should seal where their pieces landed. None, unless
// gathering them first would put over `most_bytes` more on the busiest link, and the nodes have the
// `rooms` to gather them later. The range's verdicts must still be in the catalog.
// See journal/sealing-where-pieces-lie.md.
ModuleSet modules_to_leave_scattered(const Run& run, const Place& place, std::uint64_t most_bytes,
                                     const std::map<unsigned, double>& rooms);

}  // namespace trainline
