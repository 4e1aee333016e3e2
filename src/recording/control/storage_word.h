#pragma once

#include "catalog/catalog.h"
#include "control/hall_view.h"

namespace trainline {

// After an outage, the catalog may have lost a train's verdict. Whether the train was saved is then
// for storage to say. It may lie on as few as two nodes, so it takes the word of all but one.

// How many storage nodes that is. Without redundancy, any one of them may have a piece that it
// needs.
unsigned nodes_for_proof(const Config& config);
// The same for a run, which keeps the redundancy that it began with.
unsigned nodes_for_proof(const Config& config, const Run& run);

// The storage nodes that are up, and whose present folder would have their pieces of the train. An
// empty or old folder knows nothing of it, and its silence proves nothing.
StorageSet speakers_for(const HallView& view, const Run& run, TrainId train);

// The run's last range of which a node that is up had a file when it started.
std::optional<std::uint32_t> last_range_on_disk(const HallView& view, const Run& run);

}  // namespace trainline
