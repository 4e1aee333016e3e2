#include "frontend/readout/hold_ups.h"

#include <algorithm>

namespace trainline {
namespace {

constexpr Duration kLongestWait = 250ms;

}  // namespace

void HoldUps::add(ReadTrain train, bool is_break, Instant now) {
  if (const std::optional<Duration> stamp = train.sighting.header.stamp) {
    has_clock_ = stamp != std::exchange(last_stamp_, stamp);
  }
  const TrainId before = late_.empty() ? passed_.value_or(train.train) : late_.back().train;
  const bool is_counted =
      !has_clock_ && !is_break &&
      train.train - before == (train.sighting.lost_before.value_or(0) + 1) * detector_.beat.step;
  if (!is_counted || (late_.empty() && lateness(train) <= slack())) {
    release();
    return pass_on(std::move(train), is_break, is_counted, now);
  }
  since_.push_back(now);
  late_.push_back(std::move(train));
  if (!has_caught_up()) return;
  // Triggers that have sped up pass the old beat, and do not settle on it.
  const Duration left = lateness(late_.back());
  if (left >= -slack()) {
    const Duration least_gain = detector_.beat.period / 4;  // Of a train that catches up.
    if (abs(left - lateness(late_[late_.size() - 2])) > least_gain) return;
    if (lateness(late_.front()) - left > least_gain * (std::ssize(late_) - 1)) put_on_beat();
  }
  release();
}

void HoldUps::advance(Instant now) {
  if (!late_.empty() && now - since_.front() > std::min(kLongestWait, detector_.buffer / 8)) {
    const bool was_rush =
        late_.size() > 1 && late_[1].sighting.arrived - late_[0].sighting.arrived <
                                detector_.beat.period / kMostSpeedUp;
    if (was_rush && has_caught_up()) put_on_beat();
    release();
  }
  lags_.advance(now, late_.empty() ? std::nullopt : std::optional(late_[0].sighting.arrived));
}

Duration HoldUps::slack() const { return std::max(detector_.beat.period / 2, kArrivalJitter); }

// The last train of a rush was itself held up, by less than a period.
bool HoldUps::has_caught_up() const {
  return lateness(late_.back()) <
         std::min(std::max(detector_.beat.period, slack()), lateness(late_.front()) - slack());
}

// What is left of the delay may have been a pause, and a longer one if triggers outran the beat.
void HoldUps::put_on_beat() {
  const Duration left = std::max(lateness(late_.back()), 0ns);
  const Duration pace = std::min(pace_.of_trains(), detector_.beat.period);
  for (ReadTrain& it : late_) {
    const auto after =
        static_cast<Duration::rep>((late_.back().train - it.train) / detector_.beat.step);
    const Instant by_pace = late_.back().sighting.arrived - pace * after;
    it.sighting.held_up =
        std::max(std::min(lateness(it) - left, it.sighting.arrived - by_pace), 0ns);
  }
}

Duration HoldUps::lateness(const ReadTrain& train) const {
  const std::uint64_t trains = (train.train - passed_.value_or(train.train)) / detector_.beat.step;
  return train.sighting.arrived - passed_time_ -
         detector_.beat.period * static_cast<Duration::rep>(trains);
}

void HoldUps::release() {
  for (std::size_t at = 0; at < late_.size(); ++at) {
    pass_on(std::move(late_[at]), false, true, since_[at]);
  }
  late_.clear();
  since_.clear();
}

void HoldUps::pass_on(ReadTrain train, bool is_break, bool is_counted, Instant since) {
  passed_ = train.train;
  passed_time_ = train.sighting.arrived - train.sighting.held_up;
  pace_.hear(train.sighting);
  lags_.add(std::move(train), is_break, is_counted, since);
}

}  // namespace trainline
