#pragma once

#include <cstdint>

#include "catalog/commands/placement.h"
#include "catalog/run.h"

namespace trainline {

// The modules of a range that `place` should seal where their pieces landed. None, unless
// gathering them first would put over `most_bytes` more on the busiest link. The range's verdicts
// must still be in the catalog. See journal/sealing-where-pieces-lie.md.
ModuleSet modules_to_leave_scattered(const Run& run, const Place& place, std::uint64_t most_bytes);

}  // namespace trainline
