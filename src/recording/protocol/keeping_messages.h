#pragma once

#include <cstdint>
#include <vector>

#include "catalog/identity.h"
#include "catalog/verdict.h"

namespace trainline {

// ---- Asking a storage node to keep pieces

// From a storage node that would delete pieces, to each node of the range's placement
// (storage/handover.h). The pieces are these parts of the trains from `first` to `last`.
struct KeepRequest {
  std::uint64_t token = 0;
  RangeKey range;
  RunUid run{};
  std::uint32_t version = 0;  // Of the placement.
  TrainId first{UINT64_MAX};
  TrainId last{};
  ModuleSet modules;  // Their pieces, or in a range of constants, their constants.
  bool parity = false;

  // A ledger block is always included.
  [[nodiscard]] bool includes(const PieceKey& key) const {
    if (key.part.kind == Part::Kind::ledger) return true;
    return key.train >= first && key.train <= last &&
           (key.part.kind == Part::Kind::parity ? parity : modules.contains(key.part.index));
  }
  [[nodiscard]] bool includes(const KeepRequest& other) const {
    return run == other.run && version == other.version && first <= other.first &&
           last >= other.last && (other.modules - modules).empty() && (parity || !other.parity);
  }
};

// The sender holds its whole share, has just read its copies of the pieces in question, and keeps
// them until it has such promises itself, under a later placement.
struct KeepPromise {
  std::uint64_t token = 0;
  RangeKey range;
};

// From the coordinator, for a train that has no verdict: make these parts from the sources, and
// store them. There is no reply.
struct SalvageRequest {
  RangeKey range;
  Verdict verdict;  // As it is to be.
  std::vector<Part> wanted;
  std::vector<Holding> sources;
};

}  // namespace trainline
