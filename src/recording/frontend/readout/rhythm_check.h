#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/beat.h"

namespace trainline {

// Notices when a module's trains come at another rate, or with other steps between their IDs, than
// the configuration says. Single trains that are late, lost or wrong do not count.
class RhythmCheck {
 public:
  explicit RhythmCheck(const Beat& beat) : period_(beat.period), step_(beat.step) {}

  // `follows_loss`: trains were lost just before it.
  void hear(const Anchor& train, bool follows_loss);
  // Empty if all is well. It completes "The detector ...".
  [[nodiscard]] std::string complaint(WallTime now) const;

 private:
  struct Sample {
    WallTime time;
    std::uint64_t trains = 0;  // Since the sample before.
  };

  [[nodiscard]] std::optional<double> steady_rate() const;

  Duration period_;
  std::uint64_t step_;
  Anchor newest_;
  Duration interval_{};  // Before the newest.
  std::uint64_t seen_step_ = 0;
  unsigned times_seen_ = 0;   // That step, in a row.
  std::uint64_t trains_ = 0;  // Since the last sample.
  std::deque<Sample> samples_;
  std::optional<double> wrong_rate_;
};

}  // namespace trainline
