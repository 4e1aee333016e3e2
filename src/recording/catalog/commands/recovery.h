#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/roster.h"
#include "catalog/run.h"

namespace trainline {

// These three take the catalog from one epoch to the next (control/log/catalog_check.h).

// Ends the serving of this log, and names the epoch that is to follow.
struct CallEpoch {
  Epoch epoch{};
  Epoch after{};  // It takes effect only if this was the last to be called.
  std::optional<CatalogPosition> unless_it_covers;
};

// One part of a witness's snapshot, for BeginEpoch.
struct RestorePart {
  Digest whole;
  std::uint64_t offset = 0;
  std::string part;
};

// Takes effect only once, and only for the epoch that was called last. The open runs' trains so far
// are in doubt.
struct BeginEpoch {
  Epoch epoch{};
  HallId hall{};  // For a catalog that has none yet.
  WallTime at{};
  std::optional<Digest> copy;          // The snapshot that takes the catalog's place.
  std::uint64_t order = 0;             // The operator's request, which the rest comes from.
  std::vector<Stamp> forgotten_marks;  // Of release 0.1.0.
  StorageSet written_off;              // They are gone, and so are the trains that only they have.
  Roster roster;                       // For a catalog that has none yet.
  std::uint32_t skipped_runs = 0;      // Numbers that the written-off nodes may have used.
};

// The open runs no longer wait for absent storage nodes (Run::gives_up).
struct GiveUp {
  std::optional<RunId> through;  // Later runs are not meant.
  std::optional<WallTime> at;    // Nor are later trains.
};

// No run will get a number up to this one, since a storage node has a folder of that name.
struct SkipRunNumbers {
  RunId through{};
};

}  // namespace trainline
