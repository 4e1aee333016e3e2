#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/shape.h"
#include "base/time.h"

namespace trainline {

inline constexpr unsigned kFewestDefaultTrainsPerFile = 256;

// For a hall that does not set `trains_per_file`. A file takes about half a minute of beam, or
// 12 GB of raw frames if that is less.
inline unsigned default_trains_per_file(const Shape& shape, Duration period) {
  constexpr Duration kLongest = 30s;
  constexpr std::uint64_t kMostRawBytes = 12'000'000'000;
  // Every node goes through all of a range's pieces at once when it is placed.
  constexpr std::uint64_t kMostTrains = 4096;
  constexpr std::uint64_t kMostPieces = 32 * kMostTrains;
  const auto most = std::min<std::uint64_t>({static_cast<std::uint64_t>(kLongest / period),
                                             kMostRawBytes / shape.fragment_bytes(),
                                             kMostPieces / shape.modules, kMostTrains});
  return std::max(kFewestDefaultTrainsPerFile, static_cast<unsigned>(std::bit_floor(most)));
}

}  // namespace trainline
