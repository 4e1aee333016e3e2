#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "config/detector_config.h"

namespace trainline {

// Where a sender with no timestamps rests between its frames. Frames that are counted off as a
// train and have a rest among them were either held up on their way, or are of two triggers. What
// follows tells which: a sender that was held up catches up, and bursts keep to the beat.
class Rests {
 public:
  explicit Rests(const DetectorConfig& detector);

  // For each packet.
  void add(std::int64_t frame, Instant arrived);
  void forget();
  [[nodiscard]] std::int64_t newest_frame() const { return newest_; }

  // The frame after the burst that has `first`, which came at `began`. That is `counted`, or an
  // earlier one. Nothing while it is not known.
  [[nodiscard]] std::optional<std::int64_t> end_of(std::int64_t first, Instant began,
                                                   std::int64_t counted, Instant now) const;

 private:
  struct Rest {
    std::int64_t frame = 0;  // The first after it.
    Instant ended;
  };

  [[nodiscard]] bool is_a_period(Duration time) const;
  [[nodiscard]] std::size_t bursts_on_beat_from(std::size_t rest) const;
  [[nodiscard]] std::size_t short_bursts_on_beat_before(std::size_t rest) const;
  [[nodiscard]] std::size_t whole_bursts_before(std::size_t rest) const;

  const std::int64_t length_;
  const Duration period_;
  const Duration shortest_;  // Frames that fill the period evenly follow each other sooner.
  const Duration patience_;
  std::int64_t newest_ = 0;
  Instant heard_{};
  std::deque<Rest> rests_;  // The last few, oldest first.
};

}  // namespace trainline
