#include "frontend/id_follower.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr std::size_t kTrainsToAnchor = 3;  // Fewer may just have been held up on their way.
constexpr Duration kLongestHoldUp = 500ms;
constexpr std::size_t kMostResumptions = 16;
constexpr std::size_t kPacesToBelieve = 3;

}  // namespace

IdFollower::Belief IdFollower::hear(const Train& train, Instant now) {
  const std::optional<Train> doubted = std::exchange(doubted_, std::nullopt);
  const std::uint64_t triggers = train.lost_before.value_or(0) + 1;
  triggers_ += triggers;
  Belief belief;
  if (doubted && !is_due(train)) {
    const bool is_jump = !can_follow(*newest_, *doubted);
    const std::uint64_t trains = trains_between(*doubted, train);
    // A source that does not count its trains may have lost some on both sides of the doubted one.
    belief.in_doubted = trains == triggers || can_follow(*doubted, train) ||
                        (trains != 0 && !is_jump && !train.lost_before);
    if (belief.in_doubted) {
      if (is_jump) {
        jumped_from_ = newest_->arrival.train;
        anchor_ = {doubted->arrival.train, doubted->arrival.time, anchor_.value_or(Anchor{}).pace};
        resumptions_.clear();
        shifted_at_ = now;
      }
      believe(*doubted, now);
      triggers_ = triggers;
    }
  }
  belief.in_this = is_due(train);
  if (belief.in_this) {
    believe(train, now);
  } else {
    doubted_ = train;
  }
  return belief;
}

bool IdFollower::believe_doubted(Instant heard) {
  if (!doubted_ || !can_follow(*newest_, *doubted_)) return false;
  believe(*std::exchange(doubted_, std::nullopt), heard);
  return true;
}

void IdFollower::advance(Instant now) {
  if (anchor_ && !off_beat_.empty() && now - heard_at_ > kLongestHoldUp &&
      lateness(off_beat_.back(), *anchor_) > kLongestHoldUp) {
    anchor_off_beat();
  }
}

std::optional<Timing> IdFollower::timing(Instant now) const {
  if (!anchor_ || !newest_) return std::nullopt;
  return Timing{*anchor_, jumped_from_, newest_->arrival.train, now - heard_at_, {},
                {},       resumptions_};
}

bool IdFollower::has_shifted(TrainId train, const Beat& beat, Instant since) const {
  return anchor_ && shifted_at_ > since && train >= anchor_->train &&
         abs(lateness({train, beat.trigger_of(train)}, *anchor_)) > anchor_tolerance(period_);
}

bool IdFollower::follows_pause(const Anchor& arrival, const Beat& beat, Duration within) const {
  const auto next = std::ranges::upper_bound(resumptions_, arrival.train, {}, &Anchor::train);
  if (next == resumptions_.begin() || beat.anchors.empty()) return false;
  const Anchor& resumed = *std::prev(next);
  return resumed.train > beat.anchors.back().train && abs(lateness(arrival, resumed)) <= within;
}

// By their IDs. 0 if those do not rise by whole steps.
std::uint64_t IdFollower::trains_between(const Train& earlier, const Train& later) const {
  if (later.arrival.train <= earlier.arrival.train) return 0;
  const std::uint64_t ids = later.arrival.train - earlier.arrival.train;
  return ids % step_ == 0 ? ids / step_ : 0;
}

std::optional<std::uint64_t> IdFollower::periods_by_stamps(const Train& earlier,
                                                           const Train& later) const {
  if (!earlier.stamp || later.stamp <= earlier.stamp) return std::nullopt;
  return (*later.stamp - *earlier.stamp + period_ / 2) / period_;
}

// A wrong ID takes the place of the right one, so it counts as a trigger too.
bool IdFollower::is_due(const Train& train) const {
  if (!newest_) return true;
  const std::uint64_t trains = trains_between(*newest_, train);
  return trains == triggers_ || (trains == 1 && train.lost_before.value_or(0) == 0);
}

