#include "protocol/hall_clock.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr Duration kNoise = 300ms;  // A control node goes by its own clock if that is nearly right.
constexpr Duration kAnswerHoldsFor = 500ms;
constexpr Duration kLeastStep = 5ms;
constexpr Duration kStepIsKnownAfter = 1500ms;

}  // namespace

void HallClock::hear(unsigned control, const ControlBeat& beat) {
  const WallTime wall = host_.wall();
  if (!beat.hall_time || beat.asked_at == WallTime{} || wall < beat.asked_at) return;
  const bool is_first = bounds_.empty();
  heard_ = host_.now();
  const Bounds newest{*beat.hall_time - wall, *beat.hall_time - beat.asked_at, heard_};
  bounds_[control] = newest;

  const auto may_be = [this](Duration correction) {
    return std::ranges::any_of(bounds_, [&](const auto& entry) {
      const Bounds& it = entry.second;
      return heard_ - it.heard < kAnswerHoldsFor && it.least - kNoise <= correction &&
             correction <= it.most + kNoise;
    });
  };
  const bool is_prompt = newest.most - newest.least < kNoise;
  if (may_be(correction_) && !(is_prompt && abs(newest.least) < kNoise / 2)) return;
  correction_ = may_be(0ns) ? 0ns : std::clamp(0ns, newest.least, newest.most);
  if (is_first && steady_to_wall_) steady_to_hall_ = *steady_to_wall_ + correction_;
}

void HallClock::relate(WallTime wall, Instant steady) {
  const Duration lead = wall.time_since_epoch() - steady.time_since_epoch();
  if (abs(std::exchange(steady_to_wall_, lead).value_or(lead) - lead) > kLeastStep) {
    stepped_at_ = host_.now();
  }
  if (stepped_at_ && heard_ - *stepped_at_ > kStepIsKnownAfter) stepped_at_.reset();
  if (!stepped_at_) steady_to_hall_ = lead + correction_;
}

}  // namespace trainline
