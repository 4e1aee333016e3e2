#pragma once

#include "config/config.h"

namespace trainline {

// How train IDs map to time, around this time or this train. If the detector gives its own IDs,
// that is exact within a run, and elsewhere counted from the newest train. Both then ask the hall,
// and throw ClientError if it does not answer or has seen no IDs.
Beat beat_at(const Config& config, WallTime time);
Beat beat_of_train(const Config& config, TrainId train);

}  // namespace trainline
