#pragma once

#include <vector>

#include "catalog/block.h"

namespace trainline {

// What the pieces of one attempt say of its block, put together. A piece that left its builder
// early may know only of its own module's gaps, and may lack times. There is at least one.
TrainBlock found_block(const std::vector<const TrainBlock*>& pieces);

}  // namespace trainline
