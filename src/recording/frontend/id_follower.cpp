#include "frontend/id_follower.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr std::size_t kTrainsToAnchor = 3;  // Fewer may just have been held up on their way.
constexpr Duration kLongestHoldUp = 500ms;
// Timestamps tell a shorter pause from a hold-up, but each costs an entry in the catalog's log.
constexpr Duration kNotableStampedPause = 40ms;
constexpr std::size_t kMostResumptions = 128;
constexpr std::size_t kPacesToBelieve = 3;
constexpr std::size_t kMostOffBeat = 2048;
constexpr int kMostSpeedUp = 16;

bool is_too_fast(Duration pace, Duration period) {
  return pace > 0ns && pace < period - period / 9;
}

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
    anchor_off_beat(agreeing_);
  }
}

std::optional<Timing> IdFollower::timing(Instant now) const {
  if (!anchor_ || !newest_) return std::nullopt;
  return Timing{*anchor_, jumped_from_, newest_->arrival.train, now - heard_at_, {},
                {},       resumptions_};
}

bool IdFollower::has_shifted(TrainId train, const Beat& beat, Instant since) const {
  if (!anchor_) return false;
  const std::optional<Anchor> own = train >= anchor_->train ? anchor_ : resumption_before(train);
  return own && shifted_at_ > since + abs(anchor_->time - own->time) &&
         abs(lateness({train, beat.trigger_of(train)}, *own)) > anchor_tolerance(period_);
}

bool IdFollower::follows_pause(const Anchor& arrival, const Beat& beat, Duration within) const {
  const std::optional<Anchor> resumed = resumption_before(arrival.train);
  return resumed && !beat.anchors.empty() && resumed->train >= beat.anchors.back().train &&
         abs(lateness(arrival, *resumed)) <= within;
}

std::optional<Anchor> IdFollower::resumption_before(TrainId train) const {
  const auto next = std::ranges::upper_bound(resumptions_, train, {}, &Anchor::train);
  return next == resumptions_.begin() ? std::nullopt : std::optional(*std::prev(next));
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
  has_stopped_ |= newest_ && now - heard_at_ > kLongestJump;
  follow_stamps(train, now);
  newest_ = train;
  triggers_ = 0;
  heard_at_ = now;
  keep_time(train.arrival, train.stamp.has_value());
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
  const Duration interval = *train.stamp - *newest_->stamp;
  follow_fast_triggers(train, interval, now);
  const Anchor before{newest_->arrival.train, newest_->arrival.time,
                      is_too_fast(anchor_->pace, period_) ? anchor_->pace : period_};
  const Duration pause = lateness({train.arrival.train, before.time + interval}, before);
  const Duration late = lateness(train.arrival, *anchor_);
  if (std::min(pause, late) <= anchor_tolerance(period_)) return;
  move_anchor(
      {train.arrival.train, train.arrival.time - std::max(late - pause, 0ns), anchor_->pace},
      kNotableStampedPause);
  shifted_at_ = now;
}

// Only timestamps tell these from trains that catch up. Jitter cannot gain a whole period.
void IdFollower::follow_fast_triggers(const Train& train, Duration interval, Instant now) {
  if (!anchor_ || !newest_ || trains_between(*newest_, train) != 1) return;
  const bool is_fast = is_too_fast(interval, period_);
  fast_triggers_ = is_fast ? fast_triggers_ + 1 : 0;
  fast_time_ = is_fast ? fast_time_ + interval : 0ns;
  const WallTime expected = newest_->arrival.time - lateness(newest_->arrival, *anchor_);
  Anchor anchor{train.arrival.train, std::min(train.arrival.time, expected + interval)};
  if (is_fast) {
    if (fast_triggers_ < 2 || period_ * fast_triggers_ - fast_time_ < period_ ||
        abs(lateness(anchor, *anchor_)) <= anchor_tolerance(period_)) {
      return;
    }
    anchor.pace = std::max(interval, period_ / kMostSpeedUp);
  } else if (!is_too_fast(anchor_->pace, period_)) {
    return;
  }
  move_anchor(anchor);
  shifted_at_ = now;
}

void IdFollower::keep_time(const Anchor& train, bool has_stamp) {
  if (anchor_ && abs(lateness(train, *anchor_)) <= anchor_tolerance(period_)) {
    return off_beat_.clear();
  }
  const Duration jitter = std::max(period_ / 2, anchor_tolerance(period_));
  // No hold-up makes a train early, so those need not keep time with each other.
  const auto is_early = [&](const Anchor& it) { return anchor_ && lateness(it, *anchor_) < 0ns; };
  const bool agrees = !off_beat_.empty() && (abs(lateness(train, off_beat_.back())) <= jitter ||
                                             (is_early(train) && is_early(off_beat_.back())));
  if (has_stamp && !agrees) off_beat_.clear();  // A pause would have shown in the timestamps.
  agreeing_ = agrees ? agreeing_ + 1 : 1;
  off_beat_.push_back(train);
  if (off_beat_.size() > kMostOffBeat) off_beat_.pop_front();
  const std::size_t trains = agreeing_ >= kTrainsToAnchor ? agreeing_ : trains_that_stay_late();
  if (trains >= kTrainsToAnchor) anchor_off_beat(trains);
}

// The latest trains, if they are later than a hold-up makes them, and do not catch up.
std::size_t IdFollower::trains_that_stay_late() const {
  if (!anchor_) return 0;
  std::size_t trains = 0;
  Duration lately = Duration::max();
  Duration earlier = Duration::max();
  for (auto it = off_beat_.rbegin(); it != off_beat_.rend(); ++it, ++trains) {
    const Duration late = lateness(*it, *anchor_);
    if (late <= kLongestHoldUp) break;
    Duration& least = off_beat_.back().time - it->time > kLongestHoldUp ? earlier : lately;
    least = std::min(least, late);
  }
  return earlier - period_ / 2 <= lately ? trains : 0;
}

// Data can be late but never early, so the earliest of them tells the time best.
void IdFollower::anchor_off_beat(std::size_t trains) {
  auto first = off_beat_.end() - static_cast<std::ptrdiff_t>(trains);
  const auto earliest_at = [&](Duration pace) {
    Anchor anchor{first->train, first->time, pace};
    for (auto it = first; it != off_beat_.end(); ++it) {
      anchor.time += std::min(0ns, lateness(*it, anchor));
    }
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
    // The first trains after a pause may have been held up as well.
    while (first != off_beat_.begin() && lateness(anchor, *anchor_) > 0ns) {
      --first;
      const Duration late = lateness(*first, anchor);
      if (late < -anchor_tolerance(period_)) break;
      anchor = {first->train, first->time - late, anchor.pace};
    }
  }
  move_anchor(anchor);
}

void IdFollower::move_anchor(const Anchor& anchor, Duration notable_pause) {
  const Duration pause = anchor_ ? lateness(anchor, *anchor_) : 0ns;
  unnoted_ = std::max(unnoted_ + pause, 0ns);
  // With no such silence, it is the clock that has stepped.
  if (std::exchange(has_stopped_, false) && pause > kLongestJump) {
    resumptions_.clear();
    unnoted_ = {};
  } else if (unnoted_ > notable_pause || (anchor_ && anchor.pace != anchor_->pace)) {
    resumptions_.push_back(anchor);
    unnoted_ = {};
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
