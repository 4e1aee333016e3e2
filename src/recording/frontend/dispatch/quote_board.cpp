#include "frontend/dispatch/quote_board.h"

#include <algorithm>

namespace trainline {
namespace {

constexpr std::uint64_t kHarmlessQueue = 64;
constexpr int kLeasesOfCaution = 3;  // After a slow round.

}  // namespace

QuoteBoard::QuoteBoard(Host& host, const Config& config, const FragmentIndex& fragments)
    : host_(host),
      fragments_(fragments),
      times_(config),
      period_(config.detector.beat.period),
      step_(config.detector.beat.step),
      bunch_(times_.bunch) {
  set_builders(config.hall.builders);
}

void QuoteBoard::set_builders(unsigned count) {
  count_ = count;
  window_ = static_cast<double>(longest_queue() * count);
  if (count > entries_.size()) entries_.resize(count);
}

void QuoteBoard::note(unsigned builder, const Quote& quote, Duration answer_time) {
  Entry& entry = entries_.at(builder);
  entry.quote = quote;
  entry.quoted = host_.now();
  entry.offers = entry.quoted - entry.offered < answer_time ? std::min(entry.offers, 1U) : 0;
  entry.shunned_until = {};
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

void QuoteBoard::note_offer(unsigned builder, TrainId train) {
  entries_.at(builder).bunch = first_of_bunch(train);
  ++entries_.at(builder).offers;
  entries_[builder].offered = host_.now();
}

// Answers are late when the trains under way keep the builder's loop busy, or this one. With a few
// more, each node would take the other for silent, and the takeovers would add to their work.
void QuoteBoard::note_answer(unsigned builder, Duration time) {
  double& cut = entries_.at(builder).cut;
  cut = std::clamp(cut + (time > times_.takeover / 3 ? 0.5 : -0.25), 0.0,
                   static_cast<double>(longest_queue() - shortest_queue()));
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

// A small train that queues in a builder costs claims at every front-end, and unanswered offers
// make the builder seem silent. So a new bunch waits here until a builder will soon need it.
bool QuoteBoard::has_enough_queued(unsigned builder, TrainId train, Duration wait) const {
  const Entry& entry = entries_[builder];
  if (bunch_ == 1 || (entry.bunch == first_of_bunch(train) && entry.cut == 0)) return false;
  const float backlog = silence(builder) < times_.lease ? entry.quote.backlog : 0;
  const std::size_t queued =
      static_cast<std::size_t>(backlog) + fragments_.unanswered_offers(builder);
  return wait > times_.takeover ||
         queued + static_cast<std::size_t>(entry.cut) >= longest_queue() ||
         static_cast<double>(fragments_.under_way()) >= window_;
}

std::size_t QuoteBoard::longest_queue() const { return std::max(2 * bunch_, kHarmlessQueue); }
std::size_t QuoteBoard::shortest_queue() const { return std::max(bunch_ / 2, kHarmlessQueue); }

// If the fragments under way kept the loop busy for a takeover delay, builders would take this
// front-end for silent.
void QuoteBoard::note_round(Duration time, Duration late, bool is_short_of_room) {
  const auto under_way = static_cast<double>(fragments_.under_way());
  const auto bunch = static_cast<double>(bunch_);
  const bool is_slow = late > times_.takeover / 3;
  if (is_slow && bunch_ > 1) slow_at_ = host_.now();
  if (is_slow && under_way > 0) {
    window_ = std::max(std::min(window_, under_way + bunch) / 2, bunch / 2);
  } else {
    window_ = std::min(window_ * (1 + to_seconds(time) / to_seconds(times_.takeover)),
                       static_cast<double>(longest_queue() * count_));
  }
  // The other front-ends are then as busy, and one may be a little slower. All that is under way
  // would queue there, and builders would take its link for a slow one and leave its module out.
  if (is_short_of_room && host_.now() - slow_at_ < kLeasesOfCaution * times_.lease) {
    window_ = std::min(window_, bunch);
  }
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

  // A train that is taken over has had its turn. But one that two builders hold is in no hurry.
  const bool may_wait = fragment.claimants.empty() || fragment.holders() > 1;
  const auto must_wait = [&](unsigned builder, Duration wait) {
    return may_wait && has_enough_queued(builder, train, wait);
  };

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
      if (!last_resort && !must_wait(builder, 0ns)) last_resort = Choice{builder, train_time};
      continue;
    }
    if (now < entry.resting_until || quote.room < needed) continue;
    any_answers = true;
    const Duration wait = time_for(quote.backlog);
    const Duration finish = wait + train_time;
    if (wait > times_.renewal && (is_copy || finish > keep)) continue;
    if (must_wait(builder, wait)) continue;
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
