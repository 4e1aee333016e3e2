#pragma once

#include <algorithm>
#include <cstdint>

#include "config/config.h"

namespace trainline {

// What a builder reserves for the summary and evidence of one module in a block's further train.
inline constexpr std::uint64_t kMemoryForModulesTrain = 1 << 10;

// How many consecutive trains travel together: the smallest power of two that gives at most 40
// blocks a second. It is less if such a block would be so large that its fixed costs no longer
// matter, or if the nodes could not hold several. See journal/blocks.md.
inline unsigned block_trains_for(const Config& config) {
  constexpr Duration kShortest = 25ms;
  constexpr std::uint64_t kMostModuleBytes = 32 << 20;
  constexpr std::uint64_t kFewestHeld = 8;
  const DetectorConfig& detector = config.detector;
  const std::uint64_t fragment = detector.shape.fragment_bytes();
  const std::uint64_t in_builder =
      config.hall.builder_memory_bytes / kFewestHeld / detector.shape.modules;
  const auto most = std::min<std::uint64_t>(
      {// Parity can be as large as the frames.
       (in_builder + kMemoryForModulesTrain) / (2 * fragment + kMemoryForModulesTrain),
       config.hall.storage_memory_bytes / kFewestHeld / fragment, detector.room() / kFewestHeld,
       kMostModuleBytes / fragment, kMostBlockTrains});
  unsigned trains = 1;
  while (detector.beat.period * trains < kShortest && 2 * std::uint64_t{trains} <= most)
    trains *= 2;
  return trains;
}

}  // namespace trainline
