#pragma once

#include <chrono>

#include "base/time.h"

namespace trainline {

// What the wall clock, as it is set now, would have shown at a moment of the steady clock.
inline WallTime wall_time_of(Instant moment) {
  constexpr int kMostTries = 5;  // The thread may lose its core between two readings.
  for (int tries = 1;; ++tries) {
    const Instant before = std::chrono::steady_clock::now();
    const WallTime wall = std::chrono::system_clock::now();
    if (std::chrono::steady_clock::now() - before < 20us || tries == kMostTries) {
      return wall - (before - moment);
    }
  }
}

}  // namespace trainline
