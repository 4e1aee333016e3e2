#include "frontend/hold_ups.h"

#include <algorithm>

#include "frontend/train_history.h"

namespace trainline {
namespace {

constexpr Duration kUsualJitter = 5ms;
constexpr Duration kLongestWait = 250ms;

// With only a counter, a late train may follow a missed trigger, and just the next one can tell.
Duration patience_of(const DetectorConfig& detector, std::size_t late_trains) {
  const Duration usual = std::min(kLongestWait, detector.buffer / 8);
  const Duration for_next = std::min(detector.beat.period * 5 / 4, detector.buffer / 3);
  return detector.trust_frame_counter && late_trains == 1 ? std::max(usual, for_next) : usual;
}

}  // namespace

void HoldUps::add(PackedTrain train, bool is_break, Instant now) {
  if (const std::optional<Duration> stamp = train.sighting.header.stamp) {
    has_clock_ = stamp != std::exchange(last_stamp_, stamp);
  }
  const TrainId before = late_.empty() ? passed_.value_or(train.train) : late_.back().train;
  const bool is_counted =
      train.train - before == (train.sighting.lost_before.value_or(0) + 1) * detector_.beat.step;
  if (has_clock_ || is_break || !is_counted || (late_.empty() && lateness(train) <= slack())) {
    release();
    return pass_on(std::move(train), is_break);
  }
  if (late_.empty()) late_since_ = now;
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
  if (late_.empty() || now - late_since_ <= patience_of(detector_, late_.size())) return;
  // One that has just fallen further behind has a wait of its own.
  if (detector_.trust_frame_counter && late_.size() > 1 &&
      lateness(late_.back()) - lateness(late_[late_.size() - 2]) > slack()) {
    PackedTrain newest = std::move(late_.back());
    late_.pop_back();
    release();
    return add(std::move(newest), false, now);
  }
  const bool was_rush = late_.size() > 1 && late_[1].sighting.arrived - late_[0].sighting.arrived <
                                                detector_.beat.period / kMostSpeedUp;
  if (was_rush && has_caught_up()) put_on_beat();
  release();
}

Duration HoldUps::slack() const { return std::max(detector_.beat.period / 2, kUsualJitter); }

// The last train of a rush was itself held up, by less than a period.
bool HoldUps::has_caught_up() const {
  return lateness(late_.back()) <
         std::min(std::max(detector_.beat.period, slack()), lateness(late_.front()) - slack());
}

// What is left of the delay may have been a pause.
void HoldUps::put_on_beat() {
  const Duration left = std::max(lateness(late_.back()), 0ns);
  for (PackedTrain& it : late_) it.sighting.held_up = std::max(lateness(it) - left, 0ns);
}

Duration HoldUps::lateness(const PackedTrain& train) const {
  const std::uint64_t trains = (train.train - passed_.value_or(train.train)) / detector_.beat.step;
  return train.sighting.arrived - passed_time_ -
         detector_.beat.period * static_cast<Duration::rep>(trains);
}

void HoldUps::release() {
  for (std::size_t at = 1; detector_.trust_frame_counter && at < late_.size(); ++at) {
    if (lateness(late_[at - 1]) - lateness(late_[at]) <= detector_.beat.period / 8) continue;
    late_[at - 1].sighting.is_catching_up = late_[at].sighting.is_catching_up = true;
  }
  for (PackedTrain& train : std::exchange(late_, {})) pass_on(std::move(train), false);
}

void HoldUps::pass_on(PackedTrain train, bool is_break) {
  passed_ = train.train;
  passed_time_ = train.sighting.arrived - train.sighting.held_up;
  sink_(std::move(train), is_break);
}

}  // namespace trainline
