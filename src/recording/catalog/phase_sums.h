#pragma once

#include <array>

#include "catalog/phases.h"

namespace trainline {

struct PhaseWait {
  Duration time{};
  NodeId node;  // For which the train waited.
};
using TrainWaits = std::array<PhaseWait, kTrainPhases>;  // By TrainPhase.

// Only the split between `offer` and `verdict` depends on the builder's clock.
TrainWaits waits_of(const TrainTimes& times, WallTime triggered_at, WallTime decided_at);

void count(RunPhases& phases, const TrainWaits& waits, std::uint32_t trains = 1);
// Merges it with an earlier one of the same node and cause. False if that changes nothing.
bool count(RunPhases& phases, const Delay& delay);
// No more trains will come.
void conclude(RunPhases& phases);

// The percentiles are right to within 3% and 8 microseconds.
PhaseFigures figures_of(const PhaseRecord& record);

}  // namespace trainline
