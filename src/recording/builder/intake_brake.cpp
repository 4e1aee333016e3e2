#include "builder/intake_brake.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace trainline {
namespace {

// A loop that has nothing else to do starts a tick sooner than this.
constexpr Duration kPrompt = 2ms;
constexpr Duration kAveragedOver = 600ms;
// The brake itself gives the loop some rest, which must not release it.
constexpr double kSaturated = 0.8;
constexpr double kRelieved = 0.5;
constexpr double kHarmlessLine = 64;  // In trains,
constexpr double kShortestLine = 3;   // and in attempts. Each of those is claimed in every round.
// Of the places that stored trains leave, this share is not filled again, so that the line shrinks.
constexpr double kNotRefilled = 0.25;

}  // namespace

void IntakeBrake::on_tick(std::size_t storing, double backlog, Duration wait) {
  const Instant now = host_.now();
  const bool is_late = now - kPrompt > std::exchange(tick_due_, now + wait);
  const Duration round = now - std::exchange(ticked_, now);
  busy_ =
      std::lerp(is_late ? 1 : 0, busy_, std::exp(-to_seconds(round) / to_seconds(kAveragedOver)));
  is_saturated_ = busy_ > (is_saturated_ ? kRelieved : kSaturated);
  const auto line = static_cast<double>(storing);
  tolerated_ = is_on() ? std::min(tolerated_, line) : line;
  if (ahead(storing) == 0 && !is_full(storing, backlog)) return;
  if (now - std::exchange(held_at_, now) > times_.lease) held_since_ = now;
}

void IntakeBrake::note_stored() {
  stored_at_ = host_.now();
  tolerated_ -= kNotRefilled;
}

double IntakeBrake::ahead(std::size_t storing) const {
  if (!is_on()) return 0;
  return std::max(0.0, static_cast<double>(storing) - std::max(tolerated_, harmless()));
}

bool IntakeBrake::is_full(std::size_t storing, double backlog) const {
  return block_trains_ > 1 && is_on() && ahead(storing) + backlog > harmless();
}

double IntakeBrake::harmless() const {
  return std::max(kHarmlessLine / block_trains_, kShortestLine);
}

bool IntakeBrake::is_on() const { return is_saturated_ && host_.now() - stored_at_ < times_.lease; }

bool IntakeBrake::is_in_use() const {
  return is_holding() && held_at_ - held_since_ > times_.lease;
}

}  // namespace trainline
