#pragma once

#include "sim/scenario.h"

namespace trainline::sim {

// A run of a detector that has IDs, counters and clocks of its own, amid their faults and the
// hall's. The good modules of each train must be of one trigger, and its time that trigger's.
Result play_triggers(World& world, Travel travel);

}  // namespace trainline::sim
