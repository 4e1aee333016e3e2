#include "frontend/dispatch/builder_search.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstddef>
#include <iterator>
#include <ranges>
#include <string>
#include <utility>

namespace trainline {
namespace {

constexpr int kMargin = ScheduleTimes::kMargin;
// A builder's measurements are low while its connections gather speed, and just after a TCP timeout
// or a wait for a CPU. So it is raced only once its promises have been late for this part of the
// horizon.
constexpr int kWarmUp = 16;
// After so many builders have tried a train, the fault may not be theirs. Each further one must
// have measured its speed, and gets twice as long as the last to prove it.
constexpr int kFreeTries = 4;
// A line is only roughly in the order of need. It is left after so many that needed nothing.
constexpr unsigned kLookAhead = 16;
constexpr std::ptrdiff_t kMostSkipped = 64;  // Blocks, which is over a second of the beam.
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

BuilderSearch::BuilderSearch(Host& host, const Config& config, const Parts& parts)
    : host_(host),
      times_(config),
      patience_(config.recovery.patience),
      modules_(config.detector.shape.modules),
      buffer_(parts.buffer),
      log_(parts.log),
      board_(parts.board),
      pace_(parts.pace),
      outlook_(parts.outlook),
      chooser_(parts.chooser),
      claims_(parts.claims),
      answers_(parts.answers) {}

void BuilderSearch::serve_lines() {
  queueing_ = !std::ranges::all_of(kOrderOfService,
                                   [this](const auto& it) { return serve(it.first, it.second); });
}

void BuilderSearch::on_readout(TrainKey train, Fragment& fragment) {
  fragment.search.resume_at = {};
  if (!queueing_ && !chooser_.must_wait(train, fragment.search)) tend(train, fragment);
}

// This front-end's link is taken to be as fast as the quickest builder's.
void BuilderSearch::earn_copies(const Fragment* saved) {
  const Duration lifetime = buffer_.lifetime();
  const double period = to_seconds(buffer_.period() * times_.block);
  const bool in_good_time = saved != nullptr && saved->state == Fragment::State::present &&
                            host_.now() - saved->since < lifetime / kMargin;
  allowance_.note_saved(in_good_time, to_seconds(outlook_.quickest()) / modules_ / period,
                        to_seconds(lifetime) / period);
}

// While nothing is being stored, copies take no bandwidth that would get a train saved.
bool BuilderSearch::can_afford_copy() const { return allowance_.has_some() || pace_.has_stalled(); }

void BuilderSearch::pay_for_copy() {
  if (!pace_.has_stalled()) allowance_.note_copy();
}

void BuilderSearch::put_aside(TrainKey train, Fragment& fragment) {
  const Need need = need_of(train, fragment);
  fragment.plight = need.plight;
  if (!need.want) fragment.search.due_since.reset();
  buffer_.file(train, fragment, next_look(fragment));
}

// When time alone may next change something for the fragment.
Instant BuilderSearch::next_look(const Fragment& fragment) const {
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
    at(claims_.stale_at(claimant));
    if (claimant.unheard_since) {
      while_silent_since(*claimant.unheard_since - kMargin * times_.renewal, host_.usual_lag());
    }
    if (fragment.claimants.size() > 1) at(claimant.since + outlook_.longest_attempt());
  }
  return next;
}

// Makes the offers of this purpose that a line needs. False if a fragment must queue.
bool BuilderSearch::serve(Plight plight, Purpose purpose) {
  if (plight == Plight::unclaimed && chooser_.chooses() && outlook_.skips_the_oldest() &&
      !serve_from_middle())
    return false;
  return serve(buffer_.index().in(plight, /*deferred=*/true), purpose) &&
         serve(buffer_.index().in(plight, /*deferred=*/false), purpose);
}

bool BuilderSearch::serve(const FragmentIndex::Keys& line, Purpose purpose, TrainKey from) {
  unsigned passed = 0;
  for (auto next = line.lower_bound(from); next != line.end() && passed < kLookAhead;) {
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

// It only ever skips forward. Builders pull the oldest first, so an older block would interrupt one
// that they have begun, whose last module would then seem to have a slow link.
bool BuilderSearch::serve_from_middle() {
  const FragmentIndex::Keys& line = buffer_.index().in(Plight::unclaimed, /*deferred=*/false);
  if (line.empty()) return true;
  const auto middle = std::next(line.begin(), std::min(std::ssize(line) / 2, kMostSkipped));
  skipped_to_ = std::max(skipped_to_, *middle);
  return serve(line, Purpose::build, skipped_to_);
}

void BuilderSearch::tend(TrainKey train, Fragment& fragment) {
  if (need_of(train, fragment).want == Purpose::build && !offer(train, fragment, Purpose::build)) {
    queueing_ = queueing_ || fragment.claimants.empty();
  }
}

BuilderSearch::Need BuilderSearch::need_of(TrainKey train, Fragment& fragment) {
  if (fragment.state != Fragment::State::present) return {};
  const Instant now = host_.now();
  Search& search = fragment.search;
  if (search.offered_to) {
    const Duration lag = host_.lag_of(builder_node(*search.offered_to));
    if (now - search.offered_at <= outlook_.longest_silence() + lag) return {};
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

  const Rivals all = outlook_.rivals(train, fragment);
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
  if (is_late && (outlook_.overflows() || may_judge))
    return need(Plight::late, Purpose::race, !outlook_.overflows());
  const bool is_sole = live < 2 && fragment.holders() == 1 && !fragment.stored;
  if (!is_sole || !leader.entered) return {};
  return need(Plight::held_by_one, Purpose::copy,
              !outlook_.pressed() && can_afford_copy() &&
                  pace_.may_be_unsaved(*leader.entered, outlook_.deadline_of(fragment, all)));
}

// Whether another attempt by the chosen builder is worth the bandwidth.
bool BuilderSearch::is_worthwhile(const Fragment& fragment, const Rivals& all, Purpose want,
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
    const Duration left = outlook_.deadline_of(fragment, all) - now;
    return left <= kMargin * (finish + times_.takeover) && 2 * time <= lifetime;
  }
  const Duration time = std::max(choice.soonest, usual);
  const Instant clearly_later =
      now + std::max(time * kMargin, std::max(time, choice.finish) + times_.takeover);
  const Duration warm_up =
      from_seconds(std::ldexp(to_seconds(outlook_.horizon()) / kWarmUp, excess_tries(fragment)));
  return std::ranges::none_of(fragment.claimants | std::views::values, [&](const Claimant& it) {
    return all.is_promising(it) &&
           (it.finish() < clearly_later || now - it.late_since.value_or(now) < warm_up);
  });
}

bool BuilderSearch::offer(TrainKey train, Fragment& fragment, Purpose want) {
  const Instant now = host_.now();
  const bool is_first = fragment.is_untouched();
  if (is_first && !pace_.may_offer(Extent::size_of(train))) return false;
  if (fragment.search.due_since && chooser_.must_wait(train, fragment.search)) return true;
  const Offer::Kind kind = want == Purpose::copy ? Offer::Kind::copy : Offer::Kind::build;
  const std::optional<QuoteBoard::Choice> choice =
      board_.choose(train.train, fragment, want, outlook_.longest_keep(),
                    outlook_.pressed() || outlook_.overflows() || excess_tries(fragment) > 0);
  const Rivals all = outlook_.rivals(train, fragment);
  if (!choice || !is_worthwhile(fragment, all, want, *choice)) {
    fragment.search.due_since.reset();
    return choice.has_value();
  }
  if (chooser_.must_wait(train, fragment.search)) return true;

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
  answers_.send_offer(choice->builder, train, fragment, kind);
  return true;
}

}  // namespace trainline
