#include "sources/rests.h"

#include <algorithm>

namespace trainline {
namespace {

constexpr std::size_t kMostRests = 64;
// Stalls at random next to never feign so many.
constexpr std::int64_t kBurstsOnBeat = 3;
constexpr std::size_t kBurstsOffBeat = 5;
constexpr std::size_t kBurstsBeforePause = 2;

}  // namespace

Rests::Rests(const DetectorConfig& detector)
    : length_(detector.shape.frames),
      period_(detector.beat.period),
      shortest_(std::max(period_ / 2, period_ * 3 / 2 / length_)),
      patience_(detector.buffer / 2) {}

void Rests::add(std::int64_t frame, Instant arrived) {
  // If frames are missing, the rest may lie before any of them.
  if (newest_ != 0 && frame == newest_ + 1 && arrived - heard_ > shortest_) {
    rests_.push_back({frame, arrived});
    if (rests_.size() > kMostRests) rests_.pop_front();
  }
  newest_ = std::max(newest_, frame);
  heard_ = arrived;
}

void Rests::forget() {
  newest_ = 0;
  rests_.clear();
}

bool Rests::is_a_period(Duration time) const { return abs(time - period_) <= period_ / 8; }

// A sender that catches up has one burst that is longer than a train, and than the next.
std::size_t Rests::bursts_on_beat_from(std::size_t rest) const {
  const auto frames_of = [&](std::size_t at) { return rests_[at + 1].frame - rests_[at].frame; };
  std::size_t at = rest;
  while (at + 1 < rests_.size() && is_a_period(rests_[at + 1].ended - rests_[at].ended) &&
         (std::max(frames_of(at), frames_of(rest)) <= length_ ||
          (at + 2 < rests_.size() && frames_of(at + 1) == frames_of(rest) &&
           frames_of(at) == frames_of(rest)))) {
    ++at;
  }
  return at - rest;
}

std::size_t Rests::short_bursts_on_beat_before(std::size_t rest) const {
  std::size_t at = rest;
  while (at > 0 && rests_[at].frame - rests_[at - 1].frame < length_ &&
         is_a_period(rests_[at].ended - rests_[at - 1].ended)) {
    --at;
  }
  return rest - at;
}

std::size_t Rests::whole_bursts_before(std::size_t rest) const {
  std::size_t at = rest;
  while (at > 0 && rests_[at].frame - rests_[at - 1].frame == length_) --at;
  return rest - at;
}

std::optional<std::int64_t> Rests::end_of(std::int64_t first, Instant began, std::int64_t counted,
                                          Instant now) const {
  const auto inside = std::ranges::upper_bound(rests_, first, {}, &Rest::frame);
  if (inside == rests_.end() || inside->frame >= counted) return counted;
  const auto at = static_cast<std::size_t>(inside - rests_.begin());
  const std::size_t last = rests_.size() - 1;

  // At a low rate, the buffer leaves no time to see as many.
  const auto wanted =
      static_cast<std::size_t>(std::clamp<std::int64_t>(patience_ / period_ - 1, 0, kBurstsOnBeat));
  const std::size_t on_beat = bursts_on_beat_from(at);
  const std::size_t earlier = at == 0 ? 0 : short_bursts_on_beat_before(at - 1);
  const bool keeps_beat =
      wanted == 0 ? is_a_period(inside->ended - began) : earlier + on_beat >= wanted;
  const bool is_last_counted = (rests_[last].frame - counted) % length_ == 0;
  const bool has_settled = !is_last_counted && whole_bursts_before(last) >= kBurstsOffBeat;
  const bool follows_pause = inside->ended - began > patience_ && at > 0 &&
                             whole_bursts_before(at - 1) >= kBurstsBeforePause;
  const bool is_overdue = now - inside->ended > patience_;
  const bool has_stopped_after_burst =
      is_overdue && !is_last_counted && newest_ + 1 - rests_[last].frame == length_ &&
      now - heard_ > patience_ / 2 && at + on_beat == last && is_a_period(inside->ended - began);
  if (keeps_beat || has_settled || follows_pause || has_stopped_after_burst) return inside->frame;

  const bool is_back = is_last_counted && whole_bursts_before(last) > 0 && at + on_beat < last;
  const bool has_no_bursts = newest_ - rests_[last].frame >= 2 * length_;
  if (is_back || has_no_bursts || is_overdue) return counted;
  return std::nullopt;
}

}  // namespace trainline
