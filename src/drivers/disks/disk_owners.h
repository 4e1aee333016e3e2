#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "catalog/keys.h"

// The storage nodes of a host list the same disks. If there is a disk for each, each disk has one
// owner, and a node's files belong on its own disks. A file that lies elsewhere is a stray: it is
// from before the disk changed hands, or from a release up to 0.4.0.
//
// The invariant: losing any k disks costs at most k nodes any file of one range's placement. So a
// disk never counts for more than a node does. Four rules keep it, whichever node stops at
// whichever step:
//
// 1. A node counts on its own disk for a range only if that is *clear*: each stray there has a
//    sealed copy on a disk of that stray's node, and those disks are clear too.
// 2. Until it has a clear disk, a node may copy its strays but removes none, and writes new pieces
//    only where it has strays.
// 3. Once it has, it removes a stray before it changes that stray's copy.
// 4. A *keeper* is a node of the range's newest placement. One that has neither a clear disk nor a
//    file writes to a *vacant* disk: one that counts only for nodes that are no keepers. Those may
//    be dead or have no disk, and keep their strays until the keepers have everything.
//
// Files that were stored while the host had too few disks share them from the start. If a keeper
// would then have no place however far the others move, it writes to its own disks. Those count for
// one node more, in place of the one whose share it takes.
//
// Nothing here touches a disk.
namespace trainline {

struct DiskTitle {
  bool works = true;
  std::optional<unsigned> owner;  // Of one that works.
};

// The disks as they should be dealt to `nodes`: evenly, and as they are wherever that can be. A
// disk that does not work is taken for the poorest node's, so that a fault moves no other.
std::vector<DiskTitle> deal_disks(std::vector<DiskTitle> disks, StorageSet nodes);

// Where the files of one range lie on a host.
struct RangeSpread {
  using File = std::pair<unsigned, Part>;  // With its node.
  struct Disk {
    std::optional<unsigned> owner;
    std::map<File, bool> files;  // Whether each is sealed.
  };
  std::vector<Disk> disks;

  [[nodiscard]] std::vector<std::size_t> clear_disks(unsigned node) const;
  // Where the node may write a piece. None if it has to wait for another node's strays to move.
  [[nodiscard]] std::vector<std::size_t> places_for(unsigned node, StorageSet keepers) const;
  [[nodiscard]] bool has_strays(unsigned node) const;
  [[nodiscard]] bool has_copied_its_strays(unsigned node) const;
  [[nodiscard]] bool has_open_strays() const;
  // Whether one disk has the only copy of a file of this node, and of another's.
  [[nodiscard]] bool shares_a_disk(unsigned node) const;

 private:
  [[nodiscard]] std::optional<std::size_t> copy_of(std::size_t disk, const File& stray) const;
  [[nodiscard]] bool is_clear(std::size_t disk) const;
  [[nodiscard]] std::vector<std::size_t> disks_counted_for(unsigned node) const;
  [[nodiscard]] bool is_vacant(std::size_t disk, StorageSet keepers) const;
  [[nodiscard]] std::vector<std::size_t> own_disks(unsigned node) const;
  [[nodiscard]] std::vector<std::size_t> unshared_places_for(unsigned node,
                                                             StorageSet keepers) const;
  // Takes the node's next step at once. False if it has none.
  bool move_strays(unsigned node);
};

}  // namespace trainline
