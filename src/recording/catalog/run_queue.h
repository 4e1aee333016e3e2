#pragma once

#include <cstddef>
#include <vector>

#include "catalog/catalog.h"

namespace trainline {

// A queued run is an ordinary one whose first train lies further ahead: it follows the last train
// of the run before it. Its trains and settings are fixed as it is queued (journal/scans.md).

inline constexpr std::size_t kMostQueuedRuns = 256;

// The runs that have triggers at or after `time`: the one that is recording, and then those that
// are queued behind it.
std::vector<const Run*> run_queue(const Catalog& catalog, WallTime time);

// Ends them all at this train. Those that would begin later are left with no trains.
std::vector<Command> stops_of(const std::vector<const Run*>& queue, TrainId last, EndCause cause);
// Of a queue that was ended so, the run that was recording then.
const Run& head_of_stopped_queue(const Catalog& catalog, const Run& newest);

}  // namespace trainline
