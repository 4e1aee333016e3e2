#pragma once

#include <map>
#include <optional>

#include "config/config.h"
#include "protocol/node.h"
#include "protocol/schedule_times.h"

namespace trainline {

// Whether a front-end can reach any builder, by what has become of its own offers. Idle builders
// say nothing, so a silence counts only if it follows a question.
class Reach {
 public:
  Reach(Host& host, const Config& config);

  void note_offer(unsigned builder, Offer::Kind kind);
  void note_claims(unsigned builder, const Claims& claims);
  // Call regularly for each builder that has a claim, which it has promised to renew.
  void expect_claims(unsigned builder);
  void note_abandon(unsigned builder);
  // A builder has shown that it hears this front-end.
  void note_answer();
  // There is nothing left to offer.
  void note_rest();
  // The front-end has not been listening, so the questions so far no longer count.
  void note_absence();
  // Call regularly.
  void watch_links();

  // Whether it has been cut off while a fragment waited that was read out at `since`.
  [[nodiscard]] bool has_held_up(Instant since) const;
  // Whether a fragment that came at `since` found the buffer filled by a cut. `oldest` is when the
  // first of those in it came.
  [[nodiscard]] bool has_left_backlog(Instant oldest, Instant since) const;
  // It was cut off before an absence, and has had no answer since. Or an answer is overdue, and
  // the buffer may overflow before more is known: it is short, or `was_full` beforehand, or was
  // filled in an absence. Or
  // all builders have been silent for so long that their claims begin to lapse.
  [[nodiscard]] bool may_be_cut_off(bool was_full = false) const;
  // Whether a builder's silence is its own: other builders are heard, and none ignores offers.
  [[nodiscard]] bool can_blame_silence(unsigned builder) const;
  // Likewise for a broken link. One that breaks after a long silence has only timed out.
  [[nodiscard]] bool can_blame_link(unsigned builder, Duration silence) const;

 private:
  // Of one builder, since any builder last answered.
  struct Question {
    std::optional<Instant> offered;  // First.
    Instant ignored_since = Instant::max();
  };

  void await(unsigned builder);
  [[nodiscard]] bool is_short() const { return stay_ < times_.lease; }
  [[nodiscard]] bool is_in_doubt(std::optional<unsigned> apart_from = {}) const;
  [[nodiscard]] bool hears_any() const;
  [[nodiscard]] bool ignores(unsigned builder) const;
  [[nodiscard]] bool is_ignored_since(Instant time) const;
  [[nodiscard]] bool is_cut_off() const;

  Host& host_;
  const Config& config_;
  ScheduleTimes times_;
  Duration stay_;  // Of a fragment in the buffer, at the least.
  std::map<unsigned, Question> questions_;
  Instant unlinked_since_ = Instant::max();  // From all builders.
  bool was_cut_off_ = false;
  bool was_absent_ = false;  // Since any builder last answered.
  Instant cut_off_until_{};
  Instant heard_{};
  Instant hearing_since_{};  // Without a gap.
};

}  // namespace trainline
