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
constexpr std::int64_t kMostTrainsInBurst = 16;

}  // namespace

BurstCutter::BurstCutter(const DetectorConfig& detector, Sink sink)
    : detector_(detector),
      length_(detector.shape.frames),
      sink_(std::move(sink)),
      phase_(detector) {}

std::optional<TrainId> BurstCutter::train_from(std::int64_t frame) const {
  if (frame < 1) return std::nullopt;
  return TrainId{static_cast<std::uint64_t>((frame - 1) / length_ + 1) * detector_.beat.step};
}

std::optional<TrainId> BurstCutter::guess_train(std::uint64_t frame) const {
  return train_from(start_of(static_cast<std::int64_t>(frame % kFrameNumbers), last_end_.frame));
}

std::int64_t BurstCutter::start_of(std::int64_t frame, std::int64_t phase) const {
  return frame - ((frame - phase) % length_ + length_) % length_;
}

void BurstCutter::add(const jungfrau::Header& header, const Packet& packet) {
  const Moment moment{static_cast<std::int64_t>(header.frame % kFrameNumbers), packet.arrived,
                      header.time, header.cell()};
  const Instant now = packet.arrived;
  const bool follows_silence = now - heard_ > kMostReordering;
  const bool begins_anew =
      moment.frame == 1 && follows_silence && !past_.empty() && past_.front().first > 1;
  for (const Past& past : past_) {
    if (begins_anew || now - past.at > detector_.buffer) break;
    if (past.first <= moment.frame && moment.frame < past.end) return sink_(packet, past.cut);
  }
  // The counter has been set back, so nothing will follow the frames that are held.
  if (!held_.empty() && follows_silence && moment.frame <= held_.begin()->first - length_) {
    cut_before({held_.rbegin()->first + 1, last_end_.is_burst, true}, now);
  }
  if (begins_anew) past_.clear();
  if (begins_anew || (follows_silence && moment.frame <= newest_frame_ - length_)) {
    newest_frame_ = 0;
    if (detector_.trust_frame_counter) last_end_ = {1, true, last_end_.is_stop};
    phase_.forget();
  }
  newest_frame_ = std::max(newest_frame_, moment.frame);

  heard_ = now;
  if (held_.empty()) held_since_ = now;
  const auto [frame, is_new] = held_.try_emplace(moment.frame, Frame{moment});
  frame->second.packets.push_back(packet);
  if (!is_new) return;
  looked_ = {};
  advance(now);
}

void BurstCutter::advance(Instant now) {
  if (now - looked_ < kLookEvery) return;
  looked_ = now;
  while (!held_.empty()) {
    const std::optional<End> end = find_end(now);
    if (!end) return;
    cut_before(*end, now);
  }
}

// From one frame to the next. Nothing if the two are not of one burst.
std::optional<Duration> BurstCutter::spacing_in_burst(const Moment& earlier,
                                                      const Moment& later) const {
  const std::int64_t frames = later.frame - earlier.frame;
  const Duration spacing = jungfrau::time_of(later.stamp - earlier.stamp) / frames;
  if (frames >= length_ || spacing >= widest_spacing_in_burst(detector_, length_)) return {};
  return spacing;
}

bool BurstCutter::has_no_clock() const {
  const std::uint64_t stamp = held_.begin()->second.moment.stamp;
  return detector_.trust_frame_counter && stamp == held_.rbegin()->second.moment.stamp &&
         (stamp == 0 || held_.size() > 1);
}

std::optional<BurstCutter::End> BurstCutter::find_end_with_no_clock(Instant now) {
  const std::int64_t start = start_of(held_.begin()->first, last_end_.frame);
  if (held_.rbegin()->first + 1 < start + length_) return std::nullopt;
  std::vector<BurstPhase::Frame> frames;
  for (const auto& [number, frame] : held_) {
    frames.push_back({number, frame.moment.arrived, frame.moment.cell});
    if (number - start > BurstPhase::kMostTrains * length_) break;
  }
  const std::optional<BurstPhase::End> end = phase_.find_end(frames, start, now);
  if (!end) return std::nullopt;
  return End{.frame = end->frame, .is_burst = true, .is_astray = end->is_astray};
}

