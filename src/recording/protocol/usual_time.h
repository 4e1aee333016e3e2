#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/time.h"

namespace trainline {

// How long something has usually taken lately: the median of its last few times, which a few
// stragglers do not move.
class UsualTime {
 public:
  void note(Duration time) {
    times_.at(count_++ % times_.size()) = time;
    auto sorted = times_;
    const std::size_t size = std::min(count_, sorted.size());
    std::sort(sorted.begin(), sorted.begin() + size);
    median_ = sorted.at((size - 1) / 2);
    quick_ = sorted.at((size - 1) / 4);
  }
  [[nodiscard]] std::optional<Duration> get() const { return median_; }
  // What a quarter of them achieved. Zero if there are none.
  [[nodiscard]] Duration quick() const { return quick_; }

 private:
  std::array<Duration, 9> times_{};
  std::size_t count_ = 0;
  std::optional<Duration> median_;
  Duration quick_{};
};

}  // namespace trainline
