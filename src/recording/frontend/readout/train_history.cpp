#include "frontend/readout/train_history.h"

#include <algorithm>
#include <bit>
#include <cstddef>
#include <ranges>
#include <utility>

#include "frontend/readout/pace.h"

namespace trainline {
namespace {

constexpr unsigned kMostCorners = 18;
constexpr int kRoundestBits = 20;
constexpr std::uint64_t kLongestEvenGap = 4;  // In trains.
constexpr int kPeriodsInPause = 4;

}  // namespace

void TrainHistory::add(const Train& train) {
  Kept kept{{train.id, train.stamp, detector_.beat.period}, train.triggered, train.steady_to_hall};
  if (train.has_clock && !kept_.empty()) follow_clock(train, kept);
  follow_arrivals(train, kept);
  if (train.pace) kept.past.pace = *train.pace;
  if (train.is_catching_up) kept.past.is_settled = false;
  if (train.made_up) {
    kept.triggered = train.arrived - *train.made_up;
    kept.is_rushed = false;
  }
  if (kept_.size() == 1) kept_[0].past.pace = std::min(kept_[0].past.pace, kept.past.pace);
  kept_.push_back(kept);
  thin_out();
}

void TrainHistory::follow_clock(const Train& train, Kept& kept) {
  Kept& before = kept_.back();
  const std::uint64_t trains =
      std::clamp<std::uint64_t>((train.id - before.past.train) / detector_.beat.step, 1, INT64_MAX);
  const auto count = static_cast<Duration::rep>(trains);
  const Duration interval = train.stamp - before.past.stamp;
  const Duration slack = std::max(pace_ / PastTrain::kEvenToPace,
                                  detector_.timestamp_tolerance / PastTrain::kEvenToTolerance);
  kept.past.is_even = trains <= kLongestEvenGap && abs(interval - pace_ * count) <= slack;
  if (kept.past.is_even) return;
  pace_ = interval / count;
  before.is_corner = kept.is_corner = true;
}

void TrainHistory::follow_arrivals(const Train& train, Kept& kept) {
  const std::optional<Train> last = std::exchange(last_, train);
  if (!last) return;
  const Duration period = detector_.beat.period;
  const bool is_timed =
      train.has_clock && (last->has_clock || !kept_.empty()) && train.stamp > last->stamp;
  const auto triggers =
      static_cast<Duration::rep>(is_timed ? 1 : train.lost_before % INT32_MAX + 1);
  const Duration wait = (train.arrived - last->arrived) / triggers;
  const Duration last_wait = std::exchange(last_wait_, wait);
  const Duration due = is_timed ? train.stamp - last->stamp : last_wait;
  const auto drift = [this](Duration time) {
    return from_seconds(to_seconds(time) * detector_.clock_tolerance);
  };
  const Duration slack = std::min(due, period) / 4 + (is_timed ? drift(due) : 0ns);
  kept.is_rushed = wait < (is_timed ? due / 2 : period / kMostSpeedUp);
  const bool is_prompt = is_timed && abs(train.arrived - last->triggered - due) <= slack;
  kept.past.is_settled = !kept.is_rushed && (is_prompt || abs(wait - due) <= slack);
  kept.is_rushed = (kept.is_rushed && !train.is_put_on_beat) || train.is_catching_up;
  if (is_timed || due >= period / kMostSpeedUp) kept.past.pace = std::min(due, period);
  if (kept.past.is_settled && !is_timed && kept_.size() == 2) kept_[0].past.is_settled = true;
  if (!is_timed || kept_.empty()) return;
  if (due > kPeriodsInPause * period) kept.past.pause = due;

  // The clock carries what one train has shown of the delay to its neighbours.
  kept.past.is_settled |= kept_.back().past.is_settled && drift(due) < kept_.back().past.pace / 8;
  for (Kept& earlier : kept_ | std::views::reverse) {
    const Duration since = train.stamp - earlier.past.stamp;
    if (since > detector_.buffer) break;
    earlier.triggered = std::min(earlier.triggered, train.triggered - since + drift(since));
    earlier.past.is_settled |= kept.past.is_settled && drift(since) < earlier.past.pace / 8;
    earlier.is_rushed |= kept.is_rushed;
  }
}

void TrainHistory::thin_out() {
  const std::uint64_t step = detector_.beat.step;
  const TrainId newest = kept_.back().past.train;
  unsigned corners = 0;
  // The first and the last two stay.
  for (std::ptrdiff_t at = std::ssize(kept_) - 3; at > 0; --at) {
    const auto it = kept_.begin() + at;
    const int bits = std::min(std::countr_zero(raw(it->past.train) / step), kRoundestBits);
    if (it->is_corner && ++corners <= kMostCorners) continue;
    if ((newest - it->past.train) / step <= 2ULL << static_cast<unsigned>(bits)) continue;
    std::next(it)->past.is_even &= it->past.is_even;
    kept_.erase(it);
  }
}

void TrainHistory::forget_from(TrainId train) {
  while (!kept_.empty() && kept_.back().past.train >= train) kept_.pop_back();
}

std::vector<PastTrain> TrainHistory::trains() const {
  std::vector<PastTrain> trains;
  trains.reserve(kept_.size());
  for (const Kept& it : kept_) {
    PastTrain& past = trains.emplace_back(it.past);
    if (past.is_settled || !it.is_rushed) {
      past.arrived = WallTime{it.triggered.time_since_epoch() + it.steady_to_hall};
    }
  }
  return trains;
}

}  // namespace trainline
