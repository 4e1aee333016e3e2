#pragma once

#include "config/config.h"
#include "config/section.h"

namespace trainline {

// `survive` and `at_least` of [hall].
void read_tolerances(Section& section, HallConfig& hall);
// After [hosts]. It also refuses a tolerance that these nodes could never meet.
void read_racks(Section racks, const Section& hall, Config& config);

}  // namespace trainline
