#pragma once

#include <algorithm>
#include <cstdint>

#include "config/config.h"

namespace trainline {

// The times that front-ends and builders schedule by. Most follow from `takeover_s`.
struct ScheduleTimes {
  explicit ScheduleTimes(const Config& config)
      : takeover(config.recovery.takeover),
        renewal(takeover / 4),
        lease(takeover * 3),
        block(config.hall.block_trains),
        bunch(std::max<std::uint64_t>(
            1, block > 1 ? 1
                         : std::min<std::uint64_t>(
                               std::min(renewal, config.detector.buffer / 4) /
                                   config.detector.beat.period,
                               kMostBunchBytes / config.detector.shape.train_bytes()))),
        sweep(std::max<std::uint64_t>(bunch, 64)),
        front(8 * sweep) {}

  // A measured speed is forgotten after this long without use, so that it gets measured again.
  static constexpr Duration kMemory = 10s;
  // Measured times are noisy, so they are trusted only to within this factor.
  static constexpr int kMargin = 2;
  // A train waits no longer than this for the rest of its block.
  static constexpr Duration kLongestUncut = 40ms;
  static constexpr std::uint64_t kMostBunchBytes = 128 << 20;

  Duration takeover;  // Silence for this long voids a promise. Smaller gains are not worth a move.
  Duration renewal;   // Between a builder's Claims.
  Duration lease;     // After this much silence, a node is no longer waited for at all.
  unsigned block;     // The most trains that travel as one.
  std::uint64_t bunch;  // Without blocks, so many consecutive trains go to one builder together.
  // When something concerns all of a node's trains, it visits the newest `front` at once, and of
  // the others `sweep` in each tick. After a long stall, one walk would keep it silent for too
  // long.
  std::uint64_t sweep;
  std::uint64_t front;
};

}  // namespace trainline
