#include "supplier/id_watch.h"

#include <algorithm>

#include "catalog/trigger_time.h"

namespace trainline {
namespace {

constexpr Duration kNewsWithin = 1s;
constexpr std::size_t kMostSteps = 64;

WallTime newest_time(const Run& run) { return run.settings.beat.trigger_of(run.newest_decided); }

}  // namespace

void IdWatch::note(const Anchor& newest) {
  if (newest_ && newest.train <= newest_->train && newest.time <= newest_->time) return;
  if (newest_ && newest.train == newest_->train) paused_at_ = newest.train;
  if (newest_ && newest.train < newest_->train) {
    if (newest.train == paused_at_)
      return;  // From a control node that has yet to see the pause end.
    if (steps_back_.size() == kMostSteps) steps_back_.erase(steps_back_.begin());
    steps_back_.push_back({*newest_, newest});
  }
  if (!newest_ || newest.train != newest_->train) newest_since_ = newest.time;
  newest_ = newest;
}

bool IdWatch::Step::may_follow(const Beat& beat, TrainId train, WallTime handed_in,
                               Duration late) const {
  const Beat old = beat.from(before);
  return train <= old.train_at(after.time) && handed_in <= old.trigger_of(train) + late;
}

bool IdWatch::approaches(const Beat& beat, TrainId train, WallTime handed_in, Duration late) const {
  // A silent detector's last train is reported with the present time.
  if (!newest_ || newest_->time - newest_since_ > beat.period) return false;
  return std::ranges::none_of(steps_back_, [&](const Step& step) {
    return handed_in <= step.after.time || step.may_follow(beat, train, handed_in, late);
  });
}

std::string_view IdWatch::doubt(const Run& run, TrainId train, WallTime handed_in,
                                Duration late) const {
  constexpr std::string_view kStepped =
      "the detector's IDs have jumped, so it may be of another trigger";
  const Beat& beat = run.settings.beat;
  const WallTime trigger = decided_time(run, train).value_or(beat.trigger_of(train));
  if (train <= run.newest_decided && handed_in + kMostEarly < trigger) {
    return kTooEarly;
  }
  if (run.end_cause == EndCause::ids_jumped && handed_in > newest_time(run) + beat.period / 2) {
    return kStepped;
  }
  for (const Step& step : steps_back_) {
    const auto& [before, after] = step;
    const bool may_be_old = step.may_follow(beat, train, handed_in, late);
    const bool may_be_new = handed_in > before.time + beat.period / 2 &&
                            handed_in + kMostEarly >= beat.from(after).trigger_of(train);
    const bool is_run_new = beat.trigger_of(run.first) > before.time;
    if (is_run_new ? may_be_old : may_be_new) return kStepped;
  }
  return {};
}

// A front-end believes a step once the next train has come. No step casts doubt on what was handed
// in within half a period of the train before it.
bool IdWatch::would_know(const Run& run, WallTime handed_in, Duration in_touch_for) {
  return (run.tally.total() != 0 && newest_time(run) + run.settings.beat.period / 2 >= handed_in) ||
         in_touch_for > 2 * run.settings.beat.period + kNewsWithin;
}

}  // namespace trainline
