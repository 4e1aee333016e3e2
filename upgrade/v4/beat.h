#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"
#include "v4/gain_mode.h"
#include "v4/ids.h"
#include "v4/pulses.h"

namespace trainline::v4 {

// A train, and when it was triggered.
struct Anchor {
  TrainId train{};
  WallTime time{};
  Duration
      pace{};  // From each later train to the next, if that has been found not to be the period.
  auto operator<=>(const Anchor&) const = default;
};

// IDs that leap further than this, or stay away for longer, end a run.
inline constexpr Duration kLongestJump = 1min;

// A pause from this length on is remembered until the catalog has it.
inline constexpr Duration kNotablePause = 250ms;

// How far trains may stray from the times that an anchor predicts, before they need a new one.
inline Duration anchor_tolerance(Duration period) { return std::max<Duration>(period / 10, 10ms); }

// The beam's rhythm: how train IDs map to time. Trains follow the last anchor before them, one a
// period. With no anchor, train t is triggered t periods after the Unix epoch. A facility's timing
// system gets a new anchor whenever it has drifted, paused or jumped.
struct Beat {
  Duration period = 100ms;
  std::vector<Anchor> anchors;  // Both their trains and their times rise.
  std::uint32_t step = 1;       // From one train's ID to the next.

  // The newest train that has been triggered at `time`.
  [[nodiscard]] TrainId train_at(WallTime time) const;
  // IDs that were jumped over get the time of the jump, and one between trains that of the next.
  [[nodiscard]] WallTime trigger_of(TrainId train) const;
  // The lowest ID from `id` on that is in step with the last anchor.
  [[nodiscard]] TrainId train_from(TrainId id) const;
  // Drops the anchors that the new one contradicts.
  void add(const Anchor& anchor);
  // The same from `train` on, without the anchors that only earlier trains need.
  [[nodiscard]] Beat from(TrainId train) const;
  [[nodiscard]] Duration pace_of(const Anchor& anchor) const {
    return anchor.pace > 0ns ? anchor.pace : period;
  }
  auto operator<=>(const Beat&) const = default;
};

// What a front-end has seen of the train IDs that its module gives.
struct Timing {
  Anchor anchor;          // Its trains have kept time since this one.
  TrainId jumped_from{};  // If the anchor follows a jump, the last train before that.
  TrainId newest{};
  Duration silence{};  // Since the newest came.
  // Of its newest whole train: the last frame's mode, and its frames.
  GainMode mode;
  FramePattern pattern;
  std::vector<Anchor> resumptions;  // The anchors after its last few pauses, oldest first.
};

}  // namespace trainline::v4
