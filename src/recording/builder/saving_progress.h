#pragma once

#include <algorithm>
#include <deque>
#include <iterator>

#include "base/ids.h"
#include "base/time.h"

namespace trainline {

// Storage works oldest first. So a train is in a queue that moves for as long as it or an older one
// is being pulled from this builder, or older ones are being saved by any.
class SavingProgress {
 public:
  void note(TrainKey train, Instant now) {
    while (!steps_.empty() && steps_.back().train >= train) steps_.pop_back();
    while (!steps_.empty() && now - steps_.front().time > kMemory) steps_.pop_front();
    steps_.push_back({train, now});
  }

  // When the train's queue last moved.
  [[nodiscard]] Instant moved_at(TrainKey train) const {
    if (!steps_.empty() && steps_.back().train <= train) return steps_.back().time;
    const auto later = std::ranges::upper_bound(steps_, train, {}, &Step::train);
    return later == steps_.begin() ? Instant{} : std::prev(later)->time;
  }

 private:
  static constexpr Duration kMemory = 30s;
  struct Step {
    TrainKey train;
    Instant time;
  };

  std::deque<Step> steps_;  // Both trains and times rise.
};

}  // namespace trainline
