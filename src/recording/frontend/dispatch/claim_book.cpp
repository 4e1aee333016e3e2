#include "frontend/dispatch/claim_book.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace trainline {
namespace {

constexpr int kMargin = ScheduleTimes::kMargin;

}  // namespace

void ClaimBook::on_tick() {
  for (const unsigned builder : buffer_.index().claimed() | std::views::keys) hearing_of(builder);
}

void ClaimBook::enter(unsigned builder, const Claim& claim, Fragment& fragment) {
  const Instant now = host_.now();
  const auto [entry, is_new] = fragment.claimants.try_emplace(builder);
  Claimant& claimant = entry->second;
  if (is_new) {
    claimant.since = now;
    claimant.assigned = claim.assignment;
    pace_.note_claim();
    fragment.search.tried.insert(builder);
    fragment.search.due_since.reset();
  }
  claimant.claim = claim;
  claimant.renewed = now;
  claimant.asked = false;
  claimant.superseded |= claim.modules() < fragment.stored_modules;
  if (is_new) answers_.tell_of_stored(builder, claim.train, fragment);
  weigh_promise(claim.train, claimant);
  claimant.late_since = outlook_.is_late(fragment, claimant)
                            ? std::optional(claimant.late_since.value_or(now))
                            : std::nullopt;
  if (claim.finish == 0ns && claim.whole > claim.coming) note_intake(claimant);
  if (claim.need != Claim::Need::unheard) {
    claimant.unheard_since.reset();
  } else {
    claimant.unheard_since = claimant.unheard_since.value_or(now);
  }
  review(claim.train, fragment, builder);
}

// The verdict should follow. If it does not, the fragment is offered again.
void ClaimBook::on_stored(unsigned builder, const Claim& claim, Fragment& fragment) {
  pace_.note_stored(std::nullopt);
  fragment.claimants.erase(builder);
  fragment.stored_modules = std::max(fragment.stored_modules, claim.whole);
  for (const unsigned other : fragment.claimants | std::views::keys) {
    answers_.tell_of_stored(other, claim.train, fragment);
  }
  if (claim.need != Claim::Need::held) return;
  fragment.stored = true;
  fragment.search.setback =
      host_.name_of(builder_node(builder)) + " had stored it, but no verdict came";
  fragment.search.resume_at = host_.now() + times_.lease + host_.usual_lag();
  for (Claimant& other : fragment.claimants | std::views::values) {
    other.superseded = other.claim.modules() <= claim.whole;
  }
  review(claim.train, fragment);
}

void ClaimBook::on_saved(Fragment* fragment) {
  std::optional<Duration> time;
  if (fragment != nullptr) {
    const auto first = std::ranges::find_if(fragment->claimants,
                                            [](const auto& it) { return !it.second.claim.copy; });
    if (first != fragment->claimants.end()) {
      note_intake(first->second);
      time = host_.now() - first->second.entered.value();
    }
  }
  pace_.note_stored(time);
}

// If that has changed, all the trains that the builder has claimed get a look.
ClaimBook::Hearing ClaimBook::hearing_of(unsigned builder) {
  buffer_.reach().expect_claims(builder);
  const Duration silence = board_.silence(builder) - host_.lag_of(builder_node(builder));
  const bool is_silent = silence > outlook_.longest_silence();
  const Hearing hearing{is_silent, silence > times_.lease,
                        is_silent && buffer_.reach().can_blame_silence(builder)};
  if (std::exchange(hearing_[builder], hearing) == hearing) return hearing;
  const auto& claimed = buffer_.index().claimed();
  if (const auto own = claimed.find(builder); own != claimed.end()) {
    for (const TrainKey train : own->second) buffer_.look_again(train);
  }
  return hearing;
}

