#pragma once

#include <set>

#include "disks/disk_set.h"

// A file can have parts on several of a node's disks: it went on elsewhere when its disk was full
// or slow, or it was rebuilt while its disk was away. Sealing joins them into one.
namespace trainline {

struct FilePart {
  VolumePtr volume;
  ShelfListing listing;  // Of this one file.
  bool is_stray = false;

  [[nodiscard]] std::vector<PieceKey> keys() const;  // Rising.
};

// Where the parts should be joined, of the disks that are not `refused`: where the fewest bytes
// must be copied to. Null if they fit nowhere.
VolumePtr place_to_join(const DiskSet::View& view, std::span<const FilePart> parts,
                        std::span<const PieceKey> keep, const std::set<VolumePtr>& refused);

// Gives `target` an intact copy of each piece to keep that another part has. If parts disagree on a
// piece, the first is right. It removes nothing. Throws as DiskCall does.
void gather_parts(DiskSet& disks, std::span<const FilePart> parts, std::span<const PieceKey> keep,
                  const VolumePtr& target);

}  // namespace trainline
