#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/trigger.h"

namespace trainline {

// A train that a module remembers.
struct PastTrain {
  // Even intervals differ from the first of them by at most this part of it, or this part of
  // `timestamp_tolerance`.
  static constexpr int kEvenToPace = 128;
  static constexpr int kEvenToTolerance = 8;

  TrainId train{};
  Duration stamp{};  // By the module's clock, if it has one.
  // Since the train before, and at most a period. With only a counter: to the next trigger.
  Duration pace{};
  Duration pause{};         // Since the train before, if that was several periods.
  WallTime arrived{};       // Less any delay that is known. Zero if it came in a rush.
  bool is_settled = false;  // Trains came at their own pace, so that no hold-up was under way.
  bool is_even = false;     // So were all intervals since the remembered train before it.

  bool operator==(const PastTrain&) const = default;
};

// What a fragment shows of its trigger. The builder compares the modules' (builder/step_check.h).
struct Evidence {
  WallTime triggered_at{};  // By the hall's time.
  bool is_time_doubtful = false;
  FrameHeader header;
  std::optional<Duration> span;    // From its first frame to its last, by the module's clock.
  std::vector<PastTrain> history;  // The IDs rise, and the last is this train's.
  // The first train since the module's clock, counter or IDs began anew. 0 if that was not seen.
  TrainId restarted_at{};
  bool is_new = false;  // It has not been found in step since it or its front-end began anew.
  std::optional<TrainId> out_since;  // It was found out of step then, and not in step since.
  bool is_id_unconfirmed =
      false;                // It was not the one that was due, and no train has borne it out.
  bool has_jumped = false;  // Its IDs have left the run's, and it has not been found in step since.
  std::vector<TrainId> forgotten;  // Only on its way: see protocol/block_evidence.h.
  WallTime last_arrived{};         // Its last frame, if `span` is over a period.

  bool operator==(const Evidence&) const = default;
};

// A builder's word to a front-end whose fragment was not in step, or had that yet to prove.
struct StepFinding {
  enum class Kind : std::uint8_t {
    in_step,
    out_of_step,
    astray,  // Most modules have not got to this ID.
  };

  TrainKey train;
  Kind kind{};
};

}  // namespace trainline
