#pragma once

#include <map>

#include "catalog/run.h"

// A train that lacks a required track is partial. No verdict says so, since the run's own would
// then wait for the track. The run and those tracks each note their trains that are not complete,
// and these are compared, counted and forgotten once all of them have got that far.
namespace trainline {

// Of a verdict that the run or track has just taken.
void note_flaws(Run& run, const Verdict& verdict);
// For a run with `settings.required`, which is among `runs`.
void compare_with_required(Run& run, std::map<RunId, Run>& runs);

// The run's tally as users see it.
inline Tally tally_with_required(const Run& run) {
  Tally tally = run.tally;
  tally.complete -= run.lacking_required;
  tally.partial += run.lacking_required;
  return tally;
}

// Whether the track's source is due for this train of its run, even if the track has ended early.
inline bool is_due(const Run& track, TrainId train) {
  const std::uint64_t phase = track.settings.source ? track.settings.source->offset
                                                    : raw(track.settings.beat.train_from(train));
  const std::uint64_t step = track.settings.source ? track.settings.source->step : track.step();
  return raw(train) % step == phase % step;
}

}  // namespace trainline