// Of the oldest train that is held, once that is known.
std::optional<BurstCutter::End> BurstCutter::find_end(Instant now) {
  const Moment& first = held_.begin()->second.moment;
  const std::int64_t counted = start_of(first.frame, 1) + length_;
  if (length_ == 1) return End{counted};
  if (has_no_clock()) return find_end_with_no_clock(now);

  const Moment* last = &first;
  std::optional<Duration> widest;  // Of the spacings so far, if these frames are a burst.
  for (const Frame& frame : held_ | std::views::drop(1) | std::views::values) {
    const Moment& next = frame.moment;
    const bool is_hole = next.frame > last->frame + 1;
    if (is_hole && now - next.arrived <= kMostReordering) return std::nullopt;
    const std::optional<Duration> spacing = spacing_in_burst(*last, next);
    if (widest) {
      // Triggers that are close together leave little rest, but it stands out where it is due.
      const Duration rest = kRestOverSpacing * *widest + detector_.beat.period / 100;
      const bool is_full = last->frame + 1 - first.frame == length_;
      if (!spacing || (is_full && (is_hole || *spacing > rest))) {
        return end_of_burst(first, *last, next);
      }
    } else if (spacing && last != &first) {
      return End{last->frame};
    } else if (!spacing && (is_hole || next.stamp < last->stamp) &&
               is_stop(detector_, next.frame - last->frame, last->stamp, next.stamp)) {
      return End{last->frame + 1, false, true};
    } else if (!spacing && next.frame >= counted) {
      return End{counted};
    }
    widest = std::max(widest, spacing);
    last = &next;
  }

  // No header says that a frame is the last. A train that is short so far waits for the next frame.
  const std::int64_t end = last->frame + 1;
  const bool is_quiet = now - heard_ > std::max(kMostReordering, 3 * widest.value_or(0ns));
  if (!widest) {
    // Among bursts, its last frame may be the first of one.
    return is_quiet && end == counted && !last_end_.is_burst ? std::optional(End{end})
                                                             : std::nullopt;
  }
  const bool is_endless = end - first.frame >= kMostTrainsInBurst * length_ ||
                          jungfrau::time_of(last->stamp - first.stamp) > 2 * detector_.beat.period;
  if (is_endless || (is_quiet && end - first.frame >= length_)) return End{end, true};
  return std::nullopt;
}

// The frames that are missing between `last` and `next` are this burst's as far as it lacks them.
BurstCutter::End BurstCutter::end_of_burst(const Moment& first, const Moment& last,
                                           const Moment& next) const {
  if (is_stop(detector_, next.frame - last.frame, last.stamp, next.stamp)) {
    return {last.frame + 1, true, true};
  }
  if (last.frame + 1 - first.frame >= length_) return {last.frame + 1, true};
  const std::int64_t usual = start_of(first.frame, last_end_.frame) + length_;
  return {std::min(next.frame, usual > last.frame ? usual : first.frame + length_), true};
}

void BurstCutter::cut_before(const End& end, Instant now) {
  const std::int64_t first = held_.begin()->first;
  const std::int64_t frames = end.frame - first;
  const std::int64_t start = start_of(first, end.is_burst ? last_end_.frame : 1);
  const bool lost_none = !past_.empty() && (last_end_.frame == first || last_end_.is_stop);
  Cut cut{train_from(std::max(start, end.frame - length_))};
  if (cut.id == train_from(end.frame)) cut.id.reset();
  if (frames > length_ || (lost_none && frames < length_)) cut.misfit = frames;
  cut.is_astray = end.is_astray;

  last_end_ = end;
  past_.push_front({std::clamp(end.frame - length_, start, first), end.frame, now, cut});
  if (past_.size() > kMostPast) past_.pop_back();
  while (!held_.empty() && held_.begin()->first < end.frame) {
    for (const Packet& packet : held_.begin()->second.packets) sink_(packet, cut);
    held_.erase(held_.begin());
  }
  held_since_ = Instant::max();
  for (const Frame& frame : held_ | std::views::values) {
    held_since_ = std::min(held_since_, frame.moment.arrived);
  }
}

}  // namespace trainline
