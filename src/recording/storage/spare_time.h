#pragma once

#include <algorithm>
#include <functional>
#include <utility>

#include "protocol/node.h"

namespace trainline {

// Decides when a storage node may do background work: reading and sending for `fetch`, `verify` and
// repair. Between runs it always may. While trains are coming in, that work goes in small steps,
// one at a time, and a step on the disk begins only in a gap between the trains' writes.
class SpareTime {
 public:
  using IsWriting = std::function<bool()>;

  // A step on the link may always have `least_bytes`.
  SpareTime(Host& host, std::size_t least_bytes, IsWriting is_writing)
      : host_(host), least_bytes_(least_bytes), is_writing_(std::move(is_writing)) {}

  // A train's piece has come.
  void note_beam(std::size_t bytes) {
    beam_at_ = host_.now();
    if (const Duration counted = beam_at_ - counting_since_; counted >= kCountFor) {
      beam_bytes_per_s_ = static_cast<double>(std::exchange(beam_bytes_, 0)) / to_seconds(counted);
      counting_since_ = beam_at_;
    }
    beam_bytes_ += bytes;
  }
  // Once the last open run has all its verdicts, there is no need to wait for more trains.
  void note_open_runs(bool any) {
    if (std::exchange(has_open_runs_, any) && !any) beam_at_ = host_.now() - kBeamOffAfter;
  }
  [[nodiscard]] bool beam_is_on() const { return host_.now() - beam_at_ < kBeamOffAfter; }

  // How much may be on its way out. The link is at least as fast as the trains come in by it, so
  // these bytes hold up a grant for kLongestHoldUp at most.
  [[nodiscard]] std::size_t bytes_to_send() const {
    if (!beam_is_on()) return SIZE_MAX;
    return std::max(least_bytes_,
                    static_cast<std::size_t>(beam_bytes_per_s_ * to_seconds(kLongestHoldUp)));
  }

  // A disk that has no gaps still gives background work a sixteenth of its time.
  [[nodiscard]] bool may_use_disk() const {
    if (!beam_is_on()) return true;
    return steps_ == 0 && (!is_writing_() || host_.now() >= overdue_at_);
  }

  // Give the result to `end_step`.
  Instant begin_step() {
    ++steps_;
    return host_.now();
  }
  void end_step(Instant began) {
    check(steps_ != 0, "a step that ends has begun");
    --steps_;
    const Instant now = host_.now();
    overdue_at_ = now + std::min<Duration>(kRestPerStep * (now - began), kLongestRest);
  }

 private:
  static constexpr Duration kBeamOffAfter = 2s;
  static constexpr Duration kCountFor = 1s;
  static constexpr Duration kLongestHoldUp = 5ms;
  static constexpr int kRestPerStep = 15;
  static constexpr Duration kLongestRest = 1s;

  Host& host_;
  std::size_t least_bytes_;
  IsWriting is_writing_;
  bool has_open_runs_ = false;
  Instant beam_at_{};
  Instant counting_since_{};
  std::uint64_t beam_bytes_ = 0;
  double beam_bytes_per_s_ = 0;
  unsigned steps_ = 0;
  Instant overdue_at_{};
};

}  // namespace trainline
