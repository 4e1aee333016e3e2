#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/gain_mode.h"
#include "base/ids.h"
#include "base/pulses.h"
#include "base/time.h"

namespace trainline {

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

// The beam's rhythm: how train IDs map to time. Trains follow the last anchor before them, one a
// period. With no anchor, train t is triggered t periods after the Unix epoch. For a detector that
// gives its own IDs it is only an estimate (catalog/trigger_time.h).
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
  // The same rhythm, counted from this train if there is one.
  [[nodiscard]] Beat from(const std::optional<Anchor>& anchor) const {
    return anchor ? Beat{period, {*anchor}, step} : *this;
  }
  [[nodiscard]] Duration pace_of(const Anchor& anchor) const {
    return anchor.pace > 0ns ? anchor.pace : period;
  }
  auto operator<=>(const Beat&) const = default;
};

}  // namespace trainline
