#include "frontend/readout/lags.h"

#include <algorithm>
#include <iterator>

namespace trainline {
namespace {

constexpr int kSteadyToPace = 16;
constexpr Duration kUsualJitter = 1ms;
constexpr Duration kLongestForSlowTrigger = 350ms;

}  // namespace

void Lags::add(ReadTrain train, bool is_break, bool is_counted, Instant since) {
  const Instant arrived = arrival_of(train.sighting);
  if (!detector_.trust_frame_counter || detector_.shape.modules == 1 || !is_counted) {
    while (!late_.empty()) release_oldest();
    release_last();
    follow(train, arrived);
    return sink_(std::move(train), is_break);
  }
  const Duration by = lateness(train);
  if (late_.empty() && by <= std::max(half_a_trigger() / 4, jitter())) {
    // A lag that grows little by little adds up.
    const Instant due = std::min(arrived, arrived - by + pace_.of_triggers() / kSteadyToPace);
    return pass_on(std::move(train), due, since);
  }
  late_.push_back({std::move(train), since, by});
  // Triggers that have sped up pass the old beat, and do not settle on it.
  if (by < -half_a_trigger() ||
      (late_.size() > 1 && by <= slack() && are_steady(late_[late_.size() - 2], late_.back()))) {
    release_oldest();
  }
}

void Lags::advance(Instant now, std::optional<Instant> next) {
  // Triggers that outrun the beat fill the buffer sooner.
  const std::size_t most = detector_.slots() * 2 / 5 + 1;
  while (!late_.empty() && (now - late_.front().since > patience() || late_.size() > most)) {
    release_oldest();
  }
  const Duration period = detector_.beat.period;
  const Duration due_in = std::min(
      {pace_.of_trains(), std::max(period, kLongestForSlowTrigger), detector_.buffer * 4 / 7});
  if (!last_ || now - last_->since <= due_in * 7 / 8) return;
  Sighting& last = last_->train.sighting;
  if (pace_.of_triggers() == pace_.of_trains()) {
    last.to_next = std::max(period, next ? std::min(due_in, *next - last.arrived) : due_in);
  }
  release_last();
}

// If each frame has a trigger of its own, one may have been missed within the train.
Instant Lags::arrival_of(const Sighting& sighting) const {
  return sighting.arrived + pace_.lost_within(sighting);
}

Duration Lags::lateness(const ReadTrain& train) const {
  const std::uint64_t trains = (train.train - passed_) / detector_.beat.step;
  return arrival_of(train.sighting) - due_ - pace_.of_trains() * static_cast<Duration::rep>(trains);
}

Duration Lags::half_a_trigger() const {
  return std::min(pace_.of_triggers(), detector_.beat.period) / 2;
}

Duration Lags::slack() const { return std::max(half_a_trigger(), kArrivalJitter); }

Duration Lags::jitter() const { return std::min(pace_.of_triggers() / 3, kUsualJitter); }

// However late a train is, it waits so long.
Duration Lags::for_next() const {
  return std::min(std::max<Duration>(detector_.beat.period * 5 / 4, 250ms), detector_.buffer / 3);
}

Duration Lags::patience() const {
  return std::max(detector_.buffer * 2 / 5 - late_.front().by, for_next());
}

bool Lags::are_steady(const Late& earlier, const Late& later) const {
  return abs(later.by - earlier.by) <= std::max(pace_.of_trains() / kSteadyToPace, jitter());
}

bool Lags::is_rush(const Late& earlier, const Late& later) const {
  const Sighting& first = earlier.train.sighting;
  const Sighting& second = later.train.sighting;
  return second.arrived + second.spread - first.arrived - first.spread <
         detector_.beat.period / kMostSpeedUp;
}

// Nothing if the last of them is still catching up.
std::optional<Duration> Lags::lasting_lateness(std::span<const Late> trains) const {
  const Duration least = std::ranges::min_element(trains, {}, &Late::by)->by;
  if (trains.size() < 2 || least < -slack()) return std::nullopt;
  for (std::size_t at = 1; at < trains.size(); ++at) {
    if (trains[at].by - least <= slack() / 4 && are_steady(trains[at - 1], trains[at]))
      return least;
  }
  // If each frame has a trigger of its own, the frames of one train show that it is on the beat.
  const Duration left = trains.back().by - pace_.made_up_within(trains.back().train.sighting);
  if (pace_.of_triggers() != pace_.of_trains() && abs(left) <= pace_.of_triggers() / 8) return left;
  if (!is_rush(trains[trains.size() - 2], trains.back())) return std::nullopt;
  // The last train of a rush was itself held up, by less than the time between two.
  const Duration pace = pace_.of_trains();
  const bool has_paused = least >= pace && for_next() >= pace * 5 / 4;
  return has_paused ? std::nullopt : std::optional(least / pace * pace);
}

// An error of the pace adds up from train to train, so only a sudden gain counts.
std::vector<Duration> Lags::made_up_by(std::span<const Late> trains, Duration lasting) const {
  const Duration sudden = std::max(pace_.of_triggers() / kSteadyToPace, jitter());
  std::vector<Duration> made_up(trains.size());
  for (std::size_t at = trains.size(); at-- > 0;) {
    if (trains[at].by - lasting <= sudden) lasting = trains[at].by;
    made_up[at] = trains[at].by - lasting;
  }
  return made_up;
}

// Trains that have fallen further behind since keep a wait of their own.
void Lags::release_oldest() {
  const Duration least = std::ranges::min_element(late_, {}, &Late::by)->by;
  const auto end = std::find_if(late_.rbegin(), late_.rend(), [&](const Late& it) {
                     return it.by - least <= slack() / 4;
                   }).base();
  std::vector<Late> oldest(std::make_move_iterator(late_.begin()), std::make_move_iterator(end));
  late_.erase(late_.begin(), end);

  const std::optional<Duration> lasting = lasting_lateness(oldest);
  // Missed triggers leave a whole number of them. Anything else is a pause, and nothing shows
  // which of the trains that were held up came before it.
  const Duration trigger = pace_.of_triggers();
  const std::vector<Duration> gains = made_up_by(oldest, lasting.value_or(least));
  const Duration left = oldest.front().by - gains.front();
  const Duration rest = abs((left + trigger / 2) % trigger - trigger / 2);
  const bool is_whole = lasting && rest <= std::max(trigger / 8, 2 * jitter());
  for (std::size_t at = 0; at < oldest.size(); ++at) {
    Sighting& own = oldest[at].train.sighting;
    if (is_whole) {
      own.made_up = gains[at];
      oldest[at].train.may_hide_pause = left >= trigger / 2 && gains.front() > trigger / 8;
    } else if (lasting) {
      own.is_catching_up = gains[at] > trigger / 8;
    } else if (at != 0 && is_rush(oldest[at - 1], oldest[at])) {
      // Builders tell any slower gain from faster triggers, which the other modules have too.
      oldest[at - 1].train.sighting.is_catching_up = own.is_catching_up = true;
      oldest[at - 1].train.sighting.made_up.reset();
    } else {
      // At a low rate the next train cannot be awaited, but its own frames may have caught up.
      const Duration made_up = std::min(pace_.made_up_within(own), oldest[at].by);
      if (made_up > trigger / 8) own.made_up = made_up;
    }
  }
  for (Late& it : oldest) {
    // A second hold-up may have cut this one's rush short, so the old beat stands for now.
    const Sighting& own = it.train.sighting;
    const bool is_cut_short = !lasting && own.is_catching_up && !late_.empty();
    const Instant due = arrival_of(own) - own.made_up.value_or(is_cut_short ? it.by : 0ns);
    pass_on(std::move(it.train), due, it.since);
  }
  for (Late& it : std::exchange(late_, {})) add(std::move(it.train), false, true, it.since);
}

void Lags::pass_on(ReadTrain train, Instant due, Instant since) {
  Sighting& next = train.sighting;
  if (const Duration lost = pace_.lost_within(next); lost > 0ns && !next.is_catching_up) {
    next.made_up = next.made_up.value_or(0ns) - lost;
  }
  if (last_) {
    Sighting& last = last_->train.sighting;
    const auto trains = static_cast<Duration::rep>((train.train - passed_) / detector_.beat.step);
    const Duration interval =
        (next.arrived - next.made_up.value_or(0ns) - last.arrived + last.made_up.value_or(0ns)) /
        std::max<Duration::rep>(trains, 1);
    if (interval >= detector_.beat.period / kMostSpeedUp) {
      const Duration::rep triggers = pace_.of_trains() / pace_.of_triggers();
      last.to_next =
          triggers == 1 ? interval : std::min(interval / triggers, detector_.beat.period);
    } else if (!last.made_up) {
      last.is_catching_up = true;  // It began a rush, though the pace was too unsure to show it.
    }
  }
  release_last();
  follow(train, due);
  last_ = Late{std::move(train), since};
}

void Lags::follow(const ReadTrain& train, Instant due) {
  pace_.hear(train.sighting);
  passed_ = train.train;
  due_ = due;
}

void Lags::release_last() {
  if (std::optional<Late> last = std::exchange(last_, std::nullopt)) {
    sink_(std::move(last->train), false);
  }
}

}  // namespace trainline
