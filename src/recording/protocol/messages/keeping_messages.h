#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "catalog/identity.h"
#include "catalog/verdict.h"

namespace trainline {

// ---- Asking a storage node to keep pieces

// From a storage node that would delete pieces, to each node of the range's placement
// (storage/handover.h).
struct KeepRequest {
  struct Attempt {
    TrainId train{};
    AttemptId id{};
    auto operator<=>(const Attempt&) const = default;
  };
  struct Parts {
    ModuleSet modules;  // Their pieces, or in a range of constants, their constants.
    IndexSet rows;      // Of parity.
  };

  std::uint64_t token = 0;
  RangeKey range;
  RunUid run{};
  std::uint32_t version = 0;  // Of the placement.
  Epoch epoch{};              // Likewise.
  std::map<Attempt, Parts> trains;
  std::set<std::uint64_t> files;  // The identities of the sender's. None of them is a copy.
  std::set<std::uint64_t> flags;  // Beside those files (Shelf::raise_flags).

  // A ledger block is always included.
  [[nodiscard]] bool includes(const PieceKey& key) const {
    if (key.part.kind == Part::Kind::ledger) return true;
    const auto found = trains.find({key.train, key.attempt});
    if (found == trains.end()) return false;
    const auto& [modules, rows] = found->second;
    return (key.part.kind == Part::Kind::parity ? rows : modules).contains(key.part.index);
  }
  [[nodiscard]] bool includes(const KeepRequest& other) const {
    return run == other.run && version == other.version && epoch == other.epoch &&
           std::ranges::includes(files, other.files) && std::ranges::includes(flags, other.flags) &&
           std::ranges::all_of(other.trains, [this](const auto& wanted) {
             const auto found = trains.find(wanted.first);
             return found != trains.end() &&
                    (wanted.second.modules - found->second.modules).empty() &&
                    (wanted.second.rows - found->second.rows).empty();
           });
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
  // Modules that no source has. The verdict gives them the size of the parity, and no checksum.
  ModuleSet unknown;
};

}  // namespace trainline
