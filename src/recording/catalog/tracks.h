#pragma once

#include <optional>
#include <vector>

#include "catalog/run.h"

// A run records each of its further sources as a *track*. A track is a Run, whose trains are those
// of the run for which the source is due. It has its own verdicts, ranges and exports, so storage
// keeps it as it keeps any run, and no other source waits for it. It starts, stops, is labelled and
// is deleted with its run, and never outgrows it.
//
// - A program's track has `settings.source`, and one module. A train gets its verdict there only
//   once the run has decided that train or a later one.
// - A further detector's track has that detector's settings, tables, tunings and constants. It
//   waits for nothing of the run, so the run is never stopped before a train that it has decided.
namespace trainline {

class Catalog;

inline bool is_detector_track(const Run& run) { return is_track(run.id) && !run.settings.source; }

// The name of its source, or of its detector.
inline const std::string& source_name_of(const RunSettings& settings) {
  return settings.source ? settings.source->name : settings.detector_name;
}

// The source is due for one in so many of the run's trains, if for any.
std::uint32_t trains_per_due(const RunSettings& run, const SourceSpec& source);

// The track of a run that has just begun.
Run make_track(const Run& run, unsigned index, const SourceSpec& source);
Run make_track(const Run& run, unsigned index, const RunSettings& detector);

// The run itself or its track, whichever records that detector. Null if none does.
const Run* part_for(const Catalog& catalog, RunId run, DetectorId detector);

// Whether this run or track holds that detector's frames.
bool is_of_detector(const Catalog& catalog, RunId id, DetectorId detector);

// The lowest last train that a stop can give it.
TrainId earliest_end(const Catalog& catalog, const Run& run);

// None if the run has been deleted, or is a track itself.
std::vector<RunId> track_ids(const Run& run);
// The run first.
std::vector<RunId> with_tracks(const Run& run);

inline std::string_view outcome_in_track(bool is_saved) { return is_saved ? "stored" : "missing"; }

// The latest time at which the train can have been triggered. Nothing if a detector with its own
// IDs is not known to have reached it.
std::optional<WallTime> latest_trigger(const Run& run, TrainId train);
// The same for such a detector, by the trains that are known to have come.
std::optional<WallTime> latest_trigger(const Beat& beat, TrainId train);

// Gives a track's verdict the times that its trains have in `run`.
void take_time(const Run& run, const Run& track, Verdict& verdict);

}  // namespace trainline
