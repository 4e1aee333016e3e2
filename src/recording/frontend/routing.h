#pragma once

#include "base/ids.h"

namespace trainline {

// The builder that is a train's candidate number `rank`, for rank < builders. Rank 0 is the owner.
// Each of an owner's trains in turn has another second candidate, so a dead builder's share is
// spread evenly over the rest.
constexpr unsigned candidate(TrainId train, unsigned builders, unsigned rank) {
  const std::uint64_t owner = raw(train) % builders;
  if (rank == 0) return owner;
  return (owner + 1 + (raw(train) / builders + rank - 1) % (builders - 1)) % builders;
}

}  // namespace trainline
