#include "frontend/dispatch/dispatcher.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

namespace trainline {
namespace {

// A builder's other reasons for giving a train up are true of only some of its modules.
constexpr std::array kOfTheTrain{Reason::overload, Reason::no_builder, Reason::no_storage,
                                 Reason::builder_died};
// Why a fragment is gone is kept until its verdict, unless so many are waiting for theirs.
constexpr std::size_t kMostRecalled = 20'000;

using Group = FragmentIndex::Group;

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
      outlook_(host, config, buffer, board_, pace_),
      answers_(host, config, buffer, outlook_),
      chooser_(host, config, buffer, pace_, outlook_),
      claims_(host, config, buffer, board_, pace_, outlook_, answers_),
      search_(host, config, {buffer, log, board_, pace_, outlook_, chooser_, claims_, answers_}) {}

void Dispatcher::on_tick(bool readouts_lag, bool catalog_works) {
  reach_.watch_links();
  if (buffer_.is_empty()) reach_.note_rest();
  if (!catalog_works) search_.note_catalog_failure();
  pace_.set_period(buffer_.period());
  outlook_.on_tick(readouts_lag);
  claims_.on_tick();
  for (const TrainKey train : buffer_.index().due_for_a_look(host_.now())) {
    look_at(train, *buffer_.find(train));
  }
  if (buffer_.is_empty()) pace_.note_rest();
  search_.serve_lines();
}

// Nothing can be late until a takeover delay after a readout. A rest is kept well under that,
// because a pause that begins in one counts as part of it.
Duration Dispatcher::rest() const {
  if (buffer_.present().empty()) return buffer_.all().empty() ? 1s : times_.takeover;
  const Duration oldest = host_.now() - buffer_.present().begin()->second->since;
  return search_.is_queueing() ? 0ns : std::min(times_.takeover - oldest, times_.takeover / 3);
}

void Dispatcher::on_change(TrainKey train, Fragment& fragment) {
  for (const unsigned builder : fragment.claimants | std::views::keys) {
    answer(builder, train, fragment);
  }
}

void Dispatcher::on_readout(TrainKey train, Fragment& fragment) {
  on_change(train, fragment);
  if (!fragment.claimants.empty() || fragment.stored) return;
  search_.on_readout(train, fragment);
  buffer_.note_change(train, fragment);
}

void Dispatcher::heard_from(unsigned builder) { board_.note_word(builder); }

void Dispatcher::on_claims(unsigned builder, const Claims& claims) {
  reach_.note_claims(builder, claims);
  answers_.note_heard(builder, claims.last_heard);
  board_.note(builder, claims.quote, pace_.usual_answer());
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
    claims_.on_stored(builder, claim, fragment);
    return buffer_.note_change(claim.train, fragment);
  }

  if (fragment.is_untouched()) chooser_.on_others_choice(claim.train, fragment.search);
  const bool is_new = !fragment.claimants.contains(builder);
  if (is_new && claim.copy && !is_own_offer) search_.pay_for_copy();
  claims_.enter(builder, claim, fragment);
  search_.put_aside(claim.train, fragment);
  // A first claim needs no answer if an offer is on its way, or will be after the readout.
  const bool will_hear = is_new && (fragment.state == Fragment::State::expected ||
                                    (fragment.state == Fragment::State::present && crossed_offer));
  if (claim.need <= Claim::Need::unheard && !will_hear)
    answers_.answer_claim(builder, claim.train, fragment);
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
  search_.tend(decline.train, *fragment);
  buffer_.note_change(decline.train, *fragment);
}

// Otherwise the offer would count as the builder's work for a lease, and keep others from it.
void Dispatcher::on_closed(unsigned builder, const Fragment& fragment) {
  if (fragment.search.offered_to == builder) board_.withdraw_offer(builder);
}

void Dispatcher::on_abandon(unsigned builder, const Abandon& abandon) {
  reach_.note_abandon(builder);
  if (abandon.is_shed) outlook_.note_shed();
  Fragment* fragment = buffer_.find(abandon.train);
  if (fragment == nullptr) return;
  fragment->claimants.erase(builder);
  if (abandon.reason != Reason::none && fragment->state == Fragment::State::present &&
      host_.now() - fragment->since >= patience_) {
    fragment->search.is_given_up = true;
  }
  claims_.review(abandon.train, *fragment);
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
    fragment.search.setback =
        fmt::format("the link to {} broke", host_.name_of(builder_node(builder)));
    claims_.review(train, fragment);
    buffer_.note_change(train, fragment);
  }
}

void Dispatcher::on_saved(TrainKey train, const Verdict& verdict) {
  chooser_.on_saved(verdict);
  Fragment* fragment = buffer_.find(train);
  search_.earn_copies(fragment);
  claims_.on_saved(fragment);
}

void Dispatcher::look_at(TrainKey train, Fragment& fragment) {
  if (!fragment.claimants.empty()) claims_.review(train, fragment);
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
  if (fragment.state == Fragment::State::present) claims_.ask_after(train, fragment);
  search_.put_aside(train, fragment);
}

}  // namespace trainline
