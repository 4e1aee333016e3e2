#include "frontend/dispatch/outlook.h"

#include <algorithm>

namespace trainline {
namespace {

constexpr int kMargin = ScheduleTimes::kMargin;

}  // namespace

void Outlook::on_tick(bool readouts_lag) {
  quickest_ = board_.quickest().value_or(0ns);
  // Slow builders may have no measurement to quote before the buffer is full.
  if (!buffer_.is_empty()) buffer_.note_train_time(std::max(quickest_, pace_.usual_intake()));
  pressed_ = readouts_lag || buffer_.pressed();
}

bool Outlook::overflows() const {
  return host_.now() - std::max(buffer_.last_overflow(), shed_at_) < horizon();
}

// In an overload the oldest blocks are about to be shed, each front-end's at another moment. One
// that is offered then is claimed only to be given up, which takes a builder's time from the
// others.
bool Outlook::skips_the_oldest() const { return times_.block > 1 && overflows(); }

// The time that trains are scheduled within: that of three attempts, or of `buffer_s`. A buffer
// that lasts longer is a reserve, and no reason to put up with a slow builder.
Duration Outlook::horizon() const {
  return std::clamp(DetectorConfig::kAttemptsOfRoom * quickest_, buffer_.least_lifetime(),
                    buffer_.lifetime());
}

// How long a train may queue for its builder, which gives it up after the patience.
Duration Outlook::longest_keep() const {
  return std::clamp(patience_ / kMargin, horizon(), buffer_.lifetime());
}

Duration Outlook::longest_attempt() const { return pace_.longest_attempt(horizon()); }

// In an overload every port is full, and a second attempt takes the place of a train.
Duration Outlook::longest_silence() const {
  return pressed_ || overflows() ? times_.lease : pace_.longest_silence();
}

// Half of the time is kept for a second attempt, should this one fail at its end.
bool Outlook::is_late(const Fragment& fragment, const Claimant& claimant) const {
  return claimant.finish() >
         std::min(fragment.since + horizon() / kMargin, claimant.since + longest_attempt());
}

// When a second builder should have the train. The builder of a straggler is probably slow, and is
// not given the room that other trains have left. If that room shows that newer trains are being
// saved in good time, storage is not to blame, and the straggler is taken over now.
Instant Outlook::deadline_of(const Fragment& fragment, const Rivals& all) const {
  const Instant claimed = fragment.claimants.at(all.leader().value()).since;
  const Instant safe_until = buffer_.safe_until(fragment);
  if (host_.now() - claimed <= longest_attempt()) return safe_until;
  const Instant own_end = fragment.since + buffer_.lifetime();
  return safe_until - own_end > longest_attempt() / kMargin ? host_.now() : own_end;
}

Rivals Outlook::rivals(TrainKey train, const Fragment& fragment) const {
  return {fragment,
          board_.route(train.train),
          times_,
          host_.now(),
          longest_silence() + host_.usual_lag(),
          !overflows()};
}

}  // namespace trainline
