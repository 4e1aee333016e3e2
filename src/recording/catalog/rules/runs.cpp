// How runs start, stop and are deleted.

#include <algorithm>
#include <ranges>

#include "catalog/catalog.h"
#include "catalog/dark_runs.h"
#include "catalog/required.h"
#include "catalog/tracks.h"

namespace trainline {

namespace {

constexpr std::uint32_t kMostTrainsInRange = 65 * kMostBlockTrains;
constexpr std::size_t kMostRemembered = 1024;  // Deleted requests, and withdrawn ones.

void remember(std::vector<std::uint64_t>& requests, std::uint64_t request) {
  if (requests.size() >= kMostRemembered) requests.erase(requests.begin());
  requests.push_back(request);
}

bool can_have_its_tracks(const StartRun& start, RunId id) {
  const auto has_a_step = [&](const SourceSpec& source) {
    return std::uint64_t{source.step} * start.settings.beat.step <= UINT32_MAX;
  };
  std::set<DetectorId> detectors{start.settings.shape.detector};
  const auto is_another = [&](const RunSettings& it) {
    return is_usable(it) && !it.source && !it.imported && it.tracks == 0 &&
           detectors.insert(it.shape.detector).second;
  };
  return !is_track(id) && !start.settings.source && start.settings.shape.detector == DetectorId{} &&
         start.settings.tracks == start.sources.size() + start.detectors.size() &&
         (start.settings.tracks == 0 || id <= kLastRunWithTracks) &&
         std::ranges::all_of(start.detectors, is_another) &&
         flaw_of(start.sources, start.settings.detector_name).empty() &&
         std::ranges::all_of(start.sources, has_a_step);
}

}  // namespace

bool is_usable(const RunSettings& settings) {
  return settings.trains_per_file > 0 && settings.block_trains <= kMostBlockTrains &&
         settings.trains_per_file % settings.cell_trains() == 0 &&
         settings.cells_per_file() <= kMostTrainsPerFile &&
         settings.trains_per_file <= kMostTrainsInRange && settings.beat.period > 0ns &&
         settings.beat.step > 0 && settings.builders > 0 && settings.shape.modules > 0 &&
         settings.shape.modules <= ModuleSet::kCapacity && settings.storage > 0 &&
         settings.storage <= StorageSet::kCapacity && settings.processing <= Processing::photons &&
         settings.ledger_format >= kOldestCatalogFormat &&
         settings.ledger_format <= kCatalogFormat &&
         settings.keep <= (settings.integration ? Keep::none : Keep::spots) &&
         (!settings.integration || settings.integration->fits(settings.shape)) &&
         settings.audited_per_million <= (settings.keep == Keep::all ? 0 : kMillion) &&
         settings.conversion.adu_per_photon >= 1 &&
         settings.shape.gain_stages <= GainStages::agipd &&
         settings.dark_stage < settings.shape.stages() &&
         settings.frames() <= settings.shape.frames &&
         std::ranges::all_of(settings.pulses,
                             [&](const Pulse& it) { return it.row < settings.shape.frames; }) &&
         settings.tracks <= kMostTracks && (!settings.source || settings.source->flaw().empty()) &&
         (!settings.geometry || settings.geometry->modules.size() == settings.shape.modules);
}

bool Catalog::execute(const StartRun& command) {
  const RunSettings& settings = command.settings;
  if (!is_usable(settings) || command.first == TrainId{} || next_run() <= newest_run() ||
      raw(command.above) == UINT32_MAX || (command.last && *command.last < command.first)) {
    return false;
  }
  if (!can_have_its_tracks(command, RunId{raw(std::max(newest_run(), command.above)) + 1}))
    return false;
  // Earlier runs may have had higher IDs, but not one that is still waiting for its last.
  const Run* other = triggering_at(settings.beat.trigger_of(command.first));
  const bool has_passed = other != nullptr && other->settings.has_own_ids() && other->last &&
                          *other->last < command.first;
  if (is_spent(command.request) || (other != nullptr && !has_passed)) return false;
  const auto is_equipped = [&](const RunSettings& it) {
    return has_its_constants(it, command.checks_renewal);
  };
  if (!is_equipped(settings) || !std::ranges::all_of(command.detectors, is_equipped)) return false;
  prepare_tunings(command, settings);
  state_.newest_run = std::max(state_.newest_run, command.above);
  Run& run = add_run(command.request, settings, command.first, command.last);
  run.was_queued = command.is_queued;
  unsigned index = 0;
  for (const SourceSpec& source : command.sources) {
    state_.runs[track_id(run.id, index)] = make_track(run, index, source);
    ++index;
  }
  for (const RunSettings& detector : command.detectors) {
    prepare_tunings(command, detector);
    take_tunings(state_.runs[track_id(run.id, index)] = make_track(run, index, detector));
    ++index;
  }
  run.settings.required = std::ranges::any_of(
      track_ids(run), [this](RunId id) { return state_.runs.at(id).settings.required; });
  return true;
}

bool Catalog::has_its_constants(const RunSettings& settings, bool checks_renewal) const {
  if (settings.needs_constants() || (settings.dark && settings.dark_run != RunId{})) {
    const Run* dark = find(settings.dark_run);
    if (dark == nullptr || dark->deleted || !dark->has_constants() ||
        dark->settings.shape != settings.shape) {
      return false;
    }
  }
  return !settings.dark || !checks_renewal ||
         (settings.dark_run == dark_to_renew(*this, settings.shape) &&
          dark_to_await(*this, settings.shape, true, settings.processing, false) == nullptr);
}

Run& Catalog::add_run(std::uint64_t request, const RunSettings& settings, TrainId first,
                      std::optional<TrainId> last) {
  state_.newest_run = next_run();
  Run& run = state_.runs[state_.newest_run];
  run = {.id = state_.newest_run,
         .request = request,
         .settings = settings,
         .first = first,
         .last = last,
         .undecided = first,
         .newest_decided = first - 1};
  run.unread = first;
  run.uid = run_uid(run.id, run.request, run.first);
  take_tunings(run);
  run.missing_by_module.resize(settings.shape.modules);
  if (settings.dark) run.constants.resize(settings.shape.modules);
  return run;
}

bool Catalog::execute(const WithdrawStart& command) {
  if (is_spent(command.request)) return false;
  remember(state_.withdrawn_requests, command.request);
  return true;
}

bool Catalog::execute(const StopRun& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || run->settings.source) return false;
  if (!lower_end(*run, std::max(command.last, earliest_end(*this, *run)), command.cause)) {
    // Even if a further detector has had the last train, the main one must not be awaited for ever.
    const bool is_held = std::max(command.last, run->newest_decided) < run->last;
    if (!is_held || run->end_cause != EndCause::none) return false;
    run->end_cause = command.cause;
  }
  for (const RunId id : track_ids(*run)) {
    lower_end(state_.runs.at(id), run->last.value(), command.cause);
  }
  if (run->settings.required) compare_with_required(state_.runs.at(main_of(run->id)), state_.runs);
  return true;
}

