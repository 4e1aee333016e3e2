#include "frontend/dispatch/hall_pace.h"

#include <algorithm>

namespace trainline {
namespace {

// Up to this many times the usual, neither a storing time nor a sending rate is a sign of trouble.
constexpr double kUnusual = 1.4;

}  // namespace

// A backlog's first offers are made only once in a tick, so with a shorter burst than a renewal,
// small blocks would never catch up.
HallPace::HallPace(Host& host, const Config& config)
    : host_(host),
      times_(config),
      period_(config.detector.beat.period),
      burst_(period_ * times_.block) {
  if (times_.block > 1 || 2 * period_ <= times_.renewal) burst_ = std::max(burst_, times_.renewal);
}

void HallPace::note_claim() {
  if (!no_intake_since_) no_intake_since_ = host_.now();
}

void HallPace::note_intake(std::optional<Duration> time) {
  no_intake_since_.reset();
  if (!none_stored_since_) none_stored_since_ = host_.now();
  if (time) intake_time_.note(*time);
}

void HallPace::note_stored(std::optional<Duration> time) {
  stored_at_ = host_.now();
  none_stored_since_.reset();
  if (time) storing_time_.note(*time);
}

void HallPace::note_sent(double trains) {
  const Instant now = host_.now();
  const Duration time = from_seconds(to_seconds(period_) * trains / kUnusual);
  sending_until_ = std::min(std::max(sending_until_, now) + time, now + burst_ + times_.takeover);
}

void HallPace::note_offer(unsigned trains) {
  offering_until_ =
      std::max(offering_until_, host_.now()) + period_ * trains / ScheduleTimes::kMargin;
  offering_until_ = std::min(offering_until_, host_.now() + burst_);
}

// If a train is in before the next is due, the link has room to spare.
bool HallPace::may_offer(unsigned trains) const {
  return intake_time_.get() <= burst_ ||
         offering_until_ <= host_.now() + burst_ - period_ * trains / ScheduleTimes::kMargin;
}

Duration HallPace::longest_silence() const {
  const Duration delay = ScheduleTimes::kMargin * answer_time_.get().value_or(0ns);
  return std::min(times_.takeover + delay, times_.lease);
}

Duration HallPace::usual_intake() const {
  const Duration at_least = no_intake_since_ ? host_.now() - *no_intake_since_ : 0ns;
  // The slower trains had queued behind others in their builders.
  return std::max(intake_time_.quick(), at_least);
}

Duration HallPace::usual_intake_apart_from(Instant claimed) const {
  return no_intake_since_ == claimed ? intake_time_.quick() : usual_intake();
}

Duration HallPace::longest_attempt(Duration otherwise) const {
  if (!intake_time_.get()) return otherwise;
  const Duration usual = *intake_time_.get() + storing_time_.get().value_or(times_.takeover);
  return std::max(ScheduleTimes::kMargin * usual, times_.lease);
}

Duration HallPace::longest_storing() const {
  const Duration usual = storing_time_.get().value_or(times_.takeover);
  return std::max(from_seconds(to_seconds(usual) * kUnusual), times_.takeover) + host_.usual_lag();
}

bool HallPace::may_be_unsaved(Instant entered, Instant deadline) const {
  const Instant now = host_.now();
  return std::max(entered + longest_storing(), now + (now - entered)) > deadline || has_stalled();
}

bool HallPace::has_stalled() const {
  const Instant now = host_.now();
  return none_stored_since_.value_or(now) + longest_storing() < now;
}

}  // namespace trainline
