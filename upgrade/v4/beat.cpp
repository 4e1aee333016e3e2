#include "v4/beat.h"

#include <algorithm>

namespace trainline::v4 {
namespace {

// Half of what nanoseconds can count, so that an ID far from any anchor overflows nothing.
constexpr Duration kFurthest = Duration::max() / 2;

}  // namespace

TrainId Beat::train_at(WallTime time) const {
  if (anchors.empty())
    return TrainId{static_cast<std::uint64_t>(time.time_since_epoch() / period) * step};
  const auto next = std::ranges::upper_bound(anchors, time, {}, &Anchor::time);
  if (next == anchors.begin()) {
    const std::uint64_t back = (next->time - time + pace_of(*next) - 1ns) / pace_of(*next);
    return next->train - std::min(back, raw(next->train) / step) * step;
  }
  const Anchor& last = *std::prev(next);
  const TrainId train = last.train + (time - last.time) / pace_of(last) * step;
  return next == anchors.end() ? train : std::min(train, next->train - step);
}

WallTime Beat::trigger_of(TrainId train) const {
  const auto span = [this](const Anchor& from, std::uint64_t trains) {
    const Duration pace = pace_of(from);
    return pace * static_cast<std::int64_t>(std::min<std::uint64_t>(trains, kFurthest / pace));
  };
  if (anchors.empty()) return WallTime{span({}, raw(train_from(train)) / step)};
  const auto next = std::ranges::upper_bound(anchors, train, {}, &Anchor::train);
  if (next == anchors.begin()) return next->time - span(*next, (next->train - train) / step);
  const Anchor& last = *std::prev(next);
  const WallTime time =
      last.time + span(last, train == last.train ? 0 : (train - last.train - 1) / step + 1);
  return next == anchors.end() ? time : std::min(time, next->time);
}

TrainId Beat::train_from(TrainId id) const {
  const std::uint64_t phase = anchors.empty() ? 0 : raw(anchors.back().train) % step;
  return id + (phase + step - raw(id) % step) % step;
}

void Beat::add(const Anchor& anchor) {
  std::erase_if(anchors, [&](const Anchor& it) {
    return it.train >= anchor.train || it.time >= anchor.time;
  });
  anchors.push_back(anchor);
}

Beat Beat::from(TrainId train) const {
  const auto next = std::ranges::upper_bound(anchors, train, {}, &Anchor::train);
  return {period, {next == anchors.begin() ? next : std::prev(next), anchors.end()}, step};
}

}  // namespace trainline::v4
