#include "frontend/dispatcher.h"

#include <ranges>

#include "frontend/routing.h"

namespace trainline {
namespace {

constexpr unsigned kLapseAfterTakeovers = 3;  // A claim's lease, in takeover delays.
constexpr unsigned kMostClaimants = 3;
constexpr std::size_t kFewFragments = 4;  // With more, a tick costs less than finding its time.
constexpr unsigned kDeclinesPerRound = 3;
constexpr Duration kBetweenRounds = 50ms;
constexpr Duration kPassOver = 5s;  // For a builder that is silent, unless it speaks.
constexpr Duration kRememberLate = 1s;

}  // namespace

Dispatcher::Dispatcher(Host& host, const Config& config, FragmentBuffer& buffer)
    : host_(host),
      buffer_(buffer),
      takeover_(config.recovery.takeover),
      pull_time_(std::max(config.detector.buffer / 2, takeover_)) {
  set_builders(config.hall.builders);
}

void Dispatcher::set_builders(unsigned count) {
  count_ = count;
  if (count > builders_.size()) builders_.resize(count);
}

void Dispatcher::on_tick(bool readouts_lag) {
  const Instant now = host_.now();
  for (BuilderState& builder : builders_) builder.trains = 0;
  for (auto& [train, fragment] : buffer_.all()) {
    lapse_claims(fragment, now);
    survey(fragment, now);
  }
  policy_ = readouts_lag ? kPressed : kAtEase;
  if (!readouts_lag && buffer_.pressed()) {
    policy_ = buffer_.is_alone_in_falling_behind() ? kPressedAlone : kPressed;
  }
  for (auto& [train, fragment] : buffer_.all()) tend(train, fragment);
}

// Nothing is late until a takeover delay after an offer or a claim. A rest is kept well under that,
// because a pause that begins in one counts as part of it.
Duration Dispatcher::rest() const {
  if (buffer_.all().empty()) return 1s;
  if (buffer_.all().size() > kFewFragments || policy_.pressed) return {};
  const Instant now = host_.now();
  Instant oldest = now;
  for (const Fragment& fragment : buffer_.all() | std::views::values) {
    if (const auto builder = fragment.search.offered_to) {
      if (!host_.linked(builder_node(*builder))) return {};
      oldest = std::min(oldest, fragment.search.offered_at);
    } else if (fragment.claimants.empty()) {
      return {};
    }
    for (const auto& [builder, claimant] : fragment.claimants) {
      if (!host_.linked(builder_node(builder)) || claimant.claim.stuck) return {};
      oldest = std::min({oldest, claimant.since, claimant.heard});
    }
  }
  return std::min(oldest + takeover_ - now, takeover_ / 3);
}

void Dispatcher::tend(TrainKey train, Fragment& fragment) {
  if (fragment.state != Fragment::State::present) return;
  const Instant now = host_.now();
  Search& search = fragment.search;
  if (std::ranges::any_of(fragment.claimants, [&](const auto& entry) {
        return !is_late(fragment, entry.second, now);
      })) {
    return;
  }
  if (search.offered_to) {
    if (host_.linked(builder_node(*search.offered_to))) {
      if (now - search.offered_at < takeover_ * policy_.offer_patience) return;
      builders_[*search.offered_to].passed_over_until = now + kPassOver;
    }
    search.offered_to.reset();
  }
  if (!fragment.claimants.empty() && !may_take_over(fragment, now)) return;
  if (policy_.others_first && now - fragment.since < takeover_) return;
  if (now >= search.resume_at) offer_to_next(train, fragment, now);
}

void Dispatcher::declined(unsigned builder, TrainKey train, Fragment& fragment) {
  Search& search = fragment.search;
  if (search.offered_to != builder) return;
  search.offered_to.reset();
  if (++search.declines % kDeclinesPerRound == 0) {
    if (search.insist) {
      search.resume_at = host_.now() + kBetweenRounds;
    } else {
      search.insist = true;
      search.rank = 0;
    }
  }
  tend(train, fragment);
}

void Dispatcher::pulled_to_end(const Fragment& fragment) {
  if (host_.now() - fragment.since < pull_time_) {
    newest_on_time_ = std::max(newest_on_time_, fragment.since);
  }
}

// A front-end that returns late may start a second attempt, which then lacks a healthy module
// instead of that one. So between equals that each have a fragment which the other cannot get, the
// earlier candidate wins.
bool Dispatcher::is_outbid(unsigned builder, TrainKey train, const Fragment& fragment) const {
  const Claim& claim = fragment.claimants.at(builder).claim;
  const auto comes_before = [&](unsigned rival) {
    for (unsigned rank = 0; rank < count_; ++rank) {
      const unsigned next = candidate(train.train, count_, rank);
      if (next == builder || next == rival) return next == rival;
    }
    return false;
  };
  return std::ranges::any_of(fragment.claimants, [&](const auto& entry) {
    const auto& [rival, other] = entry;
    if (other.claim.modules != claim.modules) return other.claim.modules > claim.modules;
    return fragment.state == Fragment::State::gone && other.claim.held && !claim.held &&
           !is_late(fragment, other, host_.now()) && comes_before(rival);
  });
}

std::optional<unsigned> Dispatcher::surplus_claimant(TrainKey train,
                                                     const Fragment& fragment) const {
  if (policy_.second_attempts || fragment.claimants.size() < 2) return std::nullopt;
  const Claimant* first = nullptr;
  for (unsigned rank = 0; rank < count_; ++rank) {
    const auto found = fragment.claimants.find(candidate(train.train, count_, rank));
    if (found == fragment.claimants.end()) continue;
    const Claimant& claimant = found->second;
    if (first != nullptr && first->claim.modules >= claimant.claim.modules) return found->first;
    if (host_.now() - claimant.heard < takeover_ && !claimant.claim.stuck) first = &claimant;
  }
  return std::nullopt;
}

void Dispatcher::lapse_claims(Fragment& fragment, Instant now) {
  std::erase_if(fragment.claimants, [&](const auto& entry) {
    return !host_.linked(builder_node(entry.first)) ||
           now - entry.second.heard > takeover_ * kLapseAfterTakeovers;
  });
}

void Dispatcher::survey(const Fragment& fragment, Instant now) {
  if (fragment.search.offered_to) ++builders_[*fragment.search.offered_to].trains;
  for (const auto& [builder, claimant] : fragment.claimants) {
    ++builders_[builder].trains;
    const bool matters = fragment.state == Fragment::State::present ||
                         (fragment.state == Fragment::State::gone && claimant.claim.held);
    if (matters && is_late(fragment, claimant, now)) builders_[builder].late_at = now;
  }
}

// Second attempts must not feed on themselves. So there must be builders to spare, and one with
// several trains does not count.
bool Dispatcher::has_slow_builders(const Fragment& fragment, Instant now) const {
  return count_ > buffer_.slots() && fragment.since < newest_on_time_ &&
         std::ranges::all_of(fragment.claimants, [&](const auto& entry) {
           const auto& [builder, claimant] = entry;
           return !claimant.claim.held && now - claimant.heard <= takeover_ &&
                  builders_[builder].trains <= 1;
         });
}

// When many builders are late the hall may be overloaded, and second attempts would add to it.
bool Dispatcher::may_take_over(const Fragment& fragment, Instant now) const {
  return policy_.second_attempts && fragment.claimants.size() < kMostClaimants &&
         (few_are_late(now) || has_slow_builders(fragment, now));
}

bool Dispatcher::is_late(const Fragment& fragment, const Claimant& claimant, Instant now) const {
  if (now - claimant.heard > takeover_ || claimant.claim.stuck) return true;
  const double due = to_seconds(now - claimant.since - takeover_) / to_seconds(pull_time_);
  const double share = static_cast<double>(claimant.pulled) / std::max(fragment.size(), 1U);
  return !claimant.claim.held && share < due;
}

bool Dispatcher::few_are_late(Instant now) const {
  const std::size_t late = std::ranges::count_if(builders_, [&](const BuilderState& builder) {
    return now - builder.late_at < kRememberLate;
  });
  return late <= 1 + count_ / 16;
}

// All front-ends see the same claims, so they nearly always choose alike.
unsigned Dispatcher::least_loaded_rank(TrainId train) const {
  return std::ranges::min(std::views::iota(0U, count_), {}, [&](unsigned rank) {
    const unsigned builder = candidate(train, count_, rank);
    return std::pair(!host_.linked(builder_node(builder)), builders_[builder].trains);
  });
}

void Dispatcher::offer_to_next(TrainKey train, Fragment& fragment, Instant now) {
  Search& search = fragment.search;
  if (!policy_.owner_first && search.rank == 0) search.rank = least_loaded_rank(train.train);
  // Silent builders get an offer only if there is nobody else.
  for (unsigned step = 0; step < 2 * count_; ++step) {
    const unsigned builder = candidate(train.train, count_, search.rank++ % count_);
    if (!host_.linked(builder_node(builder)) || fragment.claimants.contains(builder) ||
        (step < count_ && now < builders_[builder].passed_over_until)) {
      continue;
    }
    if (!fragment.claimants.empty()) ++takeovers_;
    search.offered_to = builder;
    search.offered_at = now;
    ++builders_[builder].trains;
    host_.send(builder_node(builder), Offer{train, search.insist || !policy_.may_be_declined,
                                            policy_.pressed, false, fragment.size()});
    return;
  }
}

}  // namespace trainline
