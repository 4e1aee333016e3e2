#pragma once

#include "catalog/placement.h"

namespace trainline {

// The modules that have had no HDF5 files since their range was sealed with them scattered.
inline ModuleSet ungathered_modules(const Placement& placement) {
  if (placement.is_freed()) return {};
  const bool is_gathering = placement.is_moving() && placement.former;
  return placement.scattered | (is_gathering ? placement.former->scattered : ModuleSet{});
}

}  // namespace trainline
