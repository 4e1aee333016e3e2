#pragma once

#include <map>
#include <optional>

#include "protocol/node.h"

namespace trainline {

// The hall's time, which is the median of its machines' clocks, as a front-end knows it. It goes by
// its own clock unless the control nodes' answers prove that wrong, which no delay can make them
// do.
class HallClock {
 public:
  explicit HallClock(Host& host) : host_(host) {}

  void hear(unsigned control, const ControlBeat& beat);
  // What the hall's time is ahead of this machine's.
  [[nodiscard]] Duration correction() const { return correction_; }
  [[nodiscard]] WallTime now() const { return host_.wall() + correction_; }

  // A source has read this machine's two clocks at once.
  void relate(WallTime wall, Instant steady);
  // Of a moment on that steady clock. A step of the wall clock does not move it, until the control
  // nodes have had time to say whether all clocks have stepped. It is doubtful meanwhile.
  [[nodiscard]] WallTime time_of(Instant steady) const {
    return WallTime{steady.time_since_epoch() + steady_to_hall_};
  }
  [[nodiscard]] bool is_doubtful() const { return bounds_.empty() || stepped_at_.has_value(); }

 private:
  // Of the correction, by one answer.
  struct Bounds {
    Duration least{};
    Duration most{};
    Instant heard;
  };

  Host& host_;
  std::map<unsigned, Bounds> bounds_;  // By control node.
  Instant heard_{};
  Duration correction_{};
  std::optional<Duration> steady_to_wall_;
  Duration steady_to_hall_{};
  std::optional<Instant> stepped_at_;
};

}  // namespace trainline
