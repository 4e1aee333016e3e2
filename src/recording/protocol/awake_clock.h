#pragma once

#include <algorithm>

#include "base/time.h"

namespace trainline {

// Counts only the time in which a node was there to listen. A node that wakes from a pause must
// read what its peers sent meanwhile before it calls any of them silent.
class AwakeClock {
 public:
  // Nodes tick more often than this, so a longer gap between readings was a pause.
  static constexpr Duration kLongestStep = 100ms;

  Instant read(Instant real) {
    awake_ += std::min(real - last_real_, kLongestStep);
    last_real_ = real;
    return awake_;
  }

 private:
  Instant last_real_{};
  Instant awake_{24h};  // So that Instant{} reads as long ago.
};

}  // namespace trainline
