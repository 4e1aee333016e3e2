#include "frontend/dispatch/quote_board.h"

#include <algorithm>

namespace trainline {

QuoteBoard::QuoteBoard(Host& host, const Config& config)
    : host_(host),
      times_(config),
      period_(config.detector.beat.period),
      step_(config.detector.beat.step) {
  set_builders(config.hall.builders);
}

void QuoteBoard::set_builders(unsigned count) {
  count_ = count;
  if (count > entries_.size()) entries_.resize(count);
}

void QuoteBoard::note(unsigned builder, const Quote& quote, Duration answer_time) {
  Entry& entry = entries_.at(builder);
  entry.quote = quote;
  entry.quoted = host_.now();
  entry.offers = entry.quoted - entry.offered < answer_time ? std::min(entry.offers, 1U) : 0;
  entry.shunned_until = {};
  // The offer of a block costs a builder far more than a message, even if it declines. One that has
  // just been full would decline all but the first of a backlog's.
  if (times_.block > 1 && quote.room == Quote::Room::none) {
    entry.most_offers = 0;
  } else if (entry.most_offers != UINT_MAX) {
    ++entry.most_offers;
  }
}

void QuoteBoard::note_decline(unsigned builder, const Quote& quote) {
  note(builder, quote);
  entries_[builder].resting_until = host_.now() + times_.renewal;
}

void QuoteBoard::note_silence(unsigned builder) {
  Entry& entry = entries_.at(builder);
  entry.shunned_until = host_.now() + ScheduleTimes::kMemory;
  entry.offers = 0;
}

void QuoteBoard::note_offer(unsigned builder) {
  ++entries_.at(builder).offers;
  entries_[builder].offered = host_.now();
}

void QuoteBoard::withdraw_offer(unsigned builder) {
  unsigned& offers = entries_.at(builder).offers;
  offers -= std::min(offers, 1U);
}

// The builder may have restarted, and then says nothing until it gets an offer.
void QuoteBoard::note_link(unsigned builder) {
  if (builder < entries_.size()) entries_[builder] = {};
}

Duration QuoteBoard::silence(unsigned builder) const {
  return host_.now() - entries_.at(builder).quoted;
}

std::optional<Duration> QuoteBoard::quickest() const {
  const Instant now = host_.now();
  std::optional<Duration> least;
  for (const Entry& entry : entries_) {
    if (now - entry.quoted < ScheduleTimes::kMemory && entry.quote.train_time) {
      least = std::min(least.value_or(Duration::max()), *entry.quote.train_time);
    }
  }
  return least;
}

// A builder that has not measured itself lately is hoped to be quick, so that it gets a train to
// measure itself on.
Duration QuoteBoard::hoped_train_time(Duration keep) const {
  // The longest that would leave time for a second attempt, and let the builders keep up.
  const Duration enough =
      std::min(keep / 2 / ScheduleTimes::kMargin, period_ * times_.block * count_);
  return std::min(enough, quickest().value_or(enough));
}

std::optional<QuoteBoard::Choice> QuoteBoard::choose(TrainId train, const Fragment& fragment,
                                                     Purpose purpose, Duration keep,
                                                     bool wary) const {
  struct Bid {
    Choice choice;
    Duration cost{};
    bool trusted = false;
  };
  const Instant now = host_.now();
  std::optional<Duration> hoped;
  const bool is_copy = purpose == Purpose::copy;
  const Quote::Room needed = is_copy ? Quote::Room::for_a_copy_too : Quote::Room::for_a_train;
  const Route order = route(train);

  std::vector<Bid> bids;
  std::optional<Choice> last_resort;
  bool any_answers = false;
  for (unsigned rank = 0; rank < count_; ++rank) {
    const unsigned builder = order.candidate(rank);
    if (!host_.linked(builder_node(builder)) || fragment.claimants.contains(builder)) continue;
    if (purpose == Purpose::race && fragment.search.tried.contains(builder)) continue;
    const Entry& entry = entries_[builder];
    // Only one that may do better gets a train that another has given up.
    const bool is_no_better = entry.quote.blocked || fragment.search.tried.contains(builder);
    if (fragment.search.is_given_up && is_no_better) continue;
    const bool is_fresh = now - entry.quoted < ScheduleTimes::kMemory;
    const Quote quote = is_fresh ? entry.quote : Quote{};
    if (!quote.train_time && !hoped) hoped = wary ? keep : hoped_train_time(keep);
    const Duration train_time = quote.train_time ? *quote.train_time : *hoped;
    // By now an offer is in the quote, or lost. An idle builder sends no new quote that says so.
    const unsigned offers =
        now - entry.offered < times_.lease + host_.usual_lag() ? entry.offers : 0;
    const auto time_for = [&](float trains) {
      const Duration quoted = from_seconds(trains * to_seconds(train_time));
      return std::max(quoted - (now - entry.quoted), 0ns) + train_time * offers;
    };
    if (now < entry.shunned_until) {
      if (!last_resort) last_resort = Choice{builder, train_time};
      continue;
    }
    if (now < entry.resting_until || quote.room < needed) continue;
    any_answers = true;
    if (is_fresh && offers >= entry.most_offers) continue;
    const Duration wait = time_for(quote.backlog);
    const Duration finish = wait + train_time;
    if (wait > times_.renewal && (is_copy || finish > keep)) continue;
    // What a blocked builder has yet to store is not moving, and says nothing of its links.
    const Duration cost =
        quote.blocked ? finish + times_.lease : time_for(quote.unstored) + train_time;
    bids.push_back({{builder, finish}, cost, rank == 0 || quote.train_time});
    // No other can be clearly quicker than such an owner.
    if (rank == 0 && purpose == Purpose::build && cost <= times_.takeover) break;
  }
  if (bids.empty()) return any_answers || is_copy ? std::nullopt : last_resort;

  const Bid best = std::ranges::min(bids, {}, &Bid::cost);
  const Duration enough = best.cost + times_.takeover;
  Choice choice = std::ranges::min(bids, {}, [&](const Bid& bid) {
                    return std::pair(bid.cost > enough, !bid.trusted);
                  }).choice;
  choice.soonest = std::min(choice.finish, best.choice.finish);
  return choice;
}

}  // namespace trainline
