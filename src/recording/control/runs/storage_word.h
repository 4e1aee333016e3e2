#pragma once

#include "catalog/catalog.h"
#include "control/hall_view.h"

namespace trainline {

// After an outage, the catalog may have lost a train's verdict. Whether the train was saved is then
// for storage to say. A saved train can be read without any nodes that its run's floor allows to be
// lost, so it takes the word of all the others.

// The nodes that may have pieces of this open train.
StorageSet nodes_to_hear(const Config& config, const Catalog& catalog, const Run& run,
                         TrainId train);
// Whether a train that the rest of them cannot give was never saved.
bool can_do_without(const Catalog& catalog, const Run& run, StorageSet unheard);

// The storage nodes that are up, and whose present folder would have their pieces of the train. An
// empty or old folder knows nothing of it, and its silence proves nothing.
StorageSet speakers_for(const HallView& view, const Run& run, TrainId train);

// The run's last range of which a node that is up had a file when it started.
std::optional<std::uint32_t> last_range_on_disk(const HallView& view, const Run& run);

}  // namespace trainline
