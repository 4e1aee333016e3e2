#include "frontend/dispatch/dispatcher.h"

#include <fmt/core.h>

#include <array>
#include <cmath>
#include <map>
#include <ranges>
#include <utility>

namespace trainline {
namespace {

constexpr int kMargin = ScheduleTimes::kMargin;
// A builder's measurements are low while its connections gather speed, and just after a TCP timeout
// or a wait for a CPU. So it is raced only once its promises have been late for this part of the
// horizon.
constexpr int kWarmUp = 16;
// A builder's other reasons for giving a train up are true of only some of its modules.
constexpr std::array kOfTheTrain{Reason::overload, Reason::no_builder, Reason::no_storage,
                                 Reason::builder_died};
// Why a fragment is gone is kept until its verdict, unless so many are waiting for theirs.
constexpr std::size_t kMostRecalled = 20'000;
// After so many builders have tried a train, the fault may not be theirs. Each further one must
// have measured its speed, and gets twice as long as the last to prove it.
constexpr int kFreeTries = 4;
// A line is only roughly in the order of need. It is left after so many that needed nothing.
constexpr unsigned kLookAhead = 16;
// Second attempts go behind first ones.
constexpr std::array<std::pair<Plight, Purpose>, 7> kOrderOfService{{
    {Plight::all_overdue, Purpose::build},
    {Plight::overdue, Purpose::build},
    {Plight::unclaimed, Purpose::build},
    {Plight::unconfirmed, Purpose::build},
    {Plight::late, Purpose::race},
    {Plight::overdue, Purpose::copy},
    {Plight::held_by_one, Purpose::copy},
}};

using Group = FragmentIndex::Group;

std::string name_of(const Host& host, unsigned builder) {
  return host.name_of(builder_node(builder));
}

// It has fewer modules than a stored one. Were the next begun before it ends, the fragment might
// always have a claimant, and never be left for the coordinator to adopt its train.
bool has_lesser_attempt(const Fragment& fragment) {
  return fragment.stored_modules != 0 &&
         std::ranges::any_of(fragment.claimants | std::views::values, [&](const Claimant& it) {
           return !it.silent && it.claim.modules() < fragment.stored_modules;
         });
}

int excess_tries(const Fragment& fragment) {
  return std::clamp(static_cast<int>(fragment.search.tried.size()) + 1 - kFreeTries, 0, kWarmUp);
}

// Why each of the fragment's builders is not enough.
std::string shortcomings(const Host& host, const Fragment& fragment, const Rivals& rivals,
                         Instant now) {
  std::string text = fragment.search.setback;
  for (const auto& [builder, claimant] : fragment.claimants) {
    text += fmt::format("{}{} ", text.empty() ? "" : ", and ", name_of(host, builder));
    if (claimant.silent) {
      text += "was silent";
    } else if (claimant.claim.stage == Claim::Stage::overdue) {
      text += "was overdue with storing it";
    } else if (!rivals.is_promising(claimant)) {
      text += "could not get this module";
    } else if (claimant.claim.has_all_it_can()) {
      text += "would soon have had the only copy";
    } else {
      text += fmt::format("needed another {:.1f} s", to_seconds(claimant.finish() - now));
    }
  }
  return text;
}

}  // namespace

Dispatcher::Dispatcher(Host& host, const Config& config, FragmentBuffer& buffer, TrainLog& log)
    : host_(host),
      times_(config),
      patience_(config.recovery.patience),
      buffer_(buffer),
      log_(log),
      reach_(buffer.reach()),
      board_(host, config),
      pace_(host, config),
      modules_(config.detector.shape.modules) {}

void Dispatcher::on_tick(bool readouts_lag, bool catalog_works) {
  reach_.watch_links();
  if (buffer_.is_empty()) reach_.note_rest();
  if (!catalog_works) catalog_failed_at_ = host_.now();
  pace_.set_period(buffer_.period());
  quickest_ = board_.quickest().value_or(0ns);
  // Slow builders may have no measurement to quote before the buffer is full.
  if (!buffer_.is_empty()) buffer_.note_train_time(std::max(quickest_, pace_.usual_intake()));
  pressed_ = readouts_lag || buffer_.pressed();
  for (const unsigned builder : buffer_.index().claimed() | std::views::keys) hearing_of(builder);
  for (const TrainKey train : buffer_.index().due_for_a_look(host_.now())) {
    look_at(train, *buffer_.find(train));
  }
  if (buffer_.is_empty()) pace_.note_rest();
  queueing_ = !std::ranges::all_of(kOrderOfService,
                                   [this](const auto& it) { return serve(it.first, it.second); });
}

// Nothing can be late until a takeover delay after a readout. A rest is kept well under that,
// because a pause that begins in one counts as part of it.
Duration Dispatcher::rest() const {
  if (buffer_.present().empty()) return buffer_.all().empty() ? 1s : times_.takeover;
  const Duration oldest = host_.now() - buffer_.present().begin()->second->since;
  return queueing_ ? 0ns : std::min(times_.takeover - oldest, times_.takeover / 3);
}

void Dispatcher::on_change(TrainKey train, const Fragment& fragment) {
  for (const unsigned builder : fragment.claimants | std::views::keys) {
    answer(builder, train, fragment);
  }
}

void Dispatcher::on_readout(TrainKey train, Fragment& fragment) {
  on_change(train, fragment);
  if (!fragment.claimants.empty() || fragment.stored) return;
  fragment.search.resume_at = {};
  if (!queueing_ && !waits_for_module_0(train, fragment.search)) tend(train, fragment);
  buffer_.note_change(train, fragment);
}

void Dispatcher::heard_from(unsigned builder) { board_.note_word(builder); }

void Dispatcher::on_quote(unsigned builder, const Quote& quote) {
  board_.note(builder, quote, pace_.usual_answer());
}

void Dispatcher::on_claim(unsigned builder, const Claim& claim, Fragment& fragment) {
  const Instant now = host_.now();
  const bool crossed_offer = fragment.search.offered_to == builder;
  if (crossed_offer) fragment.search.offered_to.reset();
  const bool is_own_offer = fragment.search.last_offered_to == builder;
  if (is_own_offer) {
    pace_.note_answer(now - fragment.search.offered_at);
    fragment.search.last_offered_to.reset();
  }

  if (claim.stage == Claim::Stage::stored) {
    on_stored(builder, claim, fragment);
    return buffer_.note_change(claim.train, fragment);
  }

  if (fragment.is_untouched()) {
    pace_.note_offer(Extent::size_of(claim.train));
    const Instant due = fragment.search.due_since.value_or(now);
    pace_.note_answer(now - std::max(due, std::exchange(others_offered_at_, now)));
    others_offered_ = claim.train;
  }
  const auto [entry, is_new] = fragment.claimants.try_emplace(builder);
  Claimant& claimant = entry->second;
  if (is_new) {
    claimant.since = now;
    claimant.assigned = claim.assignment;
    pace_.note_claim();
    if (claim.copy && !is_own_offer) pay_for_copy();
    fragment.search.tried.insert(builder);
    fragment.search.due_since.reset();
  }
  claimant.claim = claim;
  claimant.renewed = now;
  claimant.asked = false;
  claimant.superseded |= claim.modules() < fragment.stored_modules;
  if (is_new) tell_of_stored(builder, claim.train, fragment);
  weigh_promise(claim.train, claimant);
  claimant.late_since =
      is_late(fragment, claimant) ? std::optional(claimant.late_since.value_or(now)) : std::nullopt;
  if (claim.finish == 0ns && claim.whole > claim.coming) note_intake(claimant);
  if (claim.need != Claim::Need::unheard) {
    claimant.unheard_since.reset();
  } else {
    claimant.unheard_since = claimant.unheard_since.value_or(now);
  }
  review_claims(claim.train, fragment, builder);
  put_aside(claim.train, fragment);
  // A first claim needs no answer if an offer is on its way, or will be after the readout.
  const bool will_hear = is_new && (fragment.state == Fragment::State::expected ||
                                    (fragment.state == Fragment::State::present && crossed_offer));
  if (claim.need <= Claim::Need::unheard && !will_hear) answer(builder, claim.train, fragment);
}

// The verdict should follow. If it does not, the fragment is offered again.
void Dispatcher::on_stored(unsigned builder, const Claim& claim, Fragment& fragment) {
  pace_.note_stored(std::nullopt);
  fragment.claimants.erase(builder);
  fragment.stored_modules = std::max(fragment.stored_modules, claim.whole);
  for (const unsigned other : fragment.claimants | std::views::keys) {
    tell_of_stored(other, claim.train, fragment);
  }
  if (claim.need != Claim::Need::held) return;
  fragment.stored = true;
  fragment.search.setback = name_of(host_, builder) + " had stored it, but no verdict came";
  fragment.search.resume_at = host_.now() + times_.lease + host_.usual_lag();
  for (Claimant& other : fragment.claimants | std::views::values) {
    other.superseded = other.claim.modules() <= claim.whole;
  }
  review_claims(claim.train, fragment);
}

void Dispatcher::on_pull(unsigned builder, Fragment& fragment, const Pull& pull,
                         std::size_t bytes) {
  check(fragment.state == Fragment::State::present, "only a fragment that is present is sent");
  reach_.note_answer();
  const auto entry = fragment.claimants.find(builder);
  if (entry == fragment.claimants.end()) return;
  if (!std::exchange(entry->second.pulled, true)) buffer_.note_change(pull.key, fragment);
  entry->second.pulled_through = pull.offset + bytes;
  if (entry->second.claim.copy) return;
  pace_.note_sent(static_cast<double>(bytes * fragment.contents.kept()) /
                  static_cast<double>(fragment.contents.stream().size()));
}

void Dispatcher::on_decline(unsigned builder, const Decline& decline) {
  reach_.note_answer();
  board_.note_decline(builder, decline.quote);
  Fragment* fragment = buffer_.find(decline.train);
  if (fragment == nullptr || fragment->search.offered_to != builder) return;
  fragment->search.offered_to.reset();
  // An idle builder has other reasons than load, and the fragments behind this one share its fate.
  if (decline.quote.room != Quote::Room::none && decline.quote.backlog == 0) {
    while (const std::optional<TrainKey> train = buffer_.index().oldest(Group::unexplained)) {
      Fragment& waiting = *buffer_.find(*train);
      waiting.held_up_by = Reason::no_builder;
      buffer_.note_change(*train, waiting);
    }
  }
  tend(decline.train, *fragment);
  buffer_.note_change(decline.train, *fragment);
}

// Otherwise the offer would count as the builder's work for a lease, and keep others from it.
void Dispatcher::on_closed(unsigned builder, const Fragment& fragment) {
  if (fragment.search.offered_to == builder) board_.withdraw_offer(builder);
}

void Dispatcher::on_abandon(unsigned builder, const Abandon& abandon) {
  reach_.note_abandon(builder);
  if (abandon.is_shed) shed_at_ = host_.now();
  Fragment* fragment = buffer_.find(abandon.train);
  if (fragment == nullptr) return;
  fragment->claimants.erase(builder);
  if (abandon.reason != Reason::none && fragment->state == Fragment::State::present &&
      host_.now() - fragment->since >= patience_) {
    fragment->search.is_given_up = true;
  }
  review_claims(abandon.train, *fragment);
  buffer_.note_change(abandon.train, *fragment);
  if (!fragment->claimants.empty()) return;
  const bool is_gone = fragment->state == Fragment::State::gone;
  const Reason own = is_gone ? fragment->why_gone.reason : buffer_.why_shed(*fragment);
  if (abandon.reason == Reason::none) {
    // The other builder's claim may still be on its way.
    fragment->search.resume_at =
        std::max(fragment->search.resume_at, host_.now() + times_.renewal + host_.usual_lag());
  } else if (abandon.reason == Reason::overload && own == Reason::run_unknown) {
    buffer_.drop(abandon.train, own);  // The builder does not know why room is short.
  } else if (std::ranges::count(kOfTheTrain, abandon.reason) != 0) {
    buffer_.drop(abandon.train, abandon.reason);
  } else if (!is_gone) {
    buffer_.drop(abandon.train, own == Reason::overload ? Reason::no_builder : own);
  }
}

void Dispatcher::on_link(unsigned builder, bool up) {
  if (up) {
    reach_.watch_links();
    return board_.note_link(builder);
  }
  const FragmentIndex& index = buffer_.index();
  FragmentIndex::Keys affected = index.in(Group::on_offer);
  if (const auto claimed = index.claimed().find(builder); claimed != index.claimed().end()) {
    affected.insert(claimed->second.begin(), claimed->second.end());
  }
  for (const TrainKey train : affected) {
    Fragment& fragment = *buffer_.find(train);
    const bool was_offered = fragment.search.offered_to == builder;
    if (was_offered) fragment.search.offered_to.reset();
    if (fragment.claimants.erase(builder) == 0 && !was_offered) continue;
    if (reach_.can_blame_link(builder, board_.silence(builder))) fragment.lose_builder();
    fragment.search.setback = fmt::format("the link to {} broke", name_of(host_, builder));
    review_claims(train, fragment);
    buffer_.note_change(train, fragment);
  }
}

void Dispatcher::on_saved(TrainKey train, const Verdict& verdict) {
  chooser_ = verdict.reason == Reason::frontend_silent ? verdict.present().lowest() : 0;
  std::optional<Duration> time;
  Fragment* fragment = buffer_.find(train);
  earn_copies(fragment);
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

// This front-end's link is taken to be as fast as the quickest builder's.
void Dispatcher::earn_copies(const Fragment* saved) {
  const Duration lifetime = buffer_.lifetime();
  const double period = to_seconds(buffer_.period() * times_.block);
  const bool in_good_time = saved != nullptr && saved->state == Fragment::State::present &&
                            host_.now() - saved->since < lifetime / kMargin;
  allowance_.note_saved(in_good_time, to_seconds(quickest_) / modules_ / period,
                        to_seconds(lifetime) / period);
}

// While nothing is being stored, copies take no bandwidth that would get a train saved.
bool Dispatcher::can_afford_copy() const { return allowance_.has_some() || pace_.has_stalled(); }

void Dispatcher::pay_for_copy() {
  if (!pace_.has_stalled()) allowance_.note_copy();
}

void Dispatcher::answer(unsigned builder, TrainKey train, const Fragment& fragment) {
  const NodeId to = builder_node(builder);
  if (fragment.state == Fragment::State::gone) {
    tell_of_let_go(builder, train);
    const auto& [reason, lost_packets, detail] = fragment.why_gone;
    host_.send(to, Lack{train, reason, lost_packets, detail, fragment.contents.gaps()});
    return;
  }
  // A copy does not compete with the leader for a link that may be the reason for the wait.
  const auto asker = fragment.claimants.find(builder);
  const bool must_yield = asker != fragment.claimants.end() &&
                          asker->second.assigned == Assignment::standby &&
                          (pressed_ || fragment.holders() == 0);
  if (fragment.state == Fragment::State::expected || must_yield) {
    host_.send(to, Later{train});
  } else {
    send_offer(builder, train, fragment, Offer::Kind::answer);
  }
}

Rivals Dispatcher::rivals(TrainKey train, const Fragment& fragment) const {
  return {fragment,
          board_.route(train.train),
          times_,
          host_.now(),
          longest_silence() + host_.usual_lag(),
          !overflows()};
}

// If that has changed, all the trains that the builder has claimed get a look.
Dispatcher::Hearing Dispatcher::hearing_of(unsigned builder) {
  reach_.expect_claims(builder);
  const Duration silence = board_.silence(builder) - host_.lag_of(builder_node(builder));
  const bool is_silent = silence > longest_silence();
  const Hearing hearing{is_silent, silence > times_.lease,
                        is_silent && reach_.can_blame_silence(builder)};
  if (std::exchange(hearing_[builder], hearing) == hearing) return hearing;
  const auto& claimed = buffer_.index().claimed();
  if (const auto own = claimed.find(builder); own != claimed.end()) {
    for (const TrainKey train : own->second) buffer_.look_again(train);
  }
  return hearing;
}

// Notes which claimants are silent, removes claims that have lapsed, and tells each attempt its
// part if that has changed. `renewed` names a builder whose claim has just arrived.
void Dispatcher::review_claims(TrainKey train, Fragment& fragment,
                               std::optional<unsigned> renewed) {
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
  const Rivals all = rivals(train, fragment);
  for (auto& [builder, claimant] : fragment.claimants) {
    const Assignment due = all.assignment_of(builder, longest_attempt());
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

void Dispatcher::note_intake(Claimant& claimant) {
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
void Dispatcher::weigh_promise(TrainKey train, Claimant& claimant) const {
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
  if (slip > kMargin * (times_.takeover + host_.usual_lag()) && straggles && !pressed_ &&
      !overflows()) {
    claimant.doubt = slip;
  }
}

// The time that trains are scheduled within: that of three attempts, or of `buffer_s`. A buffer
// that lasts longer is a reserve, and no reason to put up with a slow builder.
Duration Dispatcher::horizon() const {
  return std::clamp(DetectorConfig::kAttemptsOfRoom * quickest_, buffer_.least_lifetime(),
                    buffer_.lifetime());
}

// How long a train may queue for its builder, which gives it up after the patience.
Duration Dispatcher::longest_keep() const {
  return std::clamp(patience_ / kMargin, horizon(), buffer_.lifetime());
}

Duration Dispatcher::longest_attempt() const { return pace_.longest_attempt(horizon()); }

// Half of the time is kept for a second attempt, should this one fail at its end.
bool Dispatcher::is_late(const Fragment& fragment, const Claimant& claimant) const {
  return claimant.finish() >
         std::min(fragment.since + horizon() / kMargin, claimant.since + longest_attempt());
}

// In an overload every port is full, and a second attempt takes the place of a train.
Duration Dispatcher::longest_silence() const {
  return pressed_ || overflows() ? times_.lease : pace_.longest_silence();
}

// Quotes reach front-ends at different moments, so they would often choose different builders for
// one train. Module 0 therefore chooses, and the others only if no claim comes of that. While it
// is silent, the lowest module that is saved takes its place.
bool Dispatcher::waits_for_module_0(TrainKey train, Search& search) const {
  if (chooses()) return false;
  const Instant now = host_.now();
  if (!search.due_since) search.due_since = now;
  // It may not have got this far.
  const bool is_queued = search.tried.empty() && others_offered_ < train;
  const Instant since = std::max(*search.due_since, is_queued ? others_offered_at_ : Instant{});
  // Its cut may come later than this front-end's own.
  const Duration uncut = train.count == 0 ? 0ns : ScheduleTimes::kLongestUncut;
  const Duration usual = uncut + times_.renewal + kMargin * pace_.usual_answer();
  // A fragment that waited for a lease might have left a short buffer, and none would be offered.
  const Duration longest = std::min(times_.lease, buffer_.lifetime() / kMargin);
  return now - since - host_.usual_lag() < (overflows() ? longest : std::min(usual, times_.lease));
}

bool Dispatcher::overflows() const {
  return host_.now() - std::max(buffer_.last_overflow(), shed_at_) < horizon();
}

// When a second builder should have the train. The builder of a straggler is probably slow, and is
// not given the room that other trains have left. If that room shows that newer trains are being
// saved in good time, storage is not to blame, and the straggler is taken over now.
Instant Dispatcher::deadline_of(const Fragment& fragment, const Rivals& all) const {
  const Instant claimed = fragment.claimants.at(all.leader().value()).since;
  const Instant safe_until = buffer_.safe_until(fragment);
  if (host_.now() - claimed <= longest_attempt()) return safe_until;
  const Instant own_end = fragment.since + buffer_.lifetime();
  return safe_until - own_end > longest_attempt() / kMargin ? host_.now() : own_end;
}

// A builder that has seen the verdict says no more of the train. If this front-end is cut off from
// the control nodes, the stale claim would hold a slot for a whole lease. An offer gets `Closed`.
void Dispatcher::ask_after(TrainKey train, Fragment& fragment) {
  for (auto& [builder, claimant] : fragment.claimants) {
    if (host_.now() <= stale_at(claimant)) continue;
    claimant.asked = true;
    answer(builder, train, fragment);
  }
}

// A builder that will not renew a claim at once makes its lease longer by that time.
Instant Dispatcher::stale_at(const Claimant& claimant) const {
  if (!claimant.pulled || claimant.asked || claimant.claim.stage != Claim::Stage::pulling) {
    return Instant::max();
  }
  return claimant.renewed + (claimant.claim.lease - times_.lease) + kMargin * times_.renewal;
}

void Dispatcher::look_at(TrainKey train, Fragment& fragment) {
  if (!fragment.claimants.empty()) review_claims(train, fragment);
  if (fragment.claimants.empty() && host_.now() - fragment.since >= patience_) {
    if (fragment.state == Fragment::State::present) {
      log_.note_incident(train, "given up, because no builder took it within patience_s");
      return buffer_.drop(train, buffer_.why_unsaved(fragment));
    }
    if (fragment.state == Fragment::State::expected || buffer_.all().size() > kMostRecalled) {
      return buffer_.forget(train);
    }
    fragment.stored = false;  // No verdict has come of that, so other attempts may go ahead.
    fragment.stored_modules = 0;
  }
  if (fragment.state == Fragment::State::present) ask_after(train, fragment);
  put_aside(train, fragment);
}

void Dispatcher::put_aside(TrainKey train, Fragment& fragment) {
  const Need need = need_of(train, fragment);
  fragment.plight = need.plight;
  if (!need.want) fragment.search.due_since.reset();
  buffer_.file(train, fragment, next_look(fragment));
}

// When time alone may next change something for the fragment.
Instant Dispatcher::next_look(const Fragment& fragment) const {
  const Instant now = host_.now();
  Instant next = Instant::max();
  const auto at = [&](Instant time) {
    if (time >= now) next = std::min(next, time);
  };
  // How long a silence may last changes with the load, from a takeover delay to a lease.
  const auto while_silent_since = [&](Instant since, Duration lag) {
    if (now <= since + times_.lease + lag) at(std::max(now, since + times_.takeover));
  };
  at(fragment.since + patience_);
  at(fragment.search.resume_at);
  if (const std::optional<unsigned> builder = fragment.search.offered_to) {
    while_silent_since(fragment.search.offered_at, host_.lag_of(builder_node(*builder)));
  }
  for (const Claimant& claimant : fragment.claimants | std::views::values) {
    at(claimant.renewed + claimant.claim.lease);
    at(stale_at(claimant));
    if (claimant.unheard_since) {
      while_silent_since(*claimant.unheard_since - kMargin * times_.renewal, host_.usual_lag());
    }
    if (fragment.claimants.size() > 1) at(claimant.since + longest_attempt());
  }
  return next;
}

// Makes the offers of this purpose that a line needs. False if a fragment must queue.
bool Dispatcher::serve(Plight plight, Purpose purpose) {
  return serve(buffer_.index().in(plight, /*deferred=*/true), purpose) &&
         serve(buffer_.index().in(plight, /*deferred=*/false), purpose);
}

bool Dispatcher::serve(const FragmentIndex::Keys& line, Purpose purpose) {
  unsigned passed = 0;
  for (auto next = line.begin(); next != line.end() && passed < kLookAhead;) {
    const TrainKey train = *next;
    Fragment& fragment = *buffer_.find(train);
    const Need need = need_of(train, fragment);
    const bool finds_none = need.want == purpose && !offer(train, fragment, purpose);
    if (need.want == purpose || need.plight != fragment.plight || fragment.search.due_since) {
      put_aside(train, fragment);
    }
    // One that has claimants may only have run out of other builders.
    if (finds_none && fragment.claimants.empty()) return false;
    if (line.contains(train)) ++passed;
    next = line.upper_bound(train);
  }
  return true;
}

void Dispatcher::tend(TrainKey train, Fragment& fragment) {
  if (need_of(train, fragment).want == Purpose::build && !offer(train, fragment, Purpose::build)) {
    queueing_ = queueing_ || fragment.claimants.empty();
  }
}

Dispatcher::Need Dispatcher::need_of(TrainKey train, Fragment& fragment) {
  if (fragment.state != Fragment::State::present) return {};
  const Instant now = host_.now();
  Search& search = fragment.search;
  if (search.offered_to) {
    const Duration lag = host_.lag_of(builder_node(*search.offered_to));
    if (now - search.offered_at <= longest_silence() + lag) return {};
    search.setback = name_of(host_, *search.offered_to) + " did not answer";
    board_.note_silence(*std::exchange(search.offered_to, std::nullopt));
  }
  if (now < search.resume_at) return {};
  // Builders that took turns would always leave a claimant, and keep the train open for ever.
  const bool is_over = search.is_given_up && now - fragment.since >= 2 * patience_;
  // Building a stored train again helps only if other trains can get their verdicts.
  const bool may_help = (!fragment.stored || now >= catalog_failed_at_ + times_.lease) &&
                        !has_lesser_attempt(fragment) && !is_over;
  const auto need = [&](Plight plight, Purpose purpose, bool is_due = true) {
    return Need{plight, is_due && may_help ? std::optional(purpose) : std::nullopt};
  };

  const Rivals all = rivals(train, fragment);
  const Claimant* soonest = nullptr;
  unsigned live = 0;
  bool overdue = false;
  for (const Claimant& claimant : fragment.claimants | std::views::values) {
    if (all.is_promising(claimant)) {
      if (soonest == nullptr || claimant.finish() < soonest->finish()) soonest = &claimant;
    } else if (claimant.silent || !claimant.holds()) {
      continue;
    }
    overdue = overdue || claimant.claim.stage == Claim::Stage::overdue;
    ++live;
  }
  if (soonest == nullptr) {
    if (!overdue)
      return need(fragment.stored ? Plight::unconfirmed : Plight::unclaimed, Purpose::build);
    // If nothing at all is being saved, the fault is not the builder's.
    const Plight plight = live < 2 ? Plight::overdue : Plight::all_overdue;
    return pace_.is_storing() ? need(plight, Purpose::build)
                              : need(plight, Purpose::copy, live < 2);
  }
  const Claimant& leader = fragment.claimants.at(all.leader().value());
  const bool is_late = soonest->late_since && soonest->finish() > now + times_.takeover;
  // If a single fragment is late, only its front-end knows whether its own link is to blame.
  const bool may_judge = !leader.holds() || !leader.claim.has_all_it_can();
  if (is_late && (overflows() || may_judge)) return need(Plight::late, Purpose::race, !overflows());
  const bool is_sole = live < 2 && fragment.holders() == 1 && !fragment.stored;
  if (!is_sole || !leader.entered) return {};
  return need(Plight::held_by_one, Purpose::copy,
              !pressed_ && can_afford_copy() &&
                  pace_.may_be_unsaved(*leader.entered, deadline_of(fragment, all)));
}

// Whether another attempt by the chosen builder is worth the bandwidth.
bool Dispatcher::is_worthwhile(const Fragment& fragment, const Rivals& all, Purpose want,
                               const QuoteBoard::Choice& choice) const {
  if (!all.leader()) return true;
  const Instant now = host_.now();
  const Duration lifetime = buffer_.lifetime();
  const bool is_alone =
      want == Purpose::race && buffer_.present().size() == 1 && fragment.claimants.size() == 1;
  const Duration usual =
      is_alone ? pace_.usual_intake_apart_from(fragment.claimants.begin()->second.since)
               : pace_.usual_intake();
  if (want == Purpose::copy) {
    // Quotes are for all frames, and a copy pulls those that the leader has.
    const Claimant& leader = fragment.claimants.at(*all.leader());
    const double share = leader.holds() && leader.pulled_through != 0
                             ? 1.0 * leader.pulled_through / fragment.contents.stream().size()
                             : 1;
    const Duration finish = from_seconds(to_seconds(choice.finish) * share);
    const Duration time = std::max(from_seconds(to_seconds(choice.soonest) * share), usual);
    // The train may yet be saved, so the copy is made as late as is safe. If the buffer cannot keep
    // a fragment for two builders in turn, copies would only crowd out new trains.
    const Duration left = deadline_of(fragment, all) - now;
    return left <= kMargin * (finish + times_.takeover) && 2 * time <= lifetime;
  }
  const Duration time = std::max(choice.soonest, usual);
  const Instant clearly_later =
      now + std::max(time * kMargin, std::max(time, choice.finish) + times_.takeover);
  const Duration warm_up =
      from_seconds(std::ldexp(to_seconds(horizon()) / kWarmUp, excess_tries(fragment)));
  return std::ranges::none_of(fragment.claimants | std::views::values, [&](const Claimant& it) {
    return all.is_promising(it) &&
           (it.finish() < clearly_later || now - it.late_since.value_or(now) < warm_up);
  });
}

bool Dispatcher::offer(TrainKey train, Fragment& fragment, Purpose want) {
  const Instant now = host_.now();
  const bool is_first = fragment.is_untouched();
  if (is_first && !pace_.may_offer(Extent::size_of(train))) return false;
  if (fragment.search.due_since && waits_for_module_0(train, fragment.search)) return true;
  const Offer::Kind kind = want == Purpose::copy ? Offer::Kind::copy : Offer::Kind::build;
  const std::optional<QuoteBoard::Choice> choice =
      board_.choose(train.train, fragment, want, longest_keep(),
                    pressed_ || overflows() || excess_tries(fragment) > 0);
  const Rivals all = rivals(train, fragment);
  if (!choice || !is_worthwhile(fragment, all, want, *choice)) {
    fragment.search.due_since.reset();
    return choice.has_value();
  }
  if (waits_for_module_0(train, fragment.search)) return true;

  if (const std::string cause = shortcomings(host_, fragment, all, now); !cause.empty()) {
    ++(want == Purpose::copy ? copies_ : takeovers_);
    log_.note_incident(
        train, fmt::format("offered {}to {}, because {}", want == Purpose::copy ? "a copy " : "",
                           name_of(host_, choice->builder), cause));
  }
  check(!fragment.search.offered_to, "a fragment has one open offer at a time");
  check(!fragment.claimants.contains(choice->builder), "a builder has one attempt at a train");
  fragment.search.setback.clear();
  fragment.search.due_since.reset();
  fragment.search.offered_to = fragment.search.last_offered_to = choice->builder;
  fragment.search.offered_at = now;
  board_.note_offer(choice->builder);
  if (is_first) pace_.note_offer(Extent::size_of(train));
  if (want == Purpose::copy) pay_for_copy();
  send_offer(choice->builder, train, fragment, kind);
  return true;
}

void Dispatcher::send_offer(unsigned builder, TrainKey train, const Fragment& fragment,
                            Offer::Kind kind) {
  check(fragment.state == Fragment::State::present, "only a fragment that is present is offered");
  reach_.note_offer(builder, kind);
  Offer offer{.train = train, .kind = kind, .keep = longest_keep(), .pressed = pressed_};
  fragment.contents.describe(offer);
  host_.send(builder_node(builder), std::move(offer));
  if (!fragment.contents.gaps().empty()) tell_of_let_go(builder, train);
  tell_of_stored(builder, train, fragment);  // Before it has any byte of the fragment.
}

// Another attempt may have the only copy of frames that this one must go without.
void Dispatcher::tell_of_let_go(unsigned builder, TrainKey train) {
  const auto is_only_in_builders = [this](TrainKey block) {
    const Fragment& fragment = *buffer_.find(block);
    return fragment.state == Fragment::State::gone && fragment.holders() > 0;
  };
  if (std::ranges::any_of(buffer_.overlapping(train), is_only_in_builders)) {
    host_.send(builder_node(builder), Outbid{train});
  }
}

// This is a fact, so unlike an assignment it needs no majority.
void Dispatcher::tell_of_stored(unsigned builder, TrainKey train, const Fragment& fragment) {
  if (fragment.stored_modules == 0) return;
  host_.send(builder_node(builder), Outbid{train, fragment.stored_modules});
}

}  // namespace trainline
