#pragma once

#include <algorithm>

#include "base/time.h"

namespace trainline {

// Counts only the time in which a node was there to listen. A node that wakes from a pause must
// read what its peers sent meanwhile before it calls any of them silent.
class AwakeClock {
 public:
  // Busy nodes tick more often than this, so a longer gap between readings was a pause.
  static constexpr Duration kLongestStep = 100ms;

  // The node means to sleep until `real`, which is no pause.
  void set_alarm(Instant real) { alarm_ = real; }

  Instant read(Instant real) {
    const Duration longest = std::max(kLongestStep, alarm_ - last_real_ + kLongestStep / 2);
    awake_ += std::min(real - last_real_, longest);
    last_real_ = real;
    return awake_;
  }

 private:
  Instant last_real_{};
  Instant alarm_{};
  Instant awake_{24h};  // So that Instant{} reads as long ago.
};

}  // namespace trainline
