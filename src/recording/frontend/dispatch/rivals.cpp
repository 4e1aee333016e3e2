#include "frontend/dispatch/rivals.h"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <ranges>

namespace trainline {

Rivals::Rivals(const Fragment& fragment, Route route, const ScheduleTimes& times, Instant now,
               Duration longest_silence, bool may_race)
    : fragment_(fragment),
      route_(route),
      times_(times),
      now_(now),
      longest_silence_(longest_silence),
      leader_(find_leader(may_race)) {}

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

// A new copy still hopes for the modules that a first attempt has long been waiting for. So it is
// judged by what it has.
bool Rivals::is_trailing_copy(const Claimant& claimant) const {
  return claimant.claim.copy &&
         std::ranges::any_of(fragment_.claimants | std::views::values, [&](const Claimant& other) {
           return !other.claim.copy && other.claim.whole >= claimant.claim.whole &&
                  is_promising(other);
         });
}

// The ranking. Each step keeps those that are best by one measure, or not clearly worse than the
// best. Comparing in pairs with such margins could put A before B before C before A.
std::optional<unsigned> Rivals::find_leader(bool may_race) const {
  boost::container::small_vector<unsigned, 4> field;
  for (const auto& [builder, claimant] : fragment_.claimants) {
    if (is_promising(claimant) && !is_trailing_copy(claimant)) field.push_back(builder);
  }
  if (field.empty()) return std::nullopt;
  const auto keep_least = [&](auto measure, auto margin_from) {
    const auto of = [&](unsigned builder) { return measure(fragment_.claimants.at(builder)); };
    const auto least = of(std::ranges::min(field, {}, of));
    const auto most = least + margin_from(least);
    const auto worse = std::ranges::remove_if(field, [&](unsigned it) { return of(it) > most; });
    field.erase(worse.begin(), worse.end());
  };
  const auto exactly = [](int /*least*/) { return 0; };

  keep_least([](const Claimant& it) { return -static_cast<int>(it.claim.modules()); }, exactly);
  if (may_race) {
    keep_least([&](const Claimant& it) { return std::max(it.finish() - now_, 0ns); },
               [&](Duration least) { return std::max(least, times_.takeover); });
  }
  keep_least([](const Claimant& it) { return -it.claim.whole; }, exactly);
  // The earlier one has pulled more, though no fragment may be whole yet.
  keep_least([](const Claimant& it) { return it.since; }, [&](Instant) { return times_.renewal; });
  return std::ranges::min(field, [&](unsigned a, unsigned b) { return route_.comes_before(a, b); });
}

// Only by a leader that has got at least as far. Until then the two race, so that a promise which
// rests on no measurement displaces nothing that is worth keeping.
bool Rivals::is_overtaken(unsigned builder) const {
  if (!leader_ || builder == *leader_) return false;
  const Claimant& claimant = fragment_.claimants.at(builder);
  const Claim& best = fragment_.claimants.at(*leader_).claim;
  return best.whole >= claimant.claim.whole &&
         (best.modules() >= claimant.claim.modules() || is_trailing_copy(claimant));
}

Assignment Rivals::assignment_of(unsigned builder, Duration longest_attempt) const {
  using enum Assignment;
  const Claimant& it = fragment_.claimants.at(builder);
  const Claimant& leader = fragment_.claimants.at(leader_.value_or(builder));
  const bool copy = it.claim.copy;
  const bool overtaken = is_overtaken(builder);
  const bool another_holds = fragment_.holders() > (it.holds() ? 1U : 0U);
  const bool leader_is_late = leader.claim.stage == Claim::Stage::storing &&
                              !leader.claim.awaits_disks && now_ - leader.since > longest_attempt;
  const bool has_only_copy = it.claim.need == Claim::Need::held &&
                             fragment_.state != Fragment::State::present && !leader.holds();

  // The first row that holds gives the attempt's next part.
  const std::array<std::pair<bool, Assignment>, 7> transitions{{
      {it.superseded, surplus},
      {!overtaken && copy && another_holds, second},
      {!overtaken, lead},
      {!copy && it.claim.stage != Claim::Stage::pulling, lead},  // It may be nearly stored.
      {copy && leader_is_late, second},
      {copy || it.entered || has_only_copy, standby},
      {true, surplus},
  }};
  return std::ranges::find(transitions, true, &std::pair<bool, Assignment>::first)->second;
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
