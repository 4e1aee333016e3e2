#pragma once

#include <vector>

#include "sim/faults.h"

namespace trainline::sim {

// An operator's mistakes. Unlike a fault of a machine, one may strike any number of nodes at once.
// None destroys a byte, so the hall must be whole again once the mistake has been put right.

// Whether the nodes are stopped while their folders change, and again when they are put right.
enum class Change : std::uint8_t { at_rest, under_the_nodes };

// Node `n` gets the folder of node `from[n]`.
Fault swap_folders(Hall& hall, const std::vector<unsigned>& from, Change change);
// The same with the whole hall down, and folders as a release without labels left them. Nothing
// then says whose they were, so nobody swaps them back.
Fault swap_released_folders(Hall& hall, const std::vector<unsigned>& from);
// These nodes get another hall's folders, which use the same run numbers.
Fault mount_foreign_folders(Hall& hall, StorageSet nodes, Change change);
// These nodes start on empty folders, and their own are mounted over those later.
Fault mount_late(Hall& hall, StorageSet nodes);
// These nodes get their folders as they were in `backup`, until the newer ones turn up.
Fault mount_old_folders(Hall& hall, StorageSet nodes, const std::vector<Disk::Image>& backup,
                        Change change);

// Takes the labels away, as if an earlier release had stored the folder.
Disk::Image as_released(Disk::Image image);

// Draws one of those. All storage nodes must have their own folders.
Fault draw_mistake(Hall& hall, const std::vector<Disk::Image>& backup);

}  // namespace trainline::sim
