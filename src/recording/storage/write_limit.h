#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>

#include "base/time.h"

namespace trainline {

// How much of one file's backlog its next write may take.
//
// A write of all that waits grows with the backlog. In an overload it soon takes seconds, in which
// nothing is acknowledged and the disk seems to hang. But a disk whose time goes into its fsyncs
// needs large writes. So a write may take only a little longer than the quickest one did.
class WriteLimit {
 public:
  void note_write(std::size_t pieces, std::size_t bytes, Duration time) {
    quickest_ = pieces == 1 ? time : std::min(quickest_, time);
    const double extra_s = to_seconds(std::clamp(2 * quickest_, kLeastExtra, kMostExtra));
    const auto growth_by = [extra_s](Duration took) {
      return extra_s / to_seconds(std::max<Duration>(took, 1us));
    };
    const double growth =
        std::max(growth_by(time), std::min(growth_by(time - quickest_), kMostBlindGrowth));
    bytes_ = growth * static_cast<double>(bytes);
  }
  [[nodiscard]] bool allows(std::size_t bytes) const {
    return static_cast<double>(bytes) <= bytes_;
  }

 private:
  static constexpr Duration kLeastExtra = 400ms;
  static constexpr Duration kMostExtra = 1s;
  static constexpr double kMostBlindGrowth = 2;  // While more bytes have not cost more time.

  Duration quickest_ = Duration::max();
  double bytes_ = std::numeric_limits<double>::infinity();
};

}  // namespace trainline
