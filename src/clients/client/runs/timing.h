#pragma once

#include <functional>

#include "config/config.h"

namespace trainline {

// How train IDs map to time, around this time or this train. If the detector gives its own IDs,
// that is exact within a run, and elsewhere counted from the nearest run or train. Both then ask
// the hall, and throw ClientError if it does not answer or has seen no IDs.
Beat beat_at(const Config& config, WallTime time);
Beat beat_of_train(const Config& config, TrainId train);

// Gives each time its train as beat_at() does, but asks the hall only once, and once for each run.
// If a run's ledger cannot be read, it goes by the run's estimate.
std::function<TrainId(WallTime)> train_finder(const Config& config);

}  // namespace trainline
