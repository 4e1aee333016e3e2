#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "catalog/run.h"

namespace trainline {

// A detector's own IDs can go back, and one ID then names two triggers. This tells whether what a
// program has handed in under an ID must be of the trigger that a run has under it.
class IdWatch {
 public:
  // With such IDs, a train that is handed in this long before its trigger is of an earlier one.
  static constexpr Duration kMostEarly = 1s;
  static constexpr std::string_view kTooEarly = "it was handed in over a second before its trigger";

  // The hall's newest train.
  void note(const Anchor& newest);
  // Why it may be of another trigger, as far as is known yet. Empty if nothing says so.
  [[nodiscard]] std::string_view doubt(const Run& run, TrainId train, WallTime handed_in,
                                       Duration late) const;
  // Whether the IDs are still on their way to a train that is ahead of them. They are not if the
  // detector is silent, or if a step back may be what has put it ahead.
  [[nodiscard]] bool approaches(const Beat& beat, TrainId train, WallTime handed_in,
                                Duration late) const;
  // Whether a step that came before `handed_in` would be known. The control nodes have been
  // answering for `in_touch_for` since.
  [[nodiscard]] static bool would_know(const Run& run, WallTime handed_in, Duration in_touch_for);

 private:
  struct Step {
    Anchor before;
    Anchor after;

    // Whether the train may have been handed in for a trigger before the step.
    [[nodiscard]] bool may_follow(const Beat& beat, TrainId train, WallTime handed_in,
                                  Duration late) const;
  };

  std::optional<Anchor> newest_;
  WallTime newest_since_;
  std::optional<TrainId> paused_at_;  // The last train that stayed the newest while time went on.
  std::vector<Step> steps_back_;
};

}  // namespace trainline
