#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "catalog/identity.h"
#include "protocol/storage_pace.h"

namespace trainline {

// What a storage node found in its folder when it started, or when the folder was put in its place.
struct FolderState {
  Duration age{};                              // Since then, without the node's pauses.
  HallId hall{};                               // As its label says.
  RunId highest_run{};                         // That has a folder there, then or since.
  std::optional<RunId> knew_run;               // The newest of which it knew. None if it was blank.
  std::map<RunId, std::uint32_t> last_ranges;  // The last with a file, of runs that may go on.
  std::optional<RunId> joined_after;           // The newest run when it was first checked.
  bool is_checked = false;  // It is the node's own, and the catalog has all that it knew.
  WallTime lacks_until{};   // Until then, it may have stored on a disk that it cannot read now.
};

struct StorageReport {
  std::uint64_t free_bytes = 0;
  std::uint64_t room_bytes = 0;  // The part of those that new trains may use.
  std::uint64_t device = 0;      // Which of its host's disks they are on.
  bool full = false;             // It refuses new trains for lack of room.
  bool failing = false;          // It is stalled now, and not only suspected after a failed write.
  bool blocked = false;          // It cannot get pieces that it should hold.
  bool wrong_folder = false;     // Its folder is another node's or hall's.
  bool has_builders = false;     // It is linked to one.
  StoragePace pace;
  FolderState folder;
  Epoch promised{};                              // It copies nothing more of an earlier one.
  Watermark copied;                              // How far its disk has the catalog.
  std::map<RunId, ModuleSet> lacking_constants;  // Of its share, by dark run.
  bool is_checking_constants = false;            // So it may lack more than those.
  Stamp copied_change;                           // As in CatalogCopy.
};

}  // namespace trainline
