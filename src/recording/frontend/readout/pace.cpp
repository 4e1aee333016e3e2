#include "frontend/readout/pace.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

Duration median_of(std::array<Duration, 3> times) {
  std::ranges::sort(times);
  return times[1];
}

}  // namespace

Pace::Pace(const DetectorConfig& detector) : detector_(detector) {
  latest_.intervals.fill(detector.beat.period);
  before_ = latest_;
}

void Pace::hear(const Sighting& sighting) {
  const std::optional<Instant> before = std::exchange(arrived_, sighting.arrived);
  if (!before) return;
  const auto trains = static_cast<Duration::rep>(sighting.lost_before.value_or(0) % INT32_MAX + 1);
  const Duration interval = (sighting.arrived - *before) / trains;
  const bool is_rushed = interval < detector_.beat.period / kMostSpeedUp;
  if (is_rushed) latest_ = before_;
  if (std::exchange(was_rushed_, is_rushed) || is_rushed) return;
  before_ = latest_;
  latest_ = {{before_.intervals[1], before_.intervals[2], interval},
             {before_.spreads[1], before_.spreads[2], sighting.spread}};
}

Duration Pace::of_trains() const { return median_of(latest_.intervals); }

Duration Pace::of_triggers() const {
  return of_trains() / detector_.triggers_in_train(median_of(latest_.spreads));
}

Duration Pace::made_up_within(const Sighting& sighting) const {
  if (of_triggers() == of_trains()) return 0ns;
  const Duration period = detector_.beat.period;
  const Duration usual =
      std::min(median_of(latest_.spreads), period - period / detector_.shape.frames);
  return std::max(usual - sighting.spread, 0ns);
}

Duration Pace::lost_within(const Sighting& sighting) const {
  if (of_triggers() == of_trains()) return 0ns;
  const Duration period = detector_.beat.period;
  return std::max(sighting.spread - (period - period / detector_.shape.frames), 0ns);
}

}  // namespace trainline
