#pragma once

#include <vector>

#include "catalog/catalog.h"
#include "client/nodes/status.h"

namespace trainline {

// Throws unless the heirs have room for the storage node's share, and for the rest of a run that is
// recording. A run with no end keeps half of their room.
void refuse_if_short_of_room(const Config& config, const Catalog& catalog, NodeId node,
                             const std::vector<NodeStatus>& heirs);

}  // namespace trainline
