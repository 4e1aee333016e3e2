#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "catalog/run.h"

namespace trainline {

// Fewer of a module's pieces on one node than this get no file there, and are moved instead.
inline constexpr unsigned kWorthAFile = 8;

// What the nodes of a range's next placement can take.
struct Offers {
  StorageSet nodes;
  // By node: for how many more trains it may be given a piece. 0 for one that is slow or nearly
  // full.
  std::array<std::uint64_t, StorageSet::kCapacity> room{};
  StorageSet refusing;  // These cannot take even one.

  [[nodiscard]] StorageSet takers() const;
};

// Cuts each module's trains of a decided range into files, so that few pieces have to move, and
// hardly any to or from a node without room. Until the range is archived this goes by where the
// pieces landed, and from then on by its present homes. What it gives out is taken from `offers`.
// Given what storage was `found` to hold, it goes by that instead.
Homes choose_homes(const Run& run, std::uint32_t range, Offers& offers,
                   const std::map<PieceKey, Holding>* found = nullptr);

// The nodes that were given pieces of the range while it was recorded. None once it is archived.
StorageSet landed_on(const Run& run, std::uint32_t range);

// Those of the placement, also if it is from a release that did not record them.
Homes homes_of(const RunSettings& run, const Placement& placement);

// Whether a placement on `nodes` can have these homes. It can have none.
bool are_sound(const Homes& homes, unsigned modules, StorageSet nodes);

}  // namespace trainline
