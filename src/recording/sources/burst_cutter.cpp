#include "sources/burst_cutter.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "sources/burst.h"

namespace trainline {
namespace {

constexpr std::size_t kMostPast = 64;
constexpr Duration kLookEvery = 1ms;
constexpr std::uint64_t kFrameNumbers = 1ULL << 62U;  // So that their differences fit.
constexpr int kRestOverSpacing = 4;

// These are for packets with no timestamps, where a hold-up on the way looks like a rest.
constexpr unsigned kRestsToBelieve = 3;
constexpr unsigned kSurelyPrompt = 8;  // After so many bursts on the beat, none is under way.
constexpr Duration kLongestHoldUp = 700ms;
constexpr std::int64_t kEvenGapWeight = 4;  // Any other gap takes 1 off.
constexpr std::int64_t kEvenFrom = 20;
constexpr std::int64_t kSurelyEven = 64;  // It then holds for as long as any gaps are even.

}  // namespace

BurstCutter::BurstCutter(const DetectorConfig& detector, Sink sink)
    : length_(detector.shape.frames),
      step_(detector.beat.step),
      period_(detector.beat.period),
      patience_(detector.buffer / 2),
      sink_(std::move(sink)) {}

std::optional<TrainId> BurstCutter::train_from(std::int64_t frame) const {
  if (frame < 1) return std::nullopt;
  return TrainId{static_cast<std::uint64_t>((frame - 1) / length_ + 1) * step_};
}

std::optional<TrainId> BurstCutter::guess_train(std::uint64_t frame) const {
  return train_from(start_of(static_cast<std::int64_t>(frame % kFrameNumbers)));
}

void BurstCutter::add(const jungfrau::Header& header, const Packet& packet) {
  const Moment moment{static_cast<std::int64_t>(header.frame % kFrameNumbers), packet.arrived,
                      header.time};
  const Instant now = packet.arrived;
  const bool begins_anew = moment.frame == 1 && now - heard_ > kMostReordering && !past_.empty() &&
                           past_.front().first > 1;
  for (const Past& past : past_) {
    if (begins_anew || now - past.at > 2 * patience_) break;
    if (past.first <= moment.frame && moment.frame < past.end) return sink_(packet, past.cut);
  }
  // The counter has been set back, so nothing will follow the frames that are held.
  while (!held_.empty() && moment.frame < start_of(held_.begin()->first) &&
         now - heard_ > kMostReordering) {
    cut_before(start_of(held_.begin()->first) + length_, now);
  }
  if (begins_anew) past_.clear();
  heard_ = now;
  if (held_.empty()) held_since_ = now;
  const auto [frame, is_new] = held_.try_emplace(moment.frame, Frame{moment});
  frame->second.packets.push_back(packet);
  if (!is_new) return;
  learn_from(moment);
  looked_ = {};
  advance(now);
}

void BurstCutter::advance(Instant now) {
  if (now - looked_ < kLookEvery) return;
  looked_ = now;
  if (is_even()) phase_ = 1;
  while (!held_.empty()) {
    std::optional<std::int64_t> end = is_even() ? end_by_count(now) : end_by_rests(now);
    if (end && !is_even() && !has_stamps_) end = end_in_long_burst(*end, now);
    if (!end) return;
    cut_before(*end, now);
  }
}

void BurstCutter::learn_from(const Moment& moment) {
  const std::optional<Moment> last = std::exchange(last_, moment);
  if (!last) return;
  has_stamps_ = moment.stamp != last->stamp || (has_stamps_ && moment.stamp != 0);
  if (moment.frame != last->frame + 1) return;
  const Duration gap = between(*last, moment);
  const bool is_spread = abs(gap - period_ / length_) <= period_ / length_ * 15 / 100;
  if (has_stamps_) {
    evenness_ = is_spread ? evenness_ + 1 : 0;
  } else if (is_spread) {
    evenness_ = std::min(evenness_ + kEvenGapWeight, kSurelyEven);
    spread_at_ = moment.arrived;
  } else if (moment.arrived - spread_at_ > patience_ + period_) {
    evenness_ = 0;  // The detector may have been set up anew.
  } else if (evenness_ > 0 && evenness_ < kSurelyEven) {
    --evenness_;
  }
}

// A module's clock starts again with each acquisition, which makes this very long.
Duration BurstCutter::between(const Moment& earlier, const Moment& later) const {
  if (!has_stamps_) return later.arrived - earlier.arrived;
  return jungfrau::time_of(later.stamp - earlier.stamp);
}

bool BurstCutter::is_rest(const Moment& earlier, const Moment& later) const {
  const std::int64_t lost = std::min(later.frame - earlier.frame - 1, length_);
  return between(earlier, later) > shortest_rest() + period_ / length_ * lost;
}

Duration BurstCutter::shortest_rest() const {
  const Duration even = period_ / length_;
  return has_stamps_ ? even * 115 / 100 : std::max(period_ / 4, even * 3 / 2);
}

bool BurstCutter::is_even() const {
  return length_ == 1 || evenness_ >= (has_stamps_ ? length_ : kEvenFrom);
}

bool BurstCutter::is_on_beat(Duration interval) const {
  return abs(interval - period_) < period_ / 4;
}

bool BurstCutter::is_quiet(Instant now) const {
  return now - heard_ > std::min(std::max(kMostReordering, shortest_rest()), patience_);
}

std::int64_t BurstCutter::start_of(std::int64_t frame) const {
  return frame - ((frame - phase_) % length_ + length_) % length_;
}

// These two give the frame after the oldest burst that is held, once that is known.
std::optional<std::int64_t> BurstCutter::end_by_count(Instant now) const {
  const std::int64_t end = start_of(held_.begin()->first) + length_;
  const bool is_over = held_.rbegin()->first + 1 >= end || now - heard_ > patience_ + period_;
  return is_over ? std::optional(end) : std::nullopt;
}

// Without timestamps, a rest where none should be is believed only if more follow on the beat.
// If instead the next ones are in their places and in time, the packets were only held up.
std::optional<std::int64_t> BurstCutter::end_by_rests(Instant now) const {
  const Moment& first = held_.begin()->second.moment;
  const std::int64_t start = start_of(first.frame);
  const std::int64_t usual = start + length_;
  const Moment* odd = nullptr;  // The frame after the first rest that is out of place.
  unsigned odd_rests = 0;
  unsigned usual_rests = 0;  // Since the last odd one.
  unsigned beats = 0;        // Bursts in a row that were equally long, and a period apart.
  std::int64_t frames_before = 0;
  const Moment* rested = &first;
  bool is_ragged = false;  // Some rest was neither on the beat nor a pause.
  Duration spacing{};      // The longest time between two frames so far.
  const Moment* last = &first;
  for (auto it = std::next(held_.begin()); it != held_.end(); ++it) {
    const Moment& next = it->second.moment;
    const Moment& before = *std::exchange(last, &next);
    const bool is_hole = next.frame > before.frame + 1;
    if (is_hole && now - next.arrived <= kMostReordering) return std::nullopt;
    const bool is_in_place = start_of(next.frame) > before.frame;
    // Triggers that are close together leave little rest, but it stands out, and is where it is
    // due.
    const bool is_short_rest =
        has_stamps_ && &before != &first && between(before, next) > kRestOverSpacing * spacing;
    if (!is_rest(before, next) && !((is_hole || is_short_rest) && is_in_place)) {
      spacing = std::max(spacing, between(before, next));
      const bool catches_up = odd != nullptr && !is_wary_ &&
                              between(first, *odd) < kLongestHoldUp &&
                              next.frame - rested->frame >= std::max(length_, odd->frame - start);
      if (catches_up) return usual;
      continue;
    }
    if (has_stamps_) return is_in_place ? start_of(before.frame) + length_ : next.frame;
    const std::int64_t frames = next.frame - rested->frame;
    const Duration interval = between(*std::exchange(rested, &next), next);
    if (std::exchange(frames_before, frames) != frames) beats = 0;
    beats = is_on_beat(interval) ? beats + 1 : 0;
    is_ragged |= !is_on_beat(interval) && interval < kLongestHoldUp;
    const bool is_in_time =
        (between(first, next) + period_ / 2) / period_ <= (next.frame - start) / length_;
    if (is_in_place && (odd == nullptr || is_in_time)) {
      if (++usual_rests > ((odd != nullptr && !is_ragged) || is_wary_ ? 1 : 0)) return usual;
    } else {
      if (odd == nullptr) odd = &next;
      if (++odd_rests >= kRestsToBelieve && beats >= kRestsToBelieve) return odd->frame;
      usual_rests = 0;
    }
  }
  if (odd != nullptr) {
    if (now - odd->arrived <= patience_) return std::nullopt;
    const bool was_held_up = (usual_rests != 0 && odd_rests == 1) ||
                             (is_ragged && between(first, *odd) < kLongestHoldUp);
    return was_held_up && !is_wary_ ? usual : odd->frame;
  }

  // A burst that is short so far waits for the next frame, which tells whether it has ended.
  const std::int64_t end = last->frame + 1;
  const bool is_overdue = now - first.arrived > patience_;
  if (end < usual) return std::nullopt;
  if (has_stamps_) {
    const bool is_endless = between(first, *last) > 2 * period_;
    if ((is_quiet(now) && (end == usual || end - first.frame >= length_)) || is_endless) return end;
    return is_overdue && end - start > 2 * length_ ? std::optional(end) : std::nullopt;
  }
  if (is_quiet(now) && is_overdue && (is_wary_ || end - first.frame == length_)) return end;
  const bool is_over = is_overdue || (is_quiet(now) && !is_wary_ && start_of(end) == end);
  return is_over ? std::optional(usual) : std::nullopt;
}

// Or before a hole, or the last that has come.
const BurstCutter::Moment& BurstCutter::last_before_rest(std::int64_t frame) const {
  const Moment* last = &held_.at(frame).moment;
  for (auto it = held_.upper_bound(frame); it != held_.end(); ++it) {
    if (it->first != last->frame + 1 || is_rest(*last, it->second.moment)) break;
    last = &it->second.moment;
  }
  return *last;
}

// Frames that go on past `usual` with no rest are trains that catch up, or one burst of several
// trains' length. Packets are never early, so it is the latter if no time is there to be caught up.
std::optional<std::int64_t> BurstCutter::end_in_long_burst(std::int64_t usual, Instant now) const {
  const Moment& first = held_.begin()->second.moment;
  if (usual != first.frame + length_ || !held_.contains(usual) ||
      between(first, held_.at(usual).moment) > period_ / 2) {
    return usual;
  }
  const Duration gap = past_.empty() ? Duration::max() : first.arrived - past_.front().began;
  if (gap < period_ / 2) return usual;
  const std::int64_t end = last_before_rest(first.frame).frame + 1;
  const std::int64_t frames = end - first.frame;
  if (end == usual || frames % length_ != 0) return usual;
  const bool is_steady = steady_ >= kSurelyPrompt && is_on_beat(gap);
  if (!past_.empty() && is_on_beat(gap)) {
    const bool is_early = is_steady && behind_ + period_ / 2 < period_ * (frames / length_ - 1);
    if (is_early || std::cmp_equal(past_.front().cut.misfit, frames)) return end;
  } else if (gap < period_ * (frames / length_ + 2)) {
    return usual;
  }
  // After a pause, only the next bursts tell.
  if (!held_.contains(end)) {
    return now - first.arrived > period_ * 5 / 4 ? std::optional(usual) : std::nullopt;
  }
  const std::int64_t next_end = last_before_rest(end).frame + 1;
  const Moment& next = held_.at(end).moment;
  if (!is_on_beat(between(first, next)) || next_end - end > frames) return usual;
  // Had a steady delay ended, the next burst would be back on the beat from before it.
  if (is_steady &&
      !is_on_beat(behind_ + gap + between(first, next) - period_ * (frames / length_))) {
    return end;
  }
  const auto third = held_.lower_bound(next_end);
  const Duration rest = (third == held_.end() ? now : third->second.moment.arrived) - next.arrived;
  if (third == held_.end() && rest <= kLongestHoldUp) return std::nullopt;
  if (next_end - end != frames || !(is_on_beat(rest) || rest > kLongestHoldUp)) return usual;
  // Two hold-ups can look the same, but only while there is time to catch up.
  const bool has_caught_up = third != held_.end() && !past_.empty() &&
                             is_on_beat(third->second.moment.arrived - past_.front().began -
                                        period_ * (2 * frames / length_));
  if (!has_caught_up) return end;
  const std::int64_t third_end = last_before_rest(third->first).frame + 1;
  if (third_end > held_.rbegin()->first && !is_quiet(now)) return std::nullopt;
  return third_end - next_end == frames ? end : usual;
}

void BurstCutter::cut_before(std::int64_t end, Instant now) {
  const std::int64_t first = held_.begin()->first;
  const std::int64_t start = start_of(first);
  const bool lost_none = !past_.empty() && past_.front().end == first;
  Cut cut{train_from(std::max(start, end - length_))};
  if (cut.id == train_from(end)) cut.id.reset();
  if (end - first > length_ || (lost_none && end - first < length_)) cut.misfit = end - first;
  is_wary_ = end != start + length_;
  phase_ = end;
  const Instant began = held_.begin()->second.moment.arrived;
  steady_ = !past_.empty() && is_on_beat(began - past_.front().began) ? steady_ + 1 : 0;
  if (lost_none) behind_ += began - past_.front().began - period_;
  if (behind_ < period_ / 4 || behind_ > kLongestHoldUp) behind_ = {};
  past_.push_front({start, end, began, now, cut});
  if (past_.size() > kMostPast) past_.pop_back();
  while (!held_.empty() && held_.begin()->first < end) {
    for (const Packet& packet : held_.begin()->second.packets) sink_(packet, cut);
    held_.erase(held_.begin());
  }
  held_since_ = Instant::max();
  for (const Frame& frame : held_ | std::views::values) {
    held_since_ = std::min(held_since_, frame.moment.arrived);
  }
}

}  // namespace trainline
