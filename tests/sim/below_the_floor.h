#pragma once

#include "sim/hall.h"

namespace trainline::sim {

// Call while a fault leaves only the `storing` nodes at work, which are too few for the floor, and
// no run has triggers to come. It lets the patience pass with the fault in place. The trains that
// are still open must then be those that have pieces on storage, and `status` must say what they
// wait for. The operator either gives them up, which must close their runs, or calls `mend`, after
// which those that lacked only parity must be saved.
void outlast_the_patience(Hall& hall, StorageSet storing, const Action& mend);

// Records a run during which too many storage nodes stop or are cut off, and does the above.
void record_below_the_floor(Hall& hall);

// Whether these nodes have all the modules of one attempt at the train.
bool have_all_modules(const Hall& hall, StorageSet nodes, const Run& run, TrainId train);

}  // namespace trainline::sim
