#pragma once

#include "config/config.h"

namespace trainline {

// How train IDs map to time. If the detector gives its own IDs, this asks the control nodes, and
// throws ClientError if they do not answer or have seen none.
Beat current_beat(const Config& config);

// Likewise, but for a train from before a jump of the IDs or a change of rate, that of its run.
Beat beat_of_train(const Config& config, TrainId train);

}  // namespace trainline
