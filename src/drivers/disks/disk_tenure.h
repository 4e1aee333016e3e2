#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"

// Which node each of a host's disks belongs to for one range, going by whose files are on it. Each
// node works that out for itself from the same folders, so they need no messages to agree.
namespace trainline {

struct DiskTenants {
  StorageSet nodes;   // That have files of the range on it.
  unsigned turn = 0;  // The node that new files would be put there by (disk_choice.h).
};

// By disk. Each of `nodes` gets at least one, where it has files if that can be, and an empty disk
// that nobody needs has no owner. Empty if there are too few disks.
std::vector<std::optional<unsigned>> owners_of(std::span<const DiskTenants> disks,
                                               StorageSet nodes);

}  // namespace trainline
