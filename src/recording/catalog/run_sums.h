#pragma once

#include <cstdint>
#include <vector>

#include "catalog/commands/verdicts.h"
#include "catalog/phase_sums.h"
#include "catalog/run.h"

namespace trainline {

// Adds each train for which the verdict counts to the run's sums.
void count(Run& run, const Verdict& verdict);

// The saved trains of a block have waited for different times. A few stand for them all.
struct WaitSample {
  TrainWaits waits;  // Of the oldest of its trains.
  std::uint32_t trains = 0;
};
// Oldest first. None if the verdict is not a builder's.
std::vector<WaitSample> sample_waits(const Run& run, const Decide& decide, WallTime decided_at);

}  // namespace trainline