bool Catalog::lower_end(Run& run, TrainId last, EndCause cause) {
  last = std::max(last, run.newest_decided);
  if (last > run.first) last = last - (last - run.first) % run.step();
  if (run.last && *run.last <= last) return false;
  run.last = last;
  run.end_cause = cause;
  close_what_is_decided(run, last);
  return true;
}

bool Catalog::execute(const DeleteRun& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || !run->all_decided() || command.uid.value_or(run->uid) != run->uid) {
    return false;
  }
  const std::vector<RunId> tracks = track_ids(*run);
  const auto is_open = [this](RunId id) { return !state_.runs.at(id).all_decided(); };
  if (is_track(run->id) || std::ranges::any_of(tracks, is_open)) return false;
  remember(state_.deleted_requests, run->request);
  for (const RunId id : with_tracks(*run))
    mark_deleted(state_.runs.at(id), command.uid.has_value());

  std::set<RunId> needed;
  for (const Run& other : state_.runs | std::views::values) {
    if (!other.deleted) needed.insert({other.id, other.settings.dark_run});
    // Constants that are not made yet never will be, once their frames are gone.
    const Run* measuring = other.all_decided() ? nullptr : find(other.settings.measured_with);
    if (measuring != nullptr && measuring->has_constants()) needed.insert(measuring->id);
  }
  for (const RunId id : std::set(needed)) needed.insert(main_of(id));
  std::erase_if(state_.runs, [&](const auto& entry) { return !needed.contains(entry.first); });
  return true;
}

void Catalog::mark_deleted(Run& run, bool has_uid) {
  const Run* in_use = dark_in_use(*this, run.settings.shape);
  state_.deleted_runs[run.id] = run.uid;
  run.deleted = true;
  run.verdicts.clear();
  run.readings.clear();
  run.exports.clear();
  run.scan = {};
  run.placements.erase(run.placements.begin(), run.placements.find(RangeKey::kConstants));
  if (has_uid && run.has_constants()) {
    for (Run& other : state_.runs | std::views::values) {
      if (may_have_parts_of(other, run.id)) other.deleted_sources.push_back(run.id);
    }
  }

  // The constants in use may have taken over by way of this run's. Older logs have no `uid`.
  if (has_uid && in_use != nullptr && in_use != &run &&
      dark_in_use(*this, run.settings.shape) != in_use) {
    DarkChoice choice{next_choice(*this)};
    for (const Run& other : state_.runs | std::views::values) {
      if (other.has_constants()) choice.over = other.id;
    }
    state_.runs.at(in_use->id).choice = choice;
  }
}

}  // namespace trainline
