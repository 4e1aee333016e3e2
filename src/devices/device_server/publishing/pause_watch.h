#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace trainline::devices {

// Notices that the server's process has been paused. The hardware has carried on meanwhile, so the
// published values are in doubt until the drivers have had time to look again.
class PauseWatch {
 public:
  // A running server calls observe() three times as often.
  static constexpr Duration kShortestPause = 150ms;

  void observe(WallTime wall) {
    const WallTime before = std::exchange(observed_, wall);
    const Duration gap = std::max<Duration>(wall - before, 0s);
    if (before != WallTime{} && gap >= kShortestPause) {
      doubt_left_ = std::max(doubt_left_, std::clamp<Duration>(gap / 2, 100ms, 1s));
    } else {
      doubt_left_ -= std::min(doubt_left_, gap);
    }
  }

  [[nodiscard]] bool in_doubt() const { return doubt_left_ > 0s; }

 private:
  WallTime observed_{};
  Duration doubt_left_{};
};

}  // namespace trainline::devices
