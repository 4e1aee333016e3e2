#pragma once

#include <algorithm>
#include <optional>

#include "protocol/node.h"

namespace trainline {

// When one node made its newest report. That can be long before it arrived: a link delivers what a
// cut or a pause has held up, even if the sender has died since.
//
// No clocks are compared. A report's arrival less its uptime is when the node started, plus the
// report's time on the way. So the earliest such start is nearest to the truth.
class ReportAge {
 public:
  void note(Instant arrived, Duration uptime) {
    const Instant start = arrived - uptime;
    const bool is_new_life = !uptime_ || uptime < *uptime_;
    uptime_ = uptime;
    // Reports that were held up come in a burst. If they keep their pace instead, the node has
    // restarted unseen, or its clock has stood still.
    if (is_new_life || abs(start - steady_start_) > kJitter) {
      steady_start_ = start;
      steady_since_ = arrived;
    }
    const bool is_steady = arrived - steady_since_ >= kSteadyFor;
    start_ = is_new_life || is_steady ? start : std::min(start_, start);
  }

  [[nodiscard]] Duration at(Instant now) const { return now - (start_ + uptime_.value_or(0s)); }

 private:
  static constexpr Duration kJitter = 200ms;
  static constexpr Duration kSteadyFor = 500ms;

  std::optional<Duration> uptime_;
  Instant start_{};
  Instant steady_start_{};
  Instant steady_since_{};
};

}  // namespace trainline
