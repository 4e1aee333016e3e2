#pragma once

#include <chrono>

namespace trainline {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;   // For timeouts.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;  // May step.

inline double to_seconds(Duration span) { return std::chrono::duration<double>(span).count(); }
inline double to_seconds(WallTime time) { return to_seconds(time.time_since_epoch()); }
inline Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace trainline
