#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace trainline {

// Says whether a grant fits the queue of this node's switch port. Bytes on the wire take no room in
// that queue, so a link with a long round trip may have more than `room` in flight. The gauge
// learns how much more, erring low, and paces those grants so that they do not arrive at once.
class PortGauge {
 public:
  PortGauge(std::uint64_t room, std::uint64_t most_on_wire)
      : least_room_(static_cast<double>(room)), most_on_wire_(static_cast<double>(most_on_wire)) {}

  // Where a queue does little harm, what the port passes in this time also counts as room.
  void set_leeway(Duration leeway) { leeway_ = leeway; }

  // Call before each round of grants, with the bytes that may yet reach the port.
  void update(Instant now, std::uint64_t in_flight) {
    room_ = std::max(least_room_, std::min(rate_ * to_seconds(leeway_), most_on_wire_));
    in_flight_ = static_cast<double>(in_flight);
    const double drained = kGain * rate_ * to_seconds(now - updated_);
    queued_ = std::clamp(queued_ - drained, 0.0, in_flight_);
    updated_ = now;
    if (sampled_ < kWindowsPerSample * (room_ + on_wire(0)) || now == sample_began_) return;
    rate_ = std::max(rate_ * kDecay, sampled_ / to_seconds(now - sample_began_));
    sample_began_ = now;
    trip_before_ = std::exchange(trip_in_sample_, 1s);
    sampled_ = -in_flight_;  // Those bytes may be in a socket's buffer already.
  }

  [[nodiscard]] bool fits(std::uint32_t grant) const {
    return queued_ + grant <= room_ && in_flight_ + grant <= room_ + on_wire(grant);
  }

  // On such a port, a grant costs more in waking threads than its bytes do.
  [[nodiscard]] bool is_fast() const { return std::min(trip_in_sample_, trip_before_) < kFastTrip; }

  void granted(std::uint32_t size) {
    queued_ += size;
    in_flight_ += size;
  }

  void arrived(std::size_t size) { sampled_ += static_cast<double>(size); }

  // The time from a grant to its bytes, if the sender owed no others.
  void timed(Duration trip) {
    least_trip_ = std::min(least_trip_, trip);
    trip_in_sample_ = std::min(trip_in_sample_, trip);
  }

 private:
  static constexpr Duration kFastTrip = 1ms;
  static constexpr double kWindowsPerSample = 16;
  static constexpr double kGain = 1.25;    // Without it, no higher rate would ever be seen.
  static constexpr double kDecay = 0.875;  // So that a sample across idle time costs little.

  // A round trip includes the time that the grant's own bytes spend in the queue.
  [[nodiscard]] double on_wire(std::uint32_t grant) const {
    return std::clamp(rate_ * to_seconds(least_trip_) - grant, 0.0, most_on_wire_);
  }

  double least_room_;
  double most_on_wire_;
  Duration leeway_{};
  double room_ = least_room_;
  double rate_ = 0;  // In bytes a second, which the port has been seen to pass.
  Duration least_trip_ = 1s;
  Duration trip_in_sample_ = 1s;  // The least in this sample, and in the one before.
  Duration trip_before_ = 1s;
  double in_flight_ = 0;
  double queued_ = 0;  // If all grants took equally long to arrive. Never more than `in_flight_`.
  Instant updated_{};
  double sampled_ = 0;
  Instant sample_began_{};
};

}  // namespace trainline
