#pragma once

#include <algorithm>
#include <cstdint>

#include "config/config.h"

namespace trainline {

// How many consecutive trains travel together: the smallest power of two that gives at most 40
// blocks a second. It is less if such a block would be so large that its fixed costs no longer
// matter, or if the nodes could not hold several. See journal/blocks.md.
inline unsigned block_trains_for(const Config& config) {
  constexpr Duration kShortest = 25ms;
  constexpr std::uint64_t kMostModuleBytes = 32 << 20;
  constexpr std::uint64_t kFewestHeld = 8;
  const DetectorConfig& detector = config.detector;
  // Parity can be as large as the frames.
  const std::uint64_t held = std::min<std::uint64_t>(
      {config.hall.builder_memory_bytes / 2 / detector.shape.modules,
       config.hall.storage_memory_bytes, detector.room() * detector.shape.fragment_bytes()});
  const std::uint64_t most = std::min<std::uint64_t>(
      std::min(kMostModuleBytes, held / kFewestHeld) / detector.shape.fragment_bytes(),
      kMostBlockTrains);
  unsigned trains = 1;
  while (detector.beat.period * trains < kShortest && 2 * std::uint64_t{trains} <= most)
    trains *= 2;
  return trains;
}

}  // namespace trainline
