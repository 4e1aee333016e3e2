#include "sources/burst_phase.h"

#include <algorithm>
#include <bitset>
#include <map>
#include <ranges>
#include <utility>

#include "sources/burst.h"

namespace trainline {
namespace {

using Frames = std::span<const BurstPhase::Frame>;

constexpr std::size_t kCells = 16;
constexpr std::size_t kEnoughTrains = 16;
constexpr unsigned kEnoughAmongRushes = 6;
constexpr int kMostEvenness = 16;
constexpr Duration kTimeToSetUp = 1s;  // After such a pause, frames may come in another way.

Frames below(Frames frames, std::int64_t number) {
  return {frames.begin(), std::ranges::lower_bound(frames, number, {}, &BurstPhase::Frame::number)};
}

std::size_t cells_in(Frames frames) {
  std::bitset<kCells> cells;
  for (const BurstPhase::Frame& it : frames) cells.set(it.cell);
  return cells.count();
}

// How many of the first frames have cells that count up, or down, as in a JUNGFRAU's burst.
std::size_t cells_in_order(Frames frames) {
  const auto step_to = [&](std::size_t at) {
    return (frames[at].cell + kCells - frames[at - 1].cell) % kCells;
  };
  if (frames.size() < 2 || (step_to(1) != 1 && step_to(1) != kCells - 1)) return 1;
  std::size_t count = 1;
  while (count < std::min(frames.size(), kCells) && step_to(count) == step_to(1) &&
         frames[count].number == frames[count - 1].number + 1) {
    ++count;
  }
  return count;
}

// Two cells are in order whichever comes first, and so are all 16.
bool are_one_burst(Frames frames) {
  return frames.size() > 2 && frames.size() < kCells && cells_in_order(frames) == frames.size();
}

}  // namespace

std::optional<BurstPhase::End> BurstPhase::find_end(Frames frames, std::int64_t start,
                                                    Instant now) {
  if (frames.back().number + 1 < start + length_) return std::nullopt;
  const Counted oldest = count_off(frames, start, now);
  std::optional<End> end = end_by_cells(frames, start, oldest);
  const bool may_go_on =
      !is_rest(oldest.after, {}) && cells_in_order(frames) == frames.size() && frames.size() > 1;
  if (!end && may_go_on && !has_waited_enough(frames, oldest, now)) return std::nullopt;
  if (!end && oldest.is_whole && are_one_burst(oldest.frames)) end = End{start + length_};
  if (std::max(oldest.before, oldest.inside) > kTimeToSetUp) has_paused_ = true;
  if (!end && goes_on_evenly(frames, start, now)) end = End{start + length_};
  if (!end) end = end_by_arrivals(frames, start, now);
  if (!end) return std::nullopt;

  const Frames train = below(frames, end->frame);
  const std::size_t cells = cells_in(train);
  // The order of the cells can change only between bursts.
  const bool follows_rest = train.front().number == last_.number + 1 && is_rest(oldest.before, {});
  const bool may_begin_late = first_cell_ && train.front().cell != first_cell_ && !follows_rest;
  last_ = train.back();
  is_astray_ = end->is_astray;
  if (std::cmp_less_equal(length_, kCells) && cells > 1 &&
      (cells < train.size() || may_begin_late)) {
    end->is_astray = true;
  }
  if (end->is_astray || !oldest.is_whole || end->frame != start + length_) return end;
  follow_evenness(oldest);
  first_cell_ = cells == train.size() ? std::optional(train.front().cell) : std::nullopt;
  const Duration interval =
      train.front().arrived - std::exchange(sound_arrived_, train.front().arrived);
  if (is_rest(oldest.before, oldest) && is_rest(oldest.after, oldest)) {
    pace_ = std::min(std::max(interval, std::exchange(interval_, interval)), detector_.beat.period);
  }
  return end;
}

// A rush shows nothing.
void BurstPhase::follow_evenness(const Counted& train) {
  const Duration each = pace_ / length_;
  const auto is_odd = [&](Duration wait) { return abs(wait - each) > each * 3 / 5; };
  const auto odd = std::ranges::adjacent_find(
      train.frames,
      [&](const Frame& one, const Frame& next) { return is_odd(next.arrived - one.arrived); });
  const bool is_on_pace = odd == train.frames.end() && !is_odd(train.before);
  if (is_on_pace || (evenness_ >= 0 && is_spaced(train))) {
    evenness_ = std::clamp(evenness_ + 1, 1, kMostEvenness);
    has_paused_ = train.inside > kTimeToSetUp;
  } else if (evenness_ >= 0 && std::max(train.before, train.inside) >= least_rest()) {
    --evenness_;
  }
}

// No burst has a part in it, however slow or uneven the triggers are.
bool BurstPhase::is_spaced(const Counted& train) const {
  const Duration least = std::max(pace_ / length_ * 3 / 4, least_rest());
  const auto are_close = [&](const Frame& one, const Frame& next) {
    return next.arrived - one.arrived < least;
  };
  return train.is_whole && train.before >= least &&
         std::ranges::adjacent_find(train.frames, are_close) == train.frames.end();
}

// After a pause the frames must show it again. If they were held up, later ones can.
bool BurstPhase::goes_on_evenly(Frames frames, std::int64_t start, Instant now) const {
  if (evenness_ > 0 && !has_paused_) return true;
  if (evenness_ < 0 || is_astray_) return false;
  const std::int64_t end = evenness_ > 0 ? frames.back().number + 1 : start + length_;
  for (std::int64_t from = start; from + length_ <= end; from += length_) {
    const Counted train = count_off(frames, from, now);
    if (is_spaced(train) && train.after >= least_rest()) return true;
  }
  return false;
}

BurstPhase::Counted BurstPhase::count_off(Frames frames, std::int64_t start, Instant now) const {
  const std::size_t first = below(frames, start).size();
  const std::size_t end = below(frames, start + length_).size();
  Counted train{frames.subspan(first, end - first), std::cmp_equal(end - first, length_)};
  if (first == end) return train;
  train.before = frames[first].arrived - (first == 0 ? last_.arrived : frames[first - 1].arrived);
  for (std::size_t at = first + 1; at < end; ++at) {
    const Duration wait = frames[at].arrived - frames[at - 1].arrived;
    if (wait <= train.inside) continue;
    train.inside = wait;
    train.rests_at = at - first;
  }
  train.is_followed = end < frames.size();
  train.after = (train.is_followed ? frames[end].arrived : now) - frames[end - 1].arrived;
  return train;
}

// Frames that come sooner are a burst's, or were held up.
Duration BurstPhase::least_rest() const {
  return std::min(detector_.beat.period / length_ / 4, kMostReordering);
}

bool BurstPhase::is_rest(Duration wait, const Counted& train) const {
  return wait >= std::max(least_rest(), std::min(train.inside, detector_.beat.period) / 2);
}

bool BurstPhase::is_crooked(const Counted& train) const {
  return train.is_followed && train.inside >= least_rest() && !is_rest(train.after, train);
}

// It may be two short bursts, whatever follows.
bool BurstPhase::is_wide(const Counted& train) const {
  return train.inside >= least_rest() && train.inside > pace_ * 4 / 5;
}

bool BurstPhase::has_waited_enough(Frames frames, const Counted& oldest, Instant now) const {
  const Duration waited = now - oldest.frames.back().arrived;
  const auto trains = (frames.back().number + 1 - frames.front().number) / length_;
  return waited > std::max(detector_.buffer * 2 / 3, detector_.beat.period * 3 / 2) ||
         trains >= kMostTrains ||
         (std::cmp_greater_equal(trains, kEnoughTrains) && waited > kMostReordering);
}

// A stall leaves later bursts on the beat. Bursts of other lengths that add up to trains do not.
bool BurstPhase::is_off_beat(const Counted& torn, const Counted& later) const {
  const Frame& first = torn.frames.front();
  const Frame& next = later.frames.front();
  const Duration due = pace_ * ((next.number - first.number) / length_);
  return torn.inside > pace_ / 2 && 4 * later.inside < std::min(later.before, later.after) &&
         next.arrived - first.arrived - due > pace_ / 2;
}

// Of a burst whose cells show it to be short or long.
std::optional<BurstPhase::End> BurstPhase::end_by_cells(Frames frames, std::int64_t start,
                                                        const Counted& oldest) const {
  if (std::cmp_greater(length_, kCells)) return std::nullopt;
  const std::uint8_t cell = frames.front().cell;
  // The count has gone wrong among frames that were lost.
  for (std::size_t at = 1; cell != first_cell_ && at < oldest.frames.size(); ++at) {
    const Duration wait = frames[at].arrived - frames[at - 1].arrived;
    if (frames[at].cell == first_cell_ && wait >= least_rest()) return End{frames[at].number};
  }
  const auto again = std::ranges::find(frames.subspan(1), cell, &Frame::cell);
  if (again == frames.end()) return std::nullopt;
  if (again->number < start + length_) {
    const bool names_cells =
        cells_in(oldest.frames) > 1 || (cell == first_cell_ && is_wide(oldest));
    return names_cells ? std::optional(End{again->number}) : std::nullopt;
  }
  const std::ptrdiff_t count = again - frames.begin();
  const bool is_long = count > length_ && std::cmp_equal(cells_in_order(frames), count) &&
                       !is_rest(oldest.after, {});
  return is_long ? std::optional(End{again->number}) : std::nullopt;
}

std::optional<BurstPhase::End> BurstPhase::end_by_arrivals(Frames frames, std::int64_t start,
                                                           Instant now) const {
  const Counted oldest = count_off(frames, start, now);
  const std::int64_t end = start + length_;
  std::map<std::size_t, unsigned> crooked;  // By where they rest.
  unsigned rested = 0;
  bool has_rush = false;  // That shows a hold-up.
  bool has_doubt = false;
  for (std::int64_t from = start;
       from + length_ <= frames.back().number + 1 && from - start < kMostTrains * length_;
       from += length_) {
    const Counted train = count_off(frames, from, now);
    if (train.is_whole && is_crooked(train)) {
      ++crooked[train.rests_at];
      ++rested;
    } else if (train.is_whole && is_rest(train.after, train)) {
      // The end of a rush is enough to show that one stall was no more than that.
      const bool shows_phase = is_rest(train.before, train) || (rested <= 1 && !is_astray_);
      const bool is_doubted = from != start && !has_rush && is_off_beat(oldest, train);
      has_doubt = has_doubt || is_doubted;
      // It may be the later train that is off the beat, unless the next keeps to its own.
      const bool keeps_beat = train.is_followed && abs(train.after - pace_) < pace_ / 8;
      if (shows_phase && !is_wide(train) && (!is_doubted || keeps_beat)) {
        return End{end, is_doubted || (is_astray_ && from != start)};
      }
      ++rested;
    }
    has_rush = has_rush || (train.is_whole && std::max(train.before, train.inside) < least_rest());
    if (is_astray_ && from != start) return end_of_shifted(frames, oldest, start);
  }
  if (!has_waited_enough(frames, oldest, now)) return std::nullopt;
  for (const unsigned trains : crooked | std::views::values) {
    if (4 * trains >= 3 * rested && (!has_rush || trains >= kEnoughAmongRushes))
      return end_of_shifted(frames, oldest, start);
  }
  return End{end, is_astray_ || (has_doubt && !has_rush)};
}

// The count begins anew after the rest, if the cells agree that a burst does.
BurstPhase::End BurstPhase::end_of_shifted(Frames frames, const Counted& oldest,
                                           std::int64_t start) const {
  const auto next = start + static_cast<std::int64_t>(oldest.rests_at);
  const Frames burst = below(frames, next + length_).subspan(below(frames, next).size());
  const bool begins_burst = oldest.is_whole && is_crooked(oldest) && std::ssize(burst) == length_ &&
                            cells_in(burst) == burst.size() &&
                            (burst.front().cell == first_cell_ || are_one_burst(burst));
  return begins_burst ? End{next} : End{start + length_, true};
}

}  // namespace trainline
