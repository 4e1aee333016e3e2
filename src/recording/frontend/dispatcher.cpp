#include "frontend/dispatcher.h"

#include <fmt/core.h>

#include <array>
#include <cmath>
#include <map>
#include <ranges>

namespace trainline {
namespace {

constexpr int kMargin = ScheduleTimes::kMargin;
// A builder's measurements are low while its connections gather speed, and just after a TCP timeout
// or a wait for a CPU. So it is raced only once its promises have been late for this part of the
// buffer's time.
constexpr int kWarmUp = 16;
// A builder's other reasons for giving a train up are true of only some of its modules.
constexpr std::array kOfTheTrain{Reason::overload, Reason::no_builder, Reason::no_storage,
                                 Reason::builder_died};
// Why a fragment is gone is kept until its verdict, unless so many are waiting for theirs.
constexpr std::size_t kMostRecalled = 20'000;
// After so many builders have tried a train, the fault may not be theirs. Each further one must
// have measured its speed, and gets twice as long as the last to prove it.
constexpr int kFreeTries = 4;

std::string name_of(unsigned builder) { return node_name(builder_node(builder)); }

bool is_untouched(const Fragment& fragment) {
  return fragment.claimants.empty() && fragment.search.offered_at == Instant{};
}

int excess_tries(const Fragment& fragment) {
  return std::clamp(static_cast<int>(fragment.search.tried.size()) + 1 - kFreeTries, 0, kWarmUp);
}

// Why each of the fragment's builders is not enough.
std::string shortcomings(const Fragment& fragment, const Rivals& rivals, Instant now) {
  std::string text = fragment.search.setback;
  for (const auto& [builder, claimant] : fragment.claimants) {
    text += fmt::format("{}{} ", text.empty() ? "" : ", and ", name_of(builder));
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
      pace_(host, config, board_.bunch_time()) {}

void Dispatcher::on_tick(bool readouts_lag, bool catalog_works) {
  const Instant now = host_.now();
  buffer_.present().empty() ? reach_.note_answer() : reach_.watch_links();
  if (now - swept_ >= times_.takeover) sweep();
  for (const auto& [train, fragment] : buffer_.present()) {
    review_claims(train, *fragment);
    ask_after(train, *fragment);
    // Building a stored train again helps only if other trains can get their verdicts.
    if (fragment->stored && !catalog_works) fragment->search.resume_at = now + times_.lease;
  }
  if (buffer_.present().empty()) pace_.note_rest();
  pressed_ = readouts_lag || buffer_.pressed();
  tend_all();
}

// Nothing can be late until a takeover delay after a readout. A rest is kept well under that,
// because a pause that begins in one counts as part of it.
Duration Dispatcher::rest() const {
  if (buffer_.present().empty()) return buffer_.all().empty() ? 1s : times_.takeover;
  const Duration oldest = host_.now() - buffer_.present().begin()->second->since;
  return queueing_ ? 0ns : std::min(times_.takeover - oldest, times_.takeover / 3);
}

void Dispatcher::on_readout(TrainKey train, Fragment& fragment) {
  for (const unsigned builder : fragment.claimants | std::views::keys) {
    answer(builder, train, fragment);
  }
  bunch_.push_back(train);
  if (const Duration wait = board_.until_bunch_ends(train.train); wait > 0ns) {
    // In case the bunch's last train never comes.
    fragment.search.resume_at = host_.now() + wait + times_.renewal;
    return;
  }
  for (const TrainKey member : std::exchange(bunch_, {})) {
    Fragment* waiting = buffer_.find(member);
    if (waiting == nullptr || !waiting->claimants.empty() || waiting->stored) continue;
    waiting->search.resume_at = {};
    if (!queueing_ && !waits_for_module_0(member, waiting->search)) tend(member, *waiting);
  }
}

void Dispatcher::heard_from(unsigned builder) { board_.note_word(builder); }

void Dispatcher::on_quote(unsigned builder, const Quote& quote) {
  board_.note(builder, quote, pace_.usual_answer());
}

void Dispatcher::on_claim(unsigned builder, const Claim& claim, Fragment& fragment) {
  const Instant now = host_.now();
  const bool crossed_offer = fragment.search.offered_to == builder;
  if (crossed_offer) fragment.search.offered_to.reset();
  if (fragment.search.last_offered_to == builder) {
    pace_.note_answer(now - fragment.search.offered_at);
    fragment.search.last_offered_to.reset();
  }

  if (claim.stage == Claim::Stage::stored) return on_stored(builder, claim, fragment);

  if (is_untouched(fragment)) {
    pace_.note_offer();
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
    fragment.search.tried.insert(builder);
    fragment.search.due_since.reset();
  }
  claimant.claim = claim;
  claimant.renewed = now;
  claimant.asked = false;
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
  if (fragment.claimants.size() > 1 && rivals(claim.train, fragment).is_outbid(builder)) {
    host_.send(builder_node(builder), Outbid{claim.train});
  }
  // A first claim needs no answer if an offer is on its way, or will be after the readout.
  const bool will_hear = is_new && (fragment.state == Fragment::State::expected ||
                                    (fragment.state == Fragment::State::present && crossed_offer));
  if (claim.need <= Claim::Need::unheard && !will_hear) answer(builder, claim.train, fragment);
}

// The verdict should follow. If it does not, the fragment is offered again.
void Dispatcher::on_stored(unsigned builder, const Claim& claim, Fragment& fragment) {
  pace_.note_stored(std::nullopt);
  fragment.claimants.erase(builder);
  if (claim.need != Claim::Need::held) return;
  fragment.stored = true;
  fragment.search.setback = name_of(builder) + " had stored it, but no verdict came";
  fragment.search.resume_at = host_.now() + times_.lease;
  for (Claimant& other : fragment.claimants | std::views::values) {
    other.superseded = other.claim.modules() <= claim.whole;
  }
  review_claims(claim.train, fragment);
}

void Dispatcher::on_pull(unsigned builder, Fragment& fragment, std::size_t bytes) {
  check(fragment.state == Fragment::State::present, "only a fragment that is present is sent");
  reach_.note_answer();
  const auto entry = fragment.claimants.find(builder);
  if (entry == fragment.claimants.end()) return;
  entry->second.pulled = true;
  if (entry->second.claim.copy) return;
  pace_.note_sent(static_cast<double>(bytes) / fragment.size());
}

void Dispatcher::on_decline(unsigned builder, const Decline& decline) {
  reach_.note_answer();
  board_.note_decline(builder, decline.quote);
  Fragment* fragment = buffer_.find(decline.train);
  if (fragment == nullptr || fragment->search.offered_to != builder) return;
  fragment->search.offered_to.reset();
  // An idle builder has other reasons than load, and the fragments behind this one share its fate.
  if (decline.quote.room != Quote::Room::none && decline.quote.backlog == 0) {
    for (Fragment* waiting : buffer_.present() | std::views::values) {
      if (waiting->claimants.empty() && waiting->held_up_by == Reason::overload) {
        waiting->held_up_by = Reason::no_builder;
      }
    }
  }
  tend(decline.train, *fragment);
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
  review_claims(abandon.train, *fragment);
  if (!fragment->claimants.empty()) return;
  if (abandon.reason == Reason::none) {
    // The other builder's claim may still be on its way.
    fragment->search.resume_at = std::max(fragment->search.resume_at, host_.now() + times_.renewal);
  } else if (std::ranges::count(kOfTheTrain, abandon.reason) != 0) {
    buffer_.drop(abandon.train, abandon.reason);
  } else if (fragment->state != Fragment::State::gone) {
    const Reason own = buffer_.why_shed(*fragment);
    buffer_.drop(abandon.train, own == Reason::overload ? Reason::no_builder : own);
  }
}

void Dispatcher::on_link(unsigned builder, bool up) {
  if (up) return board_.note_link(builder);
  for (auto& [train, fragment] : buffer_.all()) {
    const bool was_offered = fragment.search.offered_to == builder;
    if (was_offered) fragment.search.offered_to.reset();
    if (fragment.claimants.erase(builder) == 0 && !was_offered) continue;
    if (reach_.can_blame_link(builder, board_.silence(builder))) fragment.lose_builder();
    fragment.search.setback = fmt::format("the link to {} broke", name_of(builder));
    review_claims(train, fragment);
  }
}

void Dispatcher::on_saved(TrainKey train) {
  std::optional<Duration> time;
  if (Fragment* fragment = buffer_.find(train)) {
    const auto first = std::ranges::find_if(fragment->claimants,
                                            [](const auto& it) { return !it.second.claim.copy; });
    if (first != fragment->claimants.end()) {
      note_intake(first->second);
      time = host_.now() - first->second.entered.value();
    }
  }
  pace_.note_stored(time);
}

void Dispatcher::answer(unsigned builder, TrainKey train, const Fragment& fragment) {
  const NodeId to = builder_node(builder);
  if (fragment.state == Fragment::State::gone) {
    if (fragment.holders() > 0) host_.send(to, Outbid{train});
    host_.send(to, Lack{train, fragment.why_gone, fragment.lost_packets, fragment.detail});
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
  return {fragment,    board_.route(train.train), times_,
          host_.now(), longest_silence(),         !overflows()};
}

// Notes which claimants are silent, removes claims that have lapsed, and tells each attempt its
// part if that has changed. `renewed` names a builder whose claim has just arrived.
void Dispatcher::review_claims(TrainKey train, Fragment& fragment,
                               std::optional<unsigned> renewed) {
  const Instant now = host_.now();
  for (const auto& [builder, claimant] : fragment.claimants) {
    const bool had_last_copy = fragment.state == Fragment::State::gone && claimant.holds();
    const bool is_lost = had_last_copy && board_.silence(builder) > times_.lease;
    if (is_lost && reach_.can_blame_silence(builder)) fragment.lose_builder();
  }
  std::erase_if(fragment.claimants, [&](const auto& entry) {
    return now - entry.second.renewed > entry.second.claim.lease;
  });
  for (auto& [builder, claimant] : fragment.claimants) {
    const Duration silence = board_.silence(builder);
    reach_.expect_claims(builder);
    if (silence > longest_silence() && !claimant.silent) board_.note_silence(builder);
    claimant.silent = silence > longest_silence();
    // One that has saved the train falls silent too, but then no other builder claims it.
    const bool is_replaced = claimant.silent && fragment.claimants.size() > 1;
    if (is_replaced && reach_.can_blame_silence(builder)) fragment.lose_builder();
    claimant.lapsed = silence > times_.lease;
  }
  const Rivals all = rivals(train, fragment);
  for (auto& [builder, claimant] : fragment.claimants) {
    const Assignment due = all.assignment_of(builder, longest_attempt());
    if (due == claimant.assigned && (builder != renewed || due == claimant.claim.assignment)) {
      continue;
    }
    claimant.assigned = due;
    host_.send(builder_node(builder), Assign{train, due});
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
  if (slip > kMargin * times_.takeover && straggles && !pressed_ && !overflows()) {
    claimant.doubt = slip;
  }
}

Duration Dispatcher::longest_attempt() const { return pace_.longest_attempt(buffer_.lifetime()); }

// Half of the buffer's time is kept for a second attempt, should this one fail at its end.
bool Dispatcher::is_late(const Fragment& fragment, const Claimant& claimant) const {
  return claimant.finish() > std::min(fragment.since + buffer_.lifetime() / kMargin,
                                      claimant.since + longest_attempt());
}

// In an overload every port is full, and a second attempt takes the place of a train.
Duration Dispatcher::longest_silence() const {
  return pressed_ || overflows() ? times_.lease : pace_.longest_silence();
}

// Quotes reach front-ends at different moments, so they would often choose different builders for
// one train. Module 0 therefore chooses, and the others only if no claim comes of that.
bool Dispatcher::waits_for_module_0(TrainKey train, Search& search) const {
  if (host_.self().index == 0) return false;
  const Instant now = host_.now();
  if (!search.due_since) search.due_since = now;
  // It goes oldest first, so it may not have got this far.
  const bool is_queued = search.tried.empty() && others_offered_ < train;
  const Instant since = std::max(*search.due_since, is_queued ? others_offered_at_ : Instant{});
  const Duration usual = times_.renewal + kMargin * pace_.usual_answer();
  // A fragment that waited for a lease might have left a short buffer, and none would be offered.
  const Duration longest = std::min(times_.lease, buffer_.lifetime() / kMargin);
  return now - since < (overflows() ? longest : std::min(usual, times_.lease));
}

bool Dispatcher::overflows() const {
  return host_.now() - std::max(buffer_.last_overflow(), shed_at_) < buffer_.lifetime();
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
    const bool is_stale = claimant.pulled && claimant.claim.stage == Claim::Stage::pulling &&
                          host_.now() - claimant.renewed > kMargin * times_.renewal;
    if (is_stale && !std::exchange(claimant.asked, true)) answer(builder, train, fragment);
  }
}

// Tends the fragments that are not in the buffer. There can be many, so it is done seldom.
void Dispatcher::sweep() {
  const Instant now = swept_ = host_.now();
  for (auto it = buffer_.all().begin(); it != buffer_.all().end();) {
    auto& [train, fragment] = *it++;
    if (!fragment.claimants.empty()) review_claims(train, fragment);
    if (!fragment.claimants.empty() || now - fragment.since < patience_) continue;
    if (fragment.state == Fragment::State::present) {
      log_.note_incident(train, "given up, because no builder took it within patience_s");
      buffer_.drop(train, buffer_.why_unsaved(fragment));
    } else if (fragment.state == Fragment::State::expected ||
               buffer_.all().size() > kMostRecalled) {
      buffer_.forget(train);
    } else {
      fragment.stored = false;  // No verdict has come of that, so other attempts may go ahead.
    }
  }
}

// Second attempts go behind first ones, and each kind goes oldest first.
void Dispatcher::tend_all() {
  const auto& present = buffer_.present();
  std::map<Purpose, std::vector<std::pair<TrainKey, Fragment*>>> wanting;
  for (const auto& [train, fragment] : present) {
    if (const std::optional<Purpose> want = want_of(train, *fragment)) {
      wanting[*want].emplace_back(train, fragment);
    } else {
      fragment->search.due_since.reset();
    }
  }
  queueing_ = false;
  for (const auto& [want, fragments] : wanting) {
    for (const auto& [train, fragment] : fragments) {
      // One that has claimants may only have run out of other builders.
      queueing_ = !offer(train, *fragment, want) && fragment->claimants.empty();
      if (queueing_) return;
    }
  }
}

void Dispatcher::tend(TrainKey train, Fragment& fragment) {
  if (fragment.state != Fragment::State::present) return;
  if (want_of(train, fragment) == Purpose::build && !offer(train, fragment, Purpose::build)) {
    queueing_ = queueing_ || fragment.claimants.empty();
  }
}

std::optional<Purpose> Dispatcher::want_of(TrainKey train, Fragment& fragment) {
  const Instant now = host_.now();
  Search& search = fragment.search;
  if (search.offered_to) {
    if (now - search.offered_at <= longest_silence()) return std::nullopt;
    search.setback = name_of(*search.offered_to) + " did not answer";
    board_.note_silence(*std::exchange(search.offered_to, std::nullopt));
  }
  if (now < search.resume_at) return std::nullopt;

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
    // If nothing at all is being saved, the fault is not the builder's.
    if (!overdue || pace_.is_storing()) return Purpose::build;
    return live < 2 ? std::optional(Purpose::copy) : std::nullopt;
  }
  const Claimant& leader = fragment.claimants.at(all.leader().value());
  if (soonest->late_since && soonest->finish() > now + times_.takeover) {
    // If a single fragment is late, only its front-end knows whether its own link is to blame.
    const bool may_judge = !leader.holds() || !leader.claim.has_all_it_can();
    if (overflows()) return std::nullopt;
    if (may_judge) return Purpose::race;
  }
  const bool is_sole = live < 2 && fragment.holders() == 1 && !fragment.stored;
  const bool needs_copy = is_sole && leader.entered && !pressed_ &&
                          pace_.may_be_unsaved(*leader.entered, deadline_of(fragment, all));
  return needs_copy ? std::optional(Purpose::copy) : std::nullopt;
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
  const Duration time = std::max(choice.soonest, usual);
  if (want == Purpose::copy) {
    // The train may yet be saved, so the copy is made as late as is safe. If the buffer cannot keep
    // a fragment for two builders in turn, copies would only crowd out new trains.
    const Duration left = deadline_of(fragment, all) - now;
    return left <= kMargin * (choice.finish + times_.takeover) && 2 * time <= lifetime;
  }
  const Instant clearly_later =
      now + std::max(time * kMargin, std::max(time, choice.finish) + times_.takeover);
  const Duration warm_up =
      from_seconds(std::ldexp(to_seconds(lifetime) / kWarmUp, excess_tries(fragment)));
  return std::ranges::none_of(fragment.claimants | std::views::values, [&](const Claimant& it) {
    return all.is_promising(it) &&
           (it.finish() < clearly_later || now - it.late_since.value_or(now) < warm_up);
  });
}

bool Dispatcher::offer(TrainKey train, Fragment& fragment, Purpose want) {
  const Instant now = host_.now();
  const Duration lifetime = buffer_.lifetime();
  const bool is_first = is_untouched(fragment);
  if (is_first && !pace_.may_offer()) return false;
  if (fragment.search.due_since && waits_for_module_0(train, fragment.search)) return true;
  const Offer::Kind kind = want == Purpose::copy ? Offer::Kind::copy : Offer::Kind::build;
  const std::optional<QuoteBoard::Choice> choice = board_.choose(
      train.train, fragment, want, lifetime, pressed_ || overflows() || excess_tries(fragment) > 0);
  const Rivals all = rivals(train, fragment);
  if (!choice || !is_worthwhile(fragment, all, want, *choice)) {
    fragment.search.due_since.reset();
    return choice.has_value();
  }
  if (waits_for_module_0(train, fragment.search)) return true;

  if (const std::string cause = shortcomings(fragment, all, now); !cause.empty()) {
    ++(want == Purpose::copy ? copies_ : takeovers_);
    log_.note_incident(
        train, fmt::format("offered {}to {}, because {}", want == Purpose::copy ? "a copy " : "",
                           name_of(choice->builder), cause));
  }
  check(!fragment.search.offered_to, "a fragment has one open offer at a time");
  check(!fragment.claimants.contains(choice->builder), "a builder has one attempt at a train");
  fragment.search.setback.clear();
  fragment.search.due_since.reset();
  fragment.search.offered_to = fragment.search.last_offered_to = choice->builder;
  fragment.search.offered_at = now;
  board_.note_offer(choice->builder);
  if (is_first) pace_.note_offer();
  send_offer(choice->builder, train, fragment, kind);
  return true;
}

void Dispatcher::send_offer(unsigned builder, TrainKey train, const Fragment& fragment,
                            Offer::Kind kind) {
  check(fragment.state == Fragment::State::present, "only a fragment that is present is offered");
  reach_.note_offer(builder, kind);
  host_.send(builder_node(builder),
             Offer{train, kind, fragment.size(), buffer_.lifetime(), pressed_});
}

}  // namespace trainline