void ClaimBook::review(TrainKey train, Fragment& fragment, std::optional<unsigned> renewed) {
  const Instant now = host_.now();
  bool has_lost_one = false;
  for (auto next = fragment.claimants.begin(); next != fragment.claimants.end();) {
    auto& [builder, claimant] = *next;
    const Hearing hearing = hearing_of(builder);
    const bool had_last_copy = fragment.state == Fragment::State::gone && claimant.holds();
    if (had_last_copy && hearing.lapsed && hearing.is_to_blame) fragment.lose_builder();
    if (now - claimant.renewed > claimant.claim.lease) {
      next = fragment.claimants.erase(next);
      continue;
    }
    if (hearing.silent && !claimant.silent) board_.note_silence(builder);
    claimant.silent = hearing.silent;
    claimant.lapsed = hearing.lapsed;
    has_lost_one = has_lost_one || hearing.is_to_blame;
    ++next;
  }
  // One that has saved the train falls silent too, but then no other builder claims it.
  if (has_lost_one && fragment.claimants.size() > 1) fragment.lose_builder();
  const Rivals all = outlook_.rivals(train, fragment);
  for (auto& [builder, claimant] : fragment.claimants) {
    const Assignment due = all.assignment_of(builder, outlook_.longest_attempt());
    if (due == claimant.assigned && (builder != renewed || due == claimant.claim.assignment)) {
      continue;
    }
    claimant.assigned = due;
    host_.send(builder_node(builder), Assign{train, due});
  }
  for (auto& [builder, claimant] : fragment.claimants) {
    const bool knows = std::exchange(claimant.outbid, all.is_outbid(builder));
    if (claimant.outbid && (!knows || builder == renewed)) {
      host_.send(builder_node(builder), Outbid{train});
    }
  }
}

void ClaimBook::note_intake(Claimant& claimant) {
  if (claimant.entered) return;
  claimant.entered = host_.now();
  Instant& newest = newest_entered_[claimant.claim.modules()];
  newest = std::max(newest, claimant.since);
  const Duration time = host_.now() - claimant.since;
  pace_.note_intake(claimant.claim.copy ? std::nullopt : std::optional(time));
}

// A builder's estimate lags when it turns slow, and leaves out a single connection that has
// stalled. So an attempt is judged by its progress. If its promise has slipped far, and it holds up
// no later train, it is expected to slip as far again. With an overload or a slow front-end all
// promises slip, but the trains keep their order.
void ClaimBook::weigh_promise(TrainKey train, Claimant& claimant) const {
  claimant.doubt = 0ns;
  if (claimant.claim.finish == 0ns || buffer_.present().empty()) return;
  if (!claimant.first_promise) claimant.first_promise = claimant.finish();
  const Duration slip = claimant.finish() - *claimant.first_promise;
  const bool is_last = buffer_.present().begin()->first == train && buffer_.present().size() == 1;
  const bool is_overtaken =
      std::any_of(newest_entered_.lower_bound(claimant.claim.modules()), newest_entered_.end(),
                  [&](const auto& it) { return it.second > claimant.since + times_.renewal; });
  const bool straggles =
      (is_last || is_overtaken) &&
      host_.now() - claimant.since > kMargin * pace_.usual_intake_apart_from(claimant.since);
  if (slip > kMargin * (times_.takeover + host_.usual_lag()) && straggles && !outlook_.pressed() &&
      !outlook_.overflows()) {
    claimant.doubt = slip;
  }
}

// A builder that has seen the verdict says no more of the train. If this front-end is cut off from
// the control nodes, the stale claim would hold a slot for a whole lease. An offer gets `Closed`.
void ClaimBook::ask_after(TrainKey train, Fragment& fragment) {
  for (auto& [builder, claimant] : fragment.claimants) {
    if (host_.now() <= stale_at(claimant)) continue;
    claimant.asked = true;
    answers_.remind(builder, train, fragment);
  }
}

// A builder that will not renew a claim at once makes its lease longer by that time.
Instant ClaimBook::stale_at(const Claimant& claimant) const {
  if (!claimant.pulled || claimant.asked || claimant.claim.stage != Claim::Stage::pulling) {
    return Instant::max();
  }
  return claimant.renewed + (claimant.claim.lease - times_.lease) + kMargin * times_.renewal;
}

}  // namespace trainline
