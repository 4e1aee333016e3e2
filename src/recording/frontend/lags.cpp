#include "frontend/lags.h"

#include <algorithm>
#include <iterator>

namespace trainline {
namespace {

constexpr int kSteadyToPace = 16;

}  // namespace

void Lags::add(PackedTrain train, bool is_break, bool is_counted, Instant since) {
  const Instant arrived = train.sighting.arrived;
  if (!detector_.trust_frame_counter || detector_.shape.modules == 1 || !is_counted) {
    while (!late_.empty()) release_oldest();
    return pass_on(std::move(train), is_break, arrived);
  }
  const Duration by = lateness(train);
  if (late_.empty() && by <= slack()) {
    // A lag that grows little by little adds up.
    const Instant due = std::min(arrived, arrived - by + pace_.of_triggers() / kSteadyToPace);
    return pass_on(std::move(train), false, due);
  }
  late_.push_back({std::move(train), since, by});
  // Triggers that have sped up pass the old beat, and do not settle on it.
  if (by < -slack() || (by <= slack() && are_steady(late_[late_.size() - 2], late_.back()))) {
    release_oldest();
  }
}

void Lags::advance(Instant now) {
  // Triggers that outrun the beat fill the buffer sooner.
  const std::size_t most = detector_.slots() * 2 / 5 + 1;
  while (!late_.empty() && (now - late_.front().since > patience() || late_.size() > most)) {
    release_oldest();
  }
}

Duration Lags::lateness(const PackedTrain& train) const {
  const std::uint64_t trains = (train.train - passed_) / detector_.beat.step;
  return train.sighting.arrived - due_ - pace_.of_trains() * static_cast<Duration::rep>(trains);
}

Duration Lags::slack() const {
  return std::max(std::min(pace_.of_triggers(), detector_.beat.period) / 2, kArrivalJitter);
}

// However late a train is, it waits so long.
Duration Lags::for_next() const {
  return std::min(std::max<Duration>(detector_.beat.period * 5 / 4, 250ms), detector_.buffer / 3);
}

Duration Lags::patience() const {
  return std::max(detector_.buffer * 2 / 5 - late_.front().by, for_next());
}

bool Lags::are_steady(const Late& earlier, const Late& later) const {
  return abs(later.by - earlier.by) <= pace_.of_trains() / kSteadyToPace;
}

// Nothing if the last of them is still catching up.
std::optional<Duration> Lags::lasting_lateness(std::span<const Late> trains) const {
  const Duration least = std::ranges::min_element(trains, {}, &Late::by)->by;
  if (trains.size() < 2 || least < -slack()) return std::nullopt;
  for (std::size_t at = 1; at < trains.size(); ++at) {
    if (trains[at].by - least <= slack() / 4 && are_steady(trains[at - 1], trains[at]))
      return least;
  }
  const Duration last_wait =
      trains.back().train.sighting.arrived - trains[trains.size() - 2].train.sighting.arrived;
  if (last_wait >= detector_.beat.period / kMostSpeedUp) return std::nullopt;
  // The last train of a rush was itself held up, by less than the time between two.
  const Duration pace = pace_.of_trains();
  const bool has_paused = least >= pace && for_next() >= pace * 5 / 4;
  return has_paused ? std::nullopt : std::optional(least / pace * pace);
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
  const bool is_whole =
      lasting && abs((*lasting + trigger / 2) % trigger - trigger / 2) <= trigger / 8;
  for (std::size_t at = 0; at < oldest.size(); ++at) {
    Sighting& own = oldest[at].train.sighting;
    if (is_whole) {
      own.made_up = oldest[at].by - *lasting;
    } else if (lasting) {
      own.is_catching_up = oldest[at].by - *lasting > trigger / 8;
    } else if (at != 0 && oldest[at - 1].by - oldest[at].by > trigger / 8) {
      oldest[at - 1].train.sighting.is_catching_up = own.is_catching_up = true;
    } else if (oldest.size() == 1) {
      // At a low rate the next train cannot be awaited, but its own frames may have caught up.
      const Duration made_up = std::min(pace_.made_up_within(own), oldest[at].by);
      if (made_up > trigger / 8) own.made_up = made_up;
    }
  }
  for (Late& it : oldest) {
    // A second hold-up may have cut this one's rush short, so the old beat stands for now.
    const Sighting& own = it.train.sighting;
    const bool is_cut_short = !lasting && own.is_catching_up && !late_.empty();
    const Instant due = own.arrived - own.made_up.value_or(is_cut_short ? it.by : 0ns);
    pass_on(std::move(it.train), false, due);
  }
  for (Late& it : std::exchange(late_, {})) add(std::move(it.train), false, true, it.since);
}

void Lags::pass_on(PackedTrain train, bool is_break, Instant due) {
  pace_.hear(train.sighting);
  passed_ = train.train;
  due_ = due;
  sink_(std::move(train), is_break);
}

}  // namespace trainline
