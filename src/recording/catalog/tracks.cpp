#include "catalog/tracks.h"

#include <algorithm>
#include <numeric>

#include "catalog/catalog.h"
#include "catalog/trigger_time.h"

namespace trainline {
namespace {

// A source's block costs the hall as much as a module's, so it spans several of the run's cells.
constexpr std::uint32_t kCellsInSourcesCell = 8;

std::optional<TrainId> first_due(const Run& run, const SourceSpec& source) {
  for (std::uint32_t number = 0; number < source.step; ++number) {
    const TrainId train = run.train_number(number);
    if (run.contains(train) && raw(train) % source.step == source.offset) return train;
  }
  return std::nullopt;
}

// `due` is its first train, if it has any.
Run begin_track(const Run& run, unsigned index, const RunSettings& settings,
                std::optional<TrainId> due) {
  const TrainId first = due.value_or(run.first);
  Run track{.id = track_id(run.id, index),
            .request = run.request,
            .settings = settings,
            .first = first,
            .undecided = first,
            .newest_decided = first - 1};
  if (!due) track.last = first - 1;
  if (due && run.last) track.last = *run.last - (*run.last - first) % track.step();
  track.unread = first;
  track.uid = run_uid(track.id, run.request, first);
  track.tunings = {Tuning{}};
  track.missing_by_module.resize(settings.shape.modules);
  if (settings.dark) track.constants.resize(settings.shape.modules);
  return track;
}

}  // namespace

std::uint32_t trains_per_due(const RunSettings& run, const SourceSpec& source) {
  return source.step / std::gcd(source.step, run.beat.step);
}

Run make_track(const Run& run, unsigned index, const SourceSpec& source) {
  const RunSettings& whole = run.settings;
  const std::optional<TrainId> due = first_due(run, source);
  const TrainId first = due.value_or(run.first);
  const std::uint32_t every = trains_per_due(whole, source);
  RunSettings settings{
      .shape = {.modules = 1,
                .frames = static_cast<std::uint32_t>(source.arrays.size()),
                .rows = 1,
                .cols = 1},
      .beat = {whole.beat.period * every,
               {{first, whole.beat.trigger_of(first)}},
               whole.beat.step * every},
      .trains_per_file = std::clamp(whole.trains_per_file / every, 1U, kMostTrainsPerFile),
      .builders = whole.builders,
      .storage = whole.storage,
      .redundancy = whole.redundancy,
      .labels = whole.labels,
      .protection = whole.protection,
      .identified_by = whole.identified_by,
      .source = source,
      .required = source.required};
  if (whole.has_blocks()) {
    settings.block_trains = std::min({kCellsInSourcesCell * whole.block_trains / every,
                                      settings.trains_per_file, kMostBlockTrains});
    settings.trains_per_file -= settings.trains_per_file % settings.cell_trains();
  }
  return begin_track(run, index, settings, due);
}

Run make_track(const Run& run, unsigned index, const RunSettings& detector) {
  const TrainId first = detector.beat.train_from(run.first);
  const bool is_due = first <= run.last.value_or(first);
  return begin_track(run, index, detector, is_due ? std::optional(first) : std::nullopt);
}

const Run* part_for(const Catalog& catalog, RunId run, DetectorId detector) {
  const Run* whole = catalog.find(run);
  if (whole == nullptr || whole->settings.shape.detector == detector) return whole;
  for (const RunId id : track_ids(*whole)) {
    const Run* track = catalog.find(id);
    if (is_detector_track(*track) && track->settings.shape.detector == detector) return track;
  }
  return nullptr;
}

bool is_of_detector(const Catalog& catalog, RunId id, DetectorId detector) {
  if (detector == DetectorId{} || !is_track(id)) return detector == DetectorId{} && !is_track(id);
  const Run* track = catalog.find(id);
  return track != nullptr && track->settings.shape.detector == detector;
}

TrainId earliest_end(const Catalog& catalog, const Run& run) {
  TrainId end = run.newest_decided;
  for (const RunId id : track_ids(run)) {
    const Run& track = *catalog.find(id);
    if (track.tally.total() != 0) end = std::max(end, run.train_from(track.newest_decided));
  }
  return end;
}

std::vector<RunId> track_ids(const Run& run) {
  std::vector<RunId> ids;
  for (unsigned index = 0; !run.deleted && index < run.settings.tracks; ++index) {
    ids.push_back(track_id(run.id, index));
  }
  return ids;
}

std::vector<RunId> with_tracks(const Run& run) {
  std::vector<RunId> ids = track_ids(run);
  ids.insert(ids.begin(), run.id);
  return ids;
}

// It counts back from a later train, as the detector may have paused since an earlier one.
std::optional<WallTime> latest_trigger(const Beat& beat, TrainId train) {
  const auto next = std::ranges::lower_bound(beat.anchors, train, {}, &Anchor::train);
  if (next == beat.anchors.end()) return std::nullopt;
  return beat.from(*next).trigger_of(train);
}

std::optional<WallTime> latest_trigger(const Run& run, TrainId train) {
  if (!run.settings.has_own_ids()) return run.settings.beat.trigger_of(train);
  if (train > run.newest_decided) return std::nullopt;
  if (const std::optional<WallTime> own = decided_time(run, train)) return own;
  return latest_trigger(run.settings.beat, train).value_or(run.settings.beat.trigger_of(train));
}

void take_time(const Run& run, const Run& track, Verdict& verdict) {
  if (!run.settings.has_own_ids()) return;
  const auto take = [&](TrainId train, auto& into) {
    const Verdict* own = run.verdict_of(train);
    into.time_quality =
        own != nullptr ? own->at(run.offset_in(*own, train)).time_quality : TimeQuality::estimated;
    into.triggered_at = latest_trigger(run, train).value_or(run.settings.beat.trigger_of(train));
  };
  if (verdict.block.count == 0) return take(verdict.train, verdict);
  for (std::uint32_t offset = 0; BlockTrain & train : verdict.block.trains) {
    take(verdict.train + offset++ * track.step(), train);
  }
}

}  // namespace trainline
