#include "frontend/rivals.h"

#include <algorithm>

namespace trainline {

Rivals::Rivals(const Fragment& fragment, Route route, const ScheduleTimes& times, Instant now,
               Duration longest_silence, bool may_race)
    : fragment_(fragment),
      route_(route),
      times_(times),
      now_(now),
      longest_silence_(longest_silence),
      may_race_(may_race) {
  for (const auto& [builder, claimant] : fragment.claimants) {
    if (is_promising(claimant) && (!leader_ || beats(builder, *leader_))) leader_ = builder;
  }
}

// A front-end that wakes from a pause finds old claims that call it unheard. So those count only
// once its answer has had time to arrive.
bool Rivals::is_promising(const Claimant& claimant) const {
  const bool is_deaf =
      claimant.unheard_since &&
      now_ - *claimant.unheard_since > longest_silence_ - ScheduleTimes::kMargin * times_.renewal;
  const bool goes_without =
      claimant.claim.need == Claim::Need::lacking && fragment_.state == Fragment::State::present;
  return !claimant.silent && !claimant.superseded && !is_deaf && !goes_without &&
         claimant.claim.stage != Claim::Stage::overdue;
}

// An attempt is beaten only by one that has got at least as far. Until then the two race, so that a
// promise which rests on no measurement displaces nothing that is worth keeping.
bool Rivals::beats(unsigned one, unsigned other) const {
  const Claimant& first = fragment_.claimants.at(one);
  const Claimant& second = fragment_.claimants.at(other);
  const Claim& a = first.claim;
  const Claim& b = second.claim;
  if (a.whole < b.whole) return false;
  if (b.copy && a.whole > b.whole) return true;
  // A new copy still hopes for the modules that the first attempt has long been waiting for.
  const bool is_even = a.copy != b.copy && a.whole == b.whole;
  if (!is_even && a.modules() != b.modules()) return a.modules() > b.modules();
  if (!is_promising(second)) return true;
  const auto is_clearly_sooner = [&](const Claimant& quick, const Claimant& slow) {
    const Duration left = std::max(quick.finish() - now_, 0ns);
    return may_race_ &&
           slow.finish() - now_ > std::max(left * ScheduleTimes::kMargin, left + times_.takeover);
  };
  if (is_clearly_sooner(first, second)) return true;
  if (is_clearly_sooner(second, first)) return false;
  if (a.whole != b.whole) return true;
  if (a.copy != b.copy) return b.copy;
  // The earlier one has pulled more, though no fragment may be whole yet.
  if (abs(first.since - second.since) > times_.renewal) return first.since < second.since;
  return route_.comes_before(one, other);
}

Assignment Rivals::assignment_of(unsigned builder, Duration longest_storing) const {
  const Claimant& claimant = fragment_.claimants.at(builder);
  if (claimant.superseded) return Assignment::surplus;
  if (!leader_ || builder == *leader_ || !beats(*leader_, builder)) {
    const bool another_holds = fragment_.holders() > (claimant.holds() ? 1U : 0U);
    return claimant.claim.copy && another_holds ? Assignment::second : Assignment::lead;
  }
  // Its pieces may be nearly stored.
  if (claimant.claim.stage != Claim::Stage::pulling && !claimant.claim.copy)
    return Assignment::lead;
  const Claimant& leader = fragment_.claimants.at(*leader_);
  if (claimant.claim.copy && leader.claim.stage == Claim::Stage::storing && leader.entered &&
      now_ - *leader.entered > longest_storing) {
    return Assignment::second;
  }
  const bool has_only_copy = claimant.claim.need == Claim::Need::held &&
                             fragment_.state != Fragment::State::present && !leader.holds();
  const bool is_a_spare = claimant.claim.copy || claimant.entered;
  return has_only_copy || is_a_spare ? Assignment::standby : Assignment::surplus;
}

// A front-end that returns late may start a second attempt, which then lacks a healthy module
// instead of that one. So between equals that each have a fragment which the other cannot get, the
// earlier candidate wins.
bool Rivals::is_outbid(unsigned builder) const {
  const Claim& claim = fragment_.claimants.at(builder).claim;
  return std::ranges::any_of(fragment_.claimants, [&](const auto& entry) {
    const auto& [rival, other] = entry;
    if (other.lapsed) return false;
    if (other.claim.modules() != claim.modules()) return other.claim.modules() > claim.modules();
    return fragment_.state == Fragment::State::gone && other.holds() &&
           claim.need != Claim::Need::held && is_promising(other) &&
           route_.comes_before(rival, builder);
  });
}

}  // namespace trainline
