#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "catalog/run.h"

namespace trainline {

// Replaces placement `version - 1`.
struct Place {
  RangeKey range;
  std::uint32_t version = 0;
  StorageSet nodes;
  Homes homes;
  StorageSet takers;
  std::optional<Protection> protection;
  bool degraded = false;
  ModuleSet scattered;
  std::uint8_t ledger_copies = 0;  // Only the first version's counts.
};

// Replaces what the node has said that it cannot get of its share under this version. Takes effect
// only as that node's next revision.
struct NoteLoss {
  RangeKey range;
  std::uint32_t version = 0;
  std::uint32_t node = 0;
  LossNote note;
};

// A storage node has fsynced and sealed all that this version of the placement gives it, but for
// the losses that the placement records.
struct Hold {
  RangeKey range;
  std::uint32_t version = 0;
  std::uint32_t node = 0;
  Epoch epoch{};  // Of that version.
};

// Takes effect only as the next revision. It replaces the tables for later trains too.
struct SetTable {
  RunId run{};
  StorageTable table;
};

}  // namespace trainline
