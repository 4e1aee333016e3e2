#pragma once

#include "catalog/run.h"

namespace trainline {

// Adds the verdict to the run's sums.

void count(Run& run, const Verdict& verdict);

}  // namespace trainline
