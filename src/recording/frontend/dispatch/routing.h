#pragma once

#include <numeric>

#include "base/ids.h"

namespace trainline {

// The order in which all front-ends consider the builders for one train. The first is its owner.
// Each of an owner's trains in turn has another second candidate, so a dead builder's share is
// spread evenly over the rest. Successive trains go to builders whose numbers are far apart, so
// that a slow rack does not hold up a whole buffer of them.
class Route {
 public:
  constexpr Route(TrainId train, unsigned builders)
      : train_(raw(train)), builders_(builders), stride_(builders * 3 / 8) {
    while (std::gcd(stride_, builders) != 1) ++stride_;
  }

  // For rank < builders.
  [[nodiscard]] constexpr unsigned candidate(unsigned rank) const {
    std::uint64_t turn = train_ % builders_;
    if (rank != 0) turn += 1 + (train_ / builders_ + rank - 1) % (builders_ - 1);
    return turn * stride_ % builders_;
  }

  [[nodiscard]] constexpr bool comes_before(unsigned one, unsigned other) const {
    for (unsigned rank = 0; rank < builders_; ++rank) {
      const unsigned next = candidate(rank);
      if (next == one || next == other) return next == one;
    }
    return one < other;
  }

 private:
  std::uint64_t train_;
  unsigned builders_;
  unsigned stride_;
};

constexpr unsigned candidate(TrainId train, unsigned builders, unsigned rank) {
  return Route(train, builders).candidate(rank);
}

}  // namespace trainline
