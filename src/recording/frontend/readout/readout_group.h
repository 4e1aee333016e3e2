#pragma once

#include <algorithm>
#include <cstdint>

#include "config/config.h"

namespace trainline {

// At high train rates, waking a thread costs more than handling a train. A front-end then handles
// a group of consecutive trains at once, when the last of them has come. At the usual rates each
// group is one train.
class ReadoutGroup {
 public:
  explicit ReadoutGroup(const DetectorConfig& detector)
      : trains_(std::max<std::uint64_t>(
            1, std::min(kLongest, detector.buffer / kShareOfBuffer) / detector.beat.period)),
        time_(detector.beat.period * static_cast<Duration::rep>(trains_)),
        step_(detector.beat.step) {}

  [[nodiscard]] std::uint64_t trains() const { return trains_; }
  [[nodiscard]] Duration time() const { return time_; }
  [[nodiscard]] bool ends_with(TrainId train) const { return end_up_to(train) == train; }
  // The newest train that ends a group, and is no later than `train`.
  [[nodiscard]] TrainId end_up_to(TrainId train) const {
    return train - (raw(train) / step_ + 1) % trains_ * step_;
  }

 private:
  static constexpr Duration kLongest = 16ms;
  static constexpr int kShareOfBuffer = 32;

  std::uint64_t trains_;
  Duration time_;
  std::uint64_t step_;
};

}  // namespace trainline
