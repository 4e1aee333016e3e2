#pragma once

#include <numeric>

#include "base/ids.h"

namespace trainline {

// The builder that is a train's candidate number `rank`, for rank < builders. Rank 0 is the owner.
// Each of an owner's trains in turn has another second candidate, so a dead builder's share is
// spread evenly over the rest. Successive trains go to builders whose numbers are far apart, so
// that a slow rack does not hold up a whole buffer of them.
constexpr unsigned candidate(TrainId train, unsigned builders, unsigned rank) {
  unsigned stride = builders * 3 / 8;
  while (std::gcd(stride, builders) != 1) ++stride;
  std::uint64_t turn = raw(train) % builders;
  if (rank != 0) turn += 1 + (raw(train) / builders + rank - 1) % (builders - 1);
  return turn * stride % builders;
}

}  // namespace trainline
