#pragma once

#include "config/config.h"

namespace trainline {

// The times that front-ends and builders schedule by. Most follow from `takeover_s`.
struct ScheduleTimes {
  explicit ScheduleTimes(const Config& config)
      : takeover(config.recovery.takeover),
        renewal(takeover / 4),
        lease(takeover * 3),
        block(config.hall.block_trains) {}

  // A measured speed is forgotten after this long without use, so that it gets measured again.
  static constexpr Duration kMemory = 10s;
  // Measured times are noisy, so they are trusted only to within this factor.
  static constexpr int kMargin = 2;
  // A train waits no longer than this for the rest of its block. At the configured rate a cell
  // lasts under 50 ms, and its trains are read out in groups of up to 16 ms.
  static constexpr Duration kLongestUncut = 70ms;

  Duration takeover;  // Silence for this long voids a promise. Smaller gains are not worth a move.
  Duration renewal;   // Between a builder's Claims.
  Duration lease;     // After this much silence, a node is no longer waited for at all.
  unsigned block;     // The most trains that travel as one.
};

}  // namespace trainline
