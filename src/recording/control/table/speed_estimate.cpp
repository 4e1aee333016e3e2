#include "control/table/speed_estimate.h"

#include <algorithm>
#include <cmath>

namespace trainline {
namespace {

constexpr Duration kSmoothedOver = 1s;
constexpr Duration kLearntIn = 300ms;
constexpr Duration kFadesIn = 30s;
constexpr double kUnseenPart = 0.15;

}  // namespace

void SpeedEstimate::follow(const StoragePace& pace, bool has_queue, Duration passed) {
  const auto approach = [passed](double& value, double goal, Duration time) {
    value = std::lerp(goal, value, std::exp(-to_seconds(passed) / to_seconds(time)));
  };
  const bool is_measured = pace.bytes_per_s < StoragePace::kUnmeasured / 2;
  const bool is_exact = has_queue && is_measured;
  approach(doubt_, is_exact ? 0 : 1, is_exact ? kLearntIn : kFadesIn);
  if (!is_measured) return;
  const double speed = std::max<double>(pace.bytes_per_s, 1e3);
  const double taken = std::min<double>(pace.taken_bytes_per_s, speed);
  approach(s_per_byte_, 1 / speed, is_exact ? 1ms : kSmoothedOver);
  approach(peak_, taken, is_exact ? 1ms : kFadesIn);
  peak_ = std::max(peak_, taken);
}

double SpeedEstimate::shown() const {
  return std::max(peak_, 1 / std::max(s_per_byte_, 1.0 / StoragePace::kUnmeasured));
}

double SpeedEstimate::cautious(double usual) const {
  return std::lerp(shown(), std::max(shown(), usual), doubt_);
}

double SpeedEstimate::hopeful(double usual) const {
  return cautious(usual) * (1 + kUnseenPart * doubt_);
}

}  // namespace trainline
