#pragma once

#include <cstdint>
#include <optional>

#include "catalog/run.h"

namespace trainline {

// When trains were triggered.
//
// - In a run whose detector has its own IDs, a train's time is in its verdict, and nowhere else.
//   The run's beat follows the verdicts, and is only an estimate to schedule by.
// - In other runs, and in all of releases up to 0.4.0, the beat gives the time.

// `offset` is that of a train in the verdict's block.
inline WallTime trigger_time(const RunSettings& run, const Verdict& verdict,
                             std::uint32_t offset = 0) {
  const BlockTrain own = verdict.at(offset);
  return own.time_quality == TimeQuality::scheduled
             ? run.beat.trigger_of(verdict.train + std::uint64_t{offset} * run.beat.step)
             : own.triggered_at;
}

// Of a train whose verdict the catalog still has.
std::optional<WallTime> decided_time(const Run& run, TrainId train);

// Gives each of its trains that needs a time, and has none, one that lies between its neighbours'.
void estimate_time(const Run& run, Verdict& verdict);

// For the catalog, once the verdict is the run's: brings its beat and `out_of_step` up to date.
void follow_verdict(Run& run, const Verdict& verdict);

// The newest train by `now`, as far as the catalog can tell. It does not run on through a pause.
TrainId newest_train(const Run& run, WallTime now);

// Whether some of its trains may be triggered at or after `time`. If its detector has its own IDs,
// that is so until it has been ended, or its last train has a verdict.
bool has_triggers_left(const Run& run, WallTime time);

}  // namespace trainline
