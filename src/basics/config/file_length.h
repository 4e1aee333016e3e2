#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/shape.h"
#include "base/time.h"

namespace trainline {

inline constexpr unsigned kFewestDefaultTrainsPerFile = 256;

constexpr unsigned in_whole_blocks(unsigned trains, unsigned block_trains) {
  return (trains + block_trains - 1) / block_trains * block_trains;
}

// For a hall that does not set `trains_per_file`. A file takes about half a minute of beam, or
// 12 GB of raw frames if that is less.
inline unsigned default_trains_per_file(const Shape& shape, Duration period,
                                        unsigned block_trains = 1) {
  constexpr Duration kLongest = 30s;
  constexpr std::uint64_t kMostRawBytes = 12'000'000'000;
  // Every node goes through all of a range's pieces at once when it is placed.
  constexpr std::uint64_t kMostTrains = 4096;
  constexpr std::uint64_t kMostPieces = 32 * kMostTrains;
  // It also encodes the whole ledger then. But storage needs some blocks to share out.
  constexpr std::uint64_t kMostRows = kMostTrainsPerFile;
  constexpr std::uint64_t kFewestBlocks = 64;
  const auto most = std::min<std::uint64_t>(
      {static_cast<std::uint64_t>(kLongest / period), kMostRawBytes / shape.fragment_bytes(),
       kMostPieces / shape.modules * block_trains, kMostTrains * block_trains,
       std::max<std::uint64_t>(kMostRows, kFewestBlocks * block_trains)});
  return in_whole_blocks(
      std::max(kFewestDefaultTrainsPerFile, static_cast<unsigned>(std::bit_floor(most))),
      block_trains);
}

}  // namespace trainline
