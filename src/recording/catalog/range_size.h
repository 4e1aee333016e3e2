#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace trainline {

// Every node encodes a range's values at once when it is placed, so more would hold up recording.
inline constexpr std::size_t kMostLargeBytesInRange = 48'000'000;

// How many trains a range has room for, if values of this size change with every train. Each range
// repeats all values once, so it is not cut below five seconds.
constexpr std::size_t most_trains_in_range(std::size_t bytes_per_train, Duration period) {
  constexpr std::size_t kPlanned = kMostLargeBytesInRange / 3 * 2;  // The values may yet grow.
  const std::size_t fewest = 5s / period + 1;
  return std::max(fewest, kPlanned / std::max<std::size_t>(bytes_per_train, 1));
}

}  // namespace trainline
