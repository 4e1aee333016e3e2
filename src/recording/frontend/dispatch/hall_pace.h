#pragma once

#include <optional>

#include "protocol/node.h"
#include "protocol/schedule_times.h"
#include "protocol/usual_time.h"

namespace trainline {

// How quickly the hall has in fact been working, as one front-end sees it. Quotes say what builders
// expect; this says what is normal, and so what counts as late.
class HallPace {
 public:
  HallPace(Host& host, const Config& config);

  // The detector may be faster than configured.
  void set_period(Duration period) { period_ = period; }

  void note_answer(Duration after_offer) { answer_time_.note(after_offer); }
  void note_claim();
  // A builder has taken a train in. The time is from its claim, and is left out for a copy.
  void note_intake(std::optional<Duration> time);
  // A train has been stored. The time is from its intake, if that is known.
  void note_stored(std::optional<Duration> time);
  // So many of this module's trains have been sent to a first attempt.
  void note_sent(double trains);
  // A block of so many trains has been offered for the first time, by any front-end.
  void note_offer(unsigned trains);
  // No fragment is waiting for anything.
  void note_rest() { no_intake_since_ = none_stored_since_ = std::nullopt; }

  [[nodiscard]] Duration usual_answer() const { return answer_time_.get().value_or(0ns); }
  // After this a builder counts as silent. On a full port, messages wait behind the data too.
  [[nodiscard]] Duration longest_silence() const;
  // A builder cannot tell its own slowness from that of the front-ends' links. So no builder is
  // expected to take a train in faster than this.
  [[nodiscard]] Duration usual_intake() const;
  // The same for judging the attempt that began at `claimed`, when no other train is waiting. Its
  // own wait does not show what is usual. Once that spans an earlier attempt too, it does.
  [[nodiscard]] Duration usual_intake_apart_from(Instant claimed) const;
  // Whether a train that entered its builder at `entered` may still be unsaved at `deadline`:
  // trains usually take that long, or it will if it needs as long again, or none is being stored.
  [[nodiscard]] bool may_be_unsaved(Instant entered, Instant deadline) const;
  // Trains have gone in, and for unusually long none has been stored.
  [[nodiscard]] bool has_stalled() const;
  // An attempt that takes longer than this from its claim to its verdict is a *straggler*: another
  // builder could have made up for it by then. Until a train has gone in, it is `otherwise`.
  [[nodiscard]] Duration longest_attempt(Duration otherwise) const;
  // A backlog goes out at twice the beam's rate. All at once, its trains would share this
  // front-end's link with the oldest ones, whose room is needed first.
  [[nodiscard]] bool may_offer(unsigned trains) const;
  [[nodiscard]] bool is_storing() const { return host_.now() - stored_at_ < times_.takeover; }
  // This front-end is sending much faster than the beam comes in, so its link may be what builders
  // are waiting for.
  [[nodiscard]] bool is_catching_up() const { return sending_until_ > host_.now() + burst_; }

 private:
  [[nodiscard]] Duration longest_storing() const;

  Host& host_;
  ScheduleTimes times_;
  Duration period_;
  Duration burst_;  // The beam whose first offers may go out together.
  UsualTime answer_time_;
  UsualTime intake_time_;
  UsualTime storing_time_;
  std::optional<Instant> no_intake_since_;    // The first claim since a train last went in.
  std::optional<Instant> none_stored_since_;  // The first intake since a train was last stored.
  Instant stored_at_{};
  Instant offering_until_{};
  Instant sending_until_{};  // When a link somewhat faster than the beam would have sent it all.
};

}  // namespace trainline
