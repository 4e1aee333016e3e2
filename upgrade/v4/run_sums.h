#pragma once

#include "v4/run.h"

namespace trainline::v4 {

// Adds the verdict to the run's sums. With `times` -1, it takes it out again.
void count(Run& run, const Verdict& verdict, int times = 1);

}  // namespace trainline::v4
