#pragma once

#include "disks/disk_set.h"

// A link or a bind mount can show one file on two of a node's disks. It is still one copy.
namespace trainline {

// Leaves each run folder or file to one member: a disk of the node's own, if one shows it.
DiskSet::View without_aliases(DiskSet& disks, DiskSet::View view, RunId run);
DiskSet::View without_aliases(DiskSet& disks, DiskSet::View view, FileKey file);

// Removes the file from `spare`. Throws Unrecognised unless `kept` has another one now.
void remove_spare(DiskSet& disks, FileKey file, const VolumePtr& spare, const VolumePtr& kept);

}  // namespace trainline
