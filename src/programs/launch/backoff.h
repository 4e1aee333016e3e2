#pragma once

#include <algorithm>

#include "base/time.h"

namespace trainline {

// How long to wait before restarting a process: briefly at first, longer while it keeps dying.
class Backoff {
 public:
  Duration after_life_of(Duration life) {
    delay_ = life >= kLongest ? kShortest : std::clamp(2 * delay_, kShortest, kLongest);
    return delay_;
  }

 private:
  static constexpr Duration kShortest = 250ms;
  static constexpr Duration kLongest = 5s;
  Duration delay_{};
};

}  // namespace trainline