bool IdFollower::can_follow(const Train& earlier, const Train& later) const {
  const std::uint64_t by_arrival = std::max<std::int64_t>(
      (later.arrival.time - earlier.arrival.time + period_ / 2) / period_, 1);
  const std::uint64_t trains = trains_between(earlier, later);
  return trains != 0 &&
         trains <= std::max(by_arrival, periods_by_stamps(earlier, later).value_or(0));
}

void IdFollower::believe(const Train& train, Instant now) {
  follow_stamps(train, now);
  newest_ = train;
  triggers_ = 0;
  heard_at_ = now;
  keep_time(train.arrival);
}

// A train that is late by the module's own clock too was not held up, so one is enough.
void IdFollower::follow_stamps(const Train& train, Instant now) {
  if (!anchor_ || !newest_ || !newest_->stamp || !train.stamp) return;
  if (!periods_by_stamps(*newest_, train)) {
    // A new acquisition has a beat of its own.
    if (train.stamp < newest_->stamp &&
        abs(lateness(train.arrival, *anchor_)) > anchor_tolerance(period_)) {
      move_anchor({train.arrival.train, train.arrival.time, anchor_->pace});
      shifted_at_ = now;
    }
    return;
  }
  const WallTime by_stamps = newest_->arrival.time + (*train.stamp - *newest_->stamp);
  const Duration pause = lateness({train.arrival.train, by_stamps}, newest_->arrival);
  const Duration late = lateness(train.arrival, *anchor_);
  if (std::min(pause, late) <= anchor_tolerance(period_)) return;
  move_anchor(
      {train.arrival.train, train.arrival.time - std::max(late - pause, 0ns), anchor_->pace});
  shifted_at_ = now;
}

void IdFollower::keep_time(const Anchor& train) {
  if (anchor_ && abs(lateness(train, *anchor_)) <= anchor_tolerance(period_)) {
    return off_beat_.clear();
  }
  const Duration jitter = std::max(period_ / 2, anchor_tolerance(period_));
  if (!off_beat_.empty() && abs(lateness(train, off_beat_.back())) > jitter) off_beat_.clear();
  off_beat_.push_back(train);
  if (off_beat_.size() >= kTrainsToAnchor) anchor_off_beat();
}

// Data can be late but never early, so the earliest of them tells the time best.
void IdFollower::anchor_off_beat() {
  const auto earliest_at = [this](Duration pace) {
    Anchor anchor{off_beat_.front().train, off_beat_.front().time, pace};
    for (const Anchor& other : off_beat_) anchor.time += std::min(0ns, lateness(other, anchor));
    return anchor;
  };
  Anchor anchor = earliest_at(anchor_.value_or(Anchor{}).pace);
  if (anchor_ && anchor.train > anchor_->train) {
    // Hold-ups move the anchor to and fro. Another rate moves it the same way each time.
    const auto trains = std::max<std::int64_t>((anchor.train - anchor_->train) / step_, 1);
    paces_.push_back((anchor.time - anchor_->time) / trains);
    if (paces_.size() > kPacesToBelieve) paces_.erase(paces_.begin());
    const auto [low, high] = std::ranges::minmax(paces_);
    const Duration pace = (low + high) / 2;
    const Duration change = abs(pace - Beat{period_}.pace_of(*anchor_));
    const bool is_steady = paces_.size() == kPacesToBelieve && high - low < change / 2 &&
                           abs(pace - period_) <= period_ / 9;
    if (is_steady) anchor = earliest_at(pace);
  }
  move_anchor(anchor);
}

void IdFollower::move_anchor(const Anchor& anchor) {
  const Duration pause = anchor_ ? lateness(anchor, *anchor_) : 0ns;
  if (pause > kLongestJump) {
    resumptions_.clear();
  } else if (pause > kNotablePause) {
    resumptions_.push_back(anchor);
    if (resumptions_.size() > kMostResumptions) resumptions_.erase(resumptions_.begin());
  }
  anchor_ = anchor;
  jumped_from_ = {};
  off_beat_.clear();
}

Duration IdFollower::lateness(const Anchor& train, const Anchor& since) const {
  return train.time - Beat{period_, {since}, step_}.trigger_of(train.train);
}

}  // namespace trainline
