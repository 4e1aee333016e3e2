#pragma once

#include "base/ids.h"
#include "base/time.h"

namespace trainline {

// The beam's rhythm: train t is triggered t periods after the Unix epoch.
struct Beat {
  Duration period = 100ms;

  // The newest train that has been triggered at `time`.
  [[nodiscard]] TrainId train_at(WallTime time) const {
    return TrainId{static_cast<std::uint64_t>(time.time_since_epoch() / period)};
  }
  [[nodiscard]] WallTime trigger_of(TrainId train) const {
    return WallTime{Duration{raw(train) * static_cast<std::uint64_t>(period.count())}};
  }
  auto operator<=>(const Beat&) const = default;
};

}  // namespace trainline
