#include "control/streams/stream_group.h"

#include <algorithm>
#include <ranges>

#include "catalog/trigger_time.h"

namespace trainline {
namespace {

using Step = StreamWish::Step;

// These bound the work of one call, and the size of a message.
constexpr std::size_t kMostOpenTrains = 4096;
constexpr unsigned kMostStepsAtOnce = 10'000;

// A hand's key counts the trains of its block that are worth taking, from its own on.
TrainKey first_of(TrainKey trains) { return {trains.run, trains.train}; }
std::uint32_t trains_in(TrainKey trains) { return std::max(trains.count, 1U); }
std::uint32_t trains_in(const GroupState::Hand& hand) { return trains_in(hand.train); }

void close(GroupState& state, const GroupState::Hand& hand) {
  std::erase_if(state.open, [&](TrainKey it) { return first_of(it) == first_of(hand.train); });
}

std::uint32_t count_of(const RecentVerdict& recent) {
  std::uint32_t trains = 0;
  for (const BlockSpan& span : recent.worth) trains += span.count;
  return recent.verdict.block.count == 0 ? 0 : trains;
}

}  // namespace

void StreamGroup::note(std::uint32_t id, const StreamWish& wish) {
  const Instant now = host_.now();
  const auto [entry, is_new] = workers_.try_emplace(id);
  Worker& worker = entry->second;
  if (is_new) worker.joined = host_.wall() - wish.age;
  // After a pause of either side, another dealer may have carried on without this worker. A new
  // term finds that out from the others.
  const WallTime before = std::exchange(worker.heard_by_wall, host_.wall());
  if (!is_new && host_.wall() - before > kStreamLease / 2) stand_down();
  if (wish.turn != worker.wish.turn) worker.asked = now;
  worker.wish = wish;
  worker.heard = now;
  worker.is_owed_news = true;
}

Duration StreamGroup::max_lag() const {
  Duration lag{};
  for (const Worker& worker : workers_ | std::views::values) {
    lag = std::max(lag, worker.wish.max_lag);
  }
  return std::min(lag, kLongestStreamLag);
}

bool StreamGroup::is_awake(const Worker& worker) const {
  return host_.now() - worker.heard <= kStreamLease;
}

void StreamGroup::deal() {
  const auto before = std::tuple(term_, duty_, state_.changes);
  take_office();
  if (duty_ == Duty::deals) {
    review_hands();
    review_trains();
  }
  tell_workers(before != std::tuple(term_, duty_, state_.changes));
}

// A worker that has accepted a term takes no more trains from older dealers. So once all have, the
// newest of their copies has every train that was taken.
void StreamGroup::take_office() {
  DealerTerm highest = term_;
  for (const Worker& worker : workers_ | std::views::values) {
    highest = std::max(highest, worker.wish.term);
  }
  if (duty_ == Duty::follows || highest > term_) {
    // By the clock, so that it also outranks what is left of an earlier group of this name.
    const auto ms = static_cast<std::uint64_t>(host_.wall().time_since_epoch() / 1ms);
    term_ = {std::max(highest.number + 1, ms), host_.self().index};
    duty_ = Duty::canvasses;
    term_began_ = host_.now();
  }
  if (duty_ == Duty::deals) return;
  // If this node was paused, a worker that seems silent may only not have been read yet.
  const bool awaits_all = host_.now() - term_began_ < kStreamHeartbeat;
  for (const Worker& worker : workers_ | std::views::values) {
    if (worker.wish.state.is_newer_than(state_)) state_ = worker.wish.state;
    if (worker.wish.term != term_ && (awaits_all || is_awake(worker))) return;
  }
  // Its own copy alone may be from before another dealer's spell.
  const auto has_accepted = [this](const Worker& it) { return it.wish.term == term_; };
  if (std::ranges::none_of(workers_ | std::views::values, has_accepted)) return;
  if (state_.term == DealerTerm{}) {
    begin();
  } else if (host_.now() - known_since_ < kStreamLease) {
    return;  // More of its workers may be about to call.
  }
  state_.term = term_;
  duty_ = Duty::deals;
}

// The group's trains are those triggered after its first worker joined.
void StreamGroup::begin() {
  WallTime joined = WallTime::max();
  for (const Worker& worker : workers_ | std::views::values) {
    joined = std::min(joined, worker.joined);
  }
  state_ = {.newest_run = catalog_.newest_run()};
  for (const RunId id : catalog_.open_runs()) {
    const Run& run = *catalog_.find(id);
    // Nothing tells how far a detector's own IDs have got, as it may have paused.
    TrainId before = run.settings.beat.train_at(joined);
    if (run.settings.has_own_ids()) before = std::min(before, run.newest_decided);
    if (!run.settings.dark) state_.next[id] = run.train_from(before + 1);
  }
}

void StreamGroup::review_hands() {
  for (auto it = state_.hands.begin(); it != state_.hands.end();) {
    GroupState::Hand& hand = it->second;
    const auto worker = workers_.find(it->first);
    bool stays = worker != workers_.end() && worker->second.wish.turn <= hand.turn;
    if (hand.taken) {
      note_confirmation(hand, worker == workers_.end() || (stays && !is_awake(worker->second)));
    }
    if (stays) {
      const StreamWish& wish = worker->second.wish;
      const bool is_meant = wish.turn == hand.turn && wish.train == hand.train;
      if (hand.taken) {
        stays = !is_meant || wish.step != Step::failing;
        if (!stays) take_back(hand, hand.train);
      } else if (is_meant && wish.step == Step::taking) {
        close(state_, hand);
        hand.taken = true;
        hand.skipped = std::exchange(state_.untold, 0);
        state_.taken += trains_in(hand);
        ++state_.changes;
      } else if (is_meant && wish.step == Step::failing) {
        close(state_, hand);
        count_skip(trains_in(hand));
        stays = false;
      } else {
        // A worker that has the verdict may keep the train until its program comes for it.
        stays = is_awake(worker->second) && (is_meant || recent_with(hand.train) != nullptr);
      }
    } else if (hand.taken && worker != workers_.end()) {
      const StreamWish& wish = worker->second.wish;
      if (wish.rest_turn == hand.turn && wish.rest.count != 0 &&
          wish.rest.count < hand.train.count) {
        take_back(hand, wish.rest);
      }
    }
    if (!stays) ++state_.changes;
    it = stays ? std::next(it) : state_.hands.erase(it);
  }
}

void StreamGroup::note_confirmation(GroupState::Hand& hand, bool is_silent) {
  if (std::exchange(hand.unconfirmed, is_silent) == is_silent) return;
  is_silent ? state_.unconfirmed += trains_in(hand) : state_.unconfirmed -= trains_in(hand);
  ++state_.changes;
}

// Its worker is leaving or too slow, and has not used these trains.
void StreamGroup::take_back(const GroupState::Hand& hand, TrainKey trains) {
  state_.open.insert(state_.open.begin(), trains);
  if (trains == hand.train) state_.untold += hand.skipped;
  state_.taken -= trains_in(trains);
  if (hand.unconfirmed) state_.unconfirmed -= trains_in(trains);
}

// Trains become open only as workers want them, so a backlog takes no room in the state.
void StreamGroup::review_trains() {
  const auto is_in_hand = [&](TrainKey train) {
    return std::ranges::any_of(state_.hands | std::views::values, [&](const auto& hand) {
      return first_of(hand.train) == first_of(train);
    });
  };
  // Another dealer has seen such a run begin. It has not been deleted: this catalog is behind.
  const auto is_unheard_of = [&](RunId id) { return id > catalog_.newest_run(); };
  state_.changes += std::erase_if(state_.open, [&](TrainKey train) {
    if (is_in_hand(train) || is_unheard_of(train.run)) return false;
    const Run* run = catalog_.find(train.run);
    if (run == nullptr) count_skip(trains_in(train));
    if (run == nullptr || settle_at_once(train, *run)) return true;
    hand_out(train, *run);
    return false;
  });

  const auto& runs = catalog_.runs();
  for (auto it = runs.upper_bound(state_.newest_run); it != runs.end(); ++it) {
    if (is_track(it->first)) continue;
    if (!it->second.settings.dark) state_.next[it->first] = it->second.first;
    state_.newest_run = it->first;
    ++state_.changes;
  }

  unsigned steps = 0;
  for (auto it = state_.next.begin(); it != state_.next.end();) {
    auto& [id, next] = *it;
    const Run* run = catalog_.find(id);
    if (run != nullptr && run->last) ends_[id] = {*run->last, run->step()};
    if (const auto end = ends_.find(id); run == nullptr && end != ends_.end()) {
      const auto [last, step] = end->second;
      if (next <= last) count_skip((last - next) / step + 1);
    }
    while (run != nullptr && next <= run->newest_decided && ++steps <= kMostStepsAtOnce) {
      if (!settle_at_once({id, next}, *run)) {
        const bool blocks_nobody = recent_.contains({id, next}) && !anyone_waits();
        if (blocks_nobody || state_.open.size() >= kMostOpenTrains) break;
        state_.open.push_back({id, next});
        hand_out({id, next}, *run);
      }
      next = next + run->step();
      ++state_.changes;
    }
    const bool is_over =
        run == nullptr ? !is_unheard_of(id) : run->all_decided() && !run->contains(next);
    if (is_over) ends_.erase(id);
    it = is_over ? state_.next.erase(it) : std::next(it);
  }
}

bool StreamGroup::settle_at_once(TrainKey train, const Run& run) {
  if (!run.contains(train.train)) return true;  // A stop has cut it off.
  if (!run.has_verdict(train.train)) return false;
  const RecentVerdict* saved = recent_with(train);
  if (saved == nullptr) {
    count_skip(trains_in(train));
    return true;
  }
  if (train.count == 0 && !recent_.contains(train)) return true;  // It goes with an earlier one.
  if (host_.now() - saved->came <= max_lag()) return false;
  count_skip(train.count != 0 ? train.count : std::max(count_of(*saved), 1U));
  return true;
}

const RecentVerdict* StreamGroup::recent_with(TrainKey train) const {
  const Run* run = catalog_.find(train.run);
  const TrainKey oldest{train.run, run == nullptr ? train.train : run->cell_first(train.train)};
  for (auto it = recent_.upper_bound(first_of(train));
       it != recent_.begin() && (--it)->first >= oldest;) {
    if (it->first.train == train.train) return &it->second;
    const std::uint32_t offset = run->offset_in(it->second.verdict, train.train);
    if (std::ranges::any_of(it->second.worth,
                            [&](BlockSpan span) { return span.contains(offset); })) {
      return &it->second;
    }
  }
  return nullptr;
}

// To the worker that has waited longest.
void StreamGroup::hand_out(TrainKey train, const Run& run) {
  const RecentVerdict* recent = recent_with(train);
  if (recent == nullptr) return;
  const WallTime triggered =
      trigger_time(run.settings, recent->verdict, run.offset_in(recent->verdict, train.train));
  auto chosen = workers_.end();
  for (auto it = workers_.begin(); it != workers_.end(); ++it) {
    if (!is_waiting(it->first, it->second) || it->second.joined > triggered) continue;
    if (chosen == workers_.end() || it->second.asked < chosen->second.asked) chosen = it;
  }
  if (chosen == workers_.end()) return;
  if (train.count == 0) train.count = count_of(*recent);
  state_.hands[chosen->first] = {chosen->second.wish.turn, train};
  ++state_.changes;
}

bool StreamGroup::is_waiting(std::uint32_t id, const Worker& worker) const {
  return worker.wish.step == Step::asking && is_awake(worker) && !state_.hands.contains(id);
}

bool StreamGroup::anyone_waits() const {
  return std::ranges::any_of(workers_,
                             [&](const auto& it) { return is_waiting(it.first, it.second); });
}

void StreamGroup::count_skip(std::uint64_t trains) {
  state_.skipped += trains;
  state_.untold += trains;
  ++state_.changes;
}

// Nothing piles up for a worker that has frozen.
void StreamGroup::tell_workers(bool all) {
  for (auto& [id, worker] : workers_) {
    if (!std::exchange(worker.is_owed_news, false) && !(all && is_awake(worker))) continue;
    StreamDeal deal{term_, worker.wish.sent};
    if (duty_ == Duty::deals) {
      deal.state = state_;
      const auto hand = state_.hands.find(id);
      if (hand != state_.hands.end() && !hand->second.taken) {
        if (const RecentVerdict* it = recent_with(hand->second.train)) deal.verdict = it->verdict;
      }
    }
    host_.send({Role::client, id}, deal);
  }
}

}  // namespace trainline
