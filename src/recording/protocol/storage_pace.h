#pragma once

// The measurements by which the coordinator tells a slow storage node from the others.

#include <cstdint>
#include <map>

#include "catalog/places.h"

namespace trainline {

// How long one builder's pieces have waited for a storage node, since its last report: from the
// moment that each was whole until it was fsynced, or until now.
struct Waits {
  float seconds = 0;  // In all.
  std::uint32_t pieces = 0;
};
using WaitsByNode = std::map<std::uint8_t, Waits>;

// What a storage node has lately seen of itself.
struct StoragePace {
  static constexpr float kUnmeasured = 1e15;  // The speed of a node that has hardly had any work.

  float bytes_per_s = 0;        // Of its link or its disk while that had work, whichever is less.
  float taken_bytes_per_s = 0;  // What it took in, over all of the time.
  Limp bottleneck = Limp::link;
};

// A spare piece that tests a storage node passes for parity of an attempt that never wins.
inline constexpr AttemptId kTrialAttempt{0};

}  // namespace trainline
