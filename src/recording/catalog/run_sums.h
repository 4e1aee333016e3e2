#pragma once

#include "catalog/run.h"

namespace trainline {

// Adds each train for which the verdict counts to the run's sums.
void count(Run& run, const Verdict& verdict);

}  // namespace trainline
