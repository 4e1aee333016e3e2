#pragma once

#include "catalog/run.h"

namespace trainline {

// Removes each series' first step if it only repeats the value with which `run`'s readings of the
// train before end. So a value that stands still is stored once in each range, however large it is.
void drop_repeats(Readings& readings, const Run& run);

}  // namespace trainline
