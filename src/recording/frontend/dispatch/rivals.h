#pragma once

#include <optional>

#include "frontend/dispatch/fragment.h"
#include "frontend/dispatch/routing.h"
#include "protocol/schedule_times.h"

namespace trainline {

// Compares the attempts that have claimed one fragment. Every front-end gets the same claims, and
// so nearly always comes to the same judgement. A wrong one costs time or bandwidth, and never a
// train: the verdict picks one attempt.
class Rivals {
 public:
  // Unless `may_race`, no bytes that have been pulled are given up for speed.
  Rivals(const Fragment& fragment, Route route, const ScheduleTimes& times, Instant now,
         Duration longest_silence, bool may_race);

  // Whether this attempt can still be counted on to save the fragment.
  [[nodiscard]] bool is_promising(const Claimant& claimant) const;
  // The best of those that can.
  [[nodiscard]] std::optional<unsigned> leader() const { return leader_; }
  // A copy stands by only while the leader has been at work for less than `longest_attempt`.
  [[nodiscard]] Assignment assignment_of(unsigned builder, Duration longest_attempt) const;
  // Whether another attempt's verdict should go before a partial one from this builder.
  [[nodiscard]] bool is_outbid(unsigned builder) const;

 private:
  [[nodiscard]] bool is_trailing_copy(const Claimant& claimant) const;
  [[nodiscard]] std::optional<unsigned> find_leader(bool may_race) const;
  [[nodiscard]] bool is_overtaken(unsigned builder) const;

  const Fragment& fragment_;
  Route route_;
  const ScheduleTimes& times_;
  Instant now_;
  Duration longest_silence_;
  std::optional<unsigned> leader_;
};

}  // namespace trainline
