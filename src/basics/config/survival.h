#pragma once

#include <string>
#include <vector>

#include "config/config.h"

// What may fail at once, going by where the configuration puts the storage nodes.
namespace trainline {

// The storage nodes on the host of this one.
StorageSet storage_beside(const Config& config, unsigned node);

// The storage nodes of each host that has any.
std::vector<StorageSet> storage_machines(const Config& config);

// Whether hall.disks lets the nodes of each machine keep their files apart.
bool has_disk_for_each_node(const Config& config);
// "their machine", or "daq-s00, which has 3 of the 4".
std::string fullest_machine_text(const Config& config);

}  // namespace trainline
