#include "control/runs/admission.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/panels.h"
#include "catalog/constants_coverage.h"
#include "catalog/dark_runs.h"
#include "catalog/margin.h"
#include "catalog/run_queue.h"
#include "config/file_length.h"
#include "config/roster.h"
#include "control/placement/room_forecast.h"
#include "control/runs/armed_runs.h"
#include "control/runs/beam.h"
#include "control/runs/clock_step.h"
#include "control/runs/constants_admission.h"
#include "control/runs/constants_reach.h"
#include "control/runs/pulse_admission.h"
#include "control/runs/stated_keys.h"
#include "control/runs/stored_constants.h"

namespace trainline {
namespace {

constexpr Duration kOpenEndedRoom = 5s;  // It ends by itself when the room is used up.
constexpr std::uint64_t kMostTrains = 1'000'000'000;

std::optional<Objection> lack_of_room(const Config& config, const Catalog& catalog,
                                      const HallView& view, const RunSettings& settings,
                                      const StartRequest& request,
                                      std::span<const RunSettings> further) {
  const std::optional<RoomForecast> room =
      forecast_room(config, catalog, view, settings, nullptr, request.sources, further);
  const std::uint64_t for_now = std::max<std::uint64_t>(3, kOpenEndedRoom / settings.beat.period);
  std::uint64_t needed = request.trains.value_or(for_now);
  for (const Run* ahead : run_queue(catalog, view.hall_time())) {
    if (!request.may_queue || !ahead->last) continue;
    needed += ahead->trains_before(*ahead->last + 1) - ahead->tally.total();
  }
  // With an archive, room is made as the run goes.
  const auto count =
      static_cast<double>(config.archive.exists() ? std::min(needed, for_now) : needed);
  if (!room || count <= room->trains) return std::nullopt;
  // It may pass, because the files of a run that was just deleted take a moment to go.
  return Objection{
      Objection::Kind::passing,
      fmt::format("not enough room on disk: {} has {:.3g} GB for trains, and the run needs about "
                  "{:.3g} GB there; fetch and delete runs to make room",
                  node_name(room->node), room->room_bytes / 1e9,
                  count * room->bytes_per_train / 1e9)};
}

// Those of a dark run with a lower floor may have yet to get their further copies.
std::optional<Objection> lack_of_copies(const Catalog& catalog, const RunSettings& settings) {
  const Run* dark = catalog.find(settings.dark_run);
  const Tolerance floor = settings.protection.floor;
  if (!settings.redundancy || settings.dark || dark == nullptr ||
      (dark->settings.redundancy && dark->settings.protection.floor.covers(floor)) ||
      margin_of_constants(catalog, *dark, {}).meets(floor)) {
    return std::nullopt;
  }
  return Objection{Objection::Kind::passing,
                   fmt::format("the constants of dark run {} have too few copies to survive {} "
                               "yet; try again, or take a new dark run",
                               run_number(dark->id), floor.text())};
}

// The catalog knows which nodes are drained, but may lag behind the files for a moment.
Protection protection_for_new_runs(const Config& config, const Catalog& catalog) {
  const Roster own = roster_of(config);
  return (own.fingerprint() == catalog.roster().fingerprint() ? catalog.roster() : own).protection;
}

std::optional<Objection> misfit_of_sources(const Config& config, const Catalog& catalog,
                                           const StartRequest& request) {
  using enum Objection::Kind;
  if (std::string flaw = flaw_of(request.sources, config.detector.name); !flaw.empty()) {
    return Objection{final, std::move(flaw)};
  }
  if (request.sources.size() + request.detectors.size() > kMostTracks) {
    return Objection{final, fmt::format("a run has at most {} sources", kMostTracks)};
  }
  if (request.sources.size() + request.detectors.size() != 0 &&
      catalog.next_run() > kLastRunWithTracks) {
    return Objection{final, fmt::format("runs after number {} cannot have [[sources]]",
                                        raw(kLastRunWithTracks))};
  }
  for (const SourceSpec& source : config.sources) {
    if (std::ranges::count(request.sources, source.name, &SourceSpec::name) != 0 ||
        std::ranges::count(request.left_out, source.name) != 0) {
      continue;
    }
    return Objection{for_now, fmt::format("the hall has the source {}, and this configuration does "
                                          "not; if it has been removed, run `trainline reload`",
                                          source.name)};
  }
  return std::nullopt;
}

// `other` is the newest run, and has triggers to come. Nothing if the new one can be queued.
std::optional<Objection> wait_for_triggers(const Catalog& catalog, const HallView& view,
                                           const Run& other, const RunSettings& settings,
                                           const StartRequest& request) {
  const Beat& beat = other.settings.beat;
  std::string advice = "wait for it, or use `run stop`";
  if (request.may_queue) {
    if (!other.last) {
      advice = "it has no last train for another to follow, so use `run stop`";
    } else if (other.settings.dark || settings.dark) {
      advice = "a dark run cannot be part of a queue, so wait for it";
    } else if (beat.period != settings.beat.period || beat.step != settings.beat.step) {
      advice = "it has another train rate, so wait for it";
    } else if (run_queue(catalog, view.hall_time()).size() > kMostQueuedRuns) {
      advice = fmt::format("{} runs are queued already, so try again later", kMostQueuedRuns);
    } else {
      return std::nullopt;
    }
  }
  // The report of its last train may be on its way.
  const bool is_due = other.last && beat.trigger_of(*other.last) < view.hall_time();
  return Objection{is_due ? Objection::Kind::passing : Objection::Kind::for_now,
                   fmt::format("run {} still has triggers to come; {}", raw(other.id), advice)};
}

std::optional<Objection> overload_of(const Config& config, const Catalog& catalog,
                                     const HallView& view) {
  using enum Objection::Kind;
  const auto most_report = [&](Role role, bool Report::*flag) {
    const std::vector<NodeId> nodes = view.up(role);
    const auto reports = [&](NodeId node) { return view.peer(node).report.*flag; };
    return 2 * std::ranges::count_if(nodes, reports) > std::ssize(nodes);
  };
  if (most_report(Role::frontend, &Report::overloaded)) {
    return Objection{for_now, "the hall is overloaded, and is still shedding trains"};
  }
  // The builders' memory hides an overload from the front-ends for a long time.
  // Of trains that wait for their constants, they hold only the verdicts.
  ConstantsReach constants(catalog, view);
  const auto may_fill_them = [&](RunId id) { return !constants.shortfall(*catalog.find(id)); };
  if (most_report(Role::builder, &Report::stalled) &&
      std::ranges::any_of(catalog.open_runs(config.detector.shape.detector), may_fill_them)) {
    return Objection{passing, "the hall is overloaded: builders still hold the last run's trains"};
  }
  return std::nullopt;
}

std::optional<Objection> misfit_of_shape(const Config& config, const RunSettings& settings,
                                         const StartRequest& request) {
  using enum Objection::Kind;
  if (settings.dark_stage >= settings.shape.stages() ||
      (settings.geometry && settings.geometry->modules.size() != settings.shape.modules)) {
    return Objection{final,
                     "the hall was started with another [detector] than this configuration has"};
  }
  return misfit_of_detector(config.detector, request);
}

std::optional<Objection> lack_of_geometry(const Catalog& catalog, const RunSettings& settings) {
  using enum Objection::Kind;
  if (settings.keep == Keep::spots &&
      catalog.newest_tuning(settings.shape.detector).spots.needs_geometry() &&
      !(settings.geometry && places_rings(*settings.geometry))) {
    return Objection{for_now,
                     "the search for spots is limited by resolution, which needs a [geometry] with "
                     "its orientation and pixel size; state those, or run `trainline tune "
                     "--spot-d-min 0 --spot-d-max 0 --no-ice-rings`"};
  }
  return std::nullopt;
}

std::optional<Objection> lack_of_calibration(const Config& config, const Catalog& catalog,
                                             const HallView& view, const RunSettings& settings,
                                             const StartRequest& request) {
  if (auto objection = lack_of_constants(config, catalog, view, settings, request))
    return objection;
  if (auto objection = loss_of_constants(catalog, view, settings)) return objection;
  return lack_of_copies(catalog, settings);
}

std::optional<Objection> lack_of_nodes(const HallView& view) {
  using enum Objection::Kind;
  if (view.up(Role::frontend).empty()) return Objection{passing, "no front-end is up"};
  if (view.up(Role::builder).empty()) return Objection{passing, "no builder is up"};
  return std::nullopt;
}

}  // namespace

RunSettings settings_for(const Config& config, const Catalog& catalog,
                         const StartRequest& request) {
  const Run* dark = dark_in_use(catalog, config.detector.shape);
  const bool has_offsets =
      dark != nullptr && modules_without_dark(*dark).size() < config.detector.shape.modules;
  // A counter's raw frames are photons.
  const Processing processing =
      config.detector.shape.counts_photons
          ? Processing::raw
          : request.processing.value_or(request.dark || !has_offsets ? Processing::raw
                                                                     : Processing::offset);
  RunSettings settings{.shape = config.detector.shape,
                       .beat = config.detector.beat,
                       .dark = request.dark,
                       .processing = processing,
                       .keep = request.keep,
                       .trains_per_file = config.hall.trains_per_file,
                       .builders = config.hall.builders,
                       .storage = config.hall.storage,
                       .redundancy = config.hall.redundancy,
                       .conversion = conversion_for(config.processing.conversion,
                                                    config.processing.follows_wavelength,
                                                    config.detector.shape, request.geometry, dark),
                       .detector_name = config.detector.name,
                       .geometry = request.geometry,
                       .dark_stage = request.dark_stage,
                       .labels = request.labels,
                       .protection = protection_for_new_runs(config, catalog)};
  settings.audited_per_million = request.audited_per_million;
  settings.integration = request.integration;
  settings.tracks = static_cast<std::uint8_t>(request.sources.size() + request.detectors.size());
  if (config.hall.block_trains > 1) {
    settings.block_trains = config.hall.block_trains;
    settings.trains_per_file = in_whole_blocks(settings.trains_per_file, settings.block_trains);
  }
  if (request.dark) {
    settings.dark_run = dark_to_renew(catalog, settings.shape);
    return settings;
  }
  settings.unstated = unstated_with(config, dark);
  settings.notes_unstated = true;
  if (dark != nullptr) {
    (settings.needs_constants() ? settings.dark_run : settings.measured_with) = dark->id;
    settings.gains_misfit = gains_misfit(config, *dark, settings);
  } else if (const Run* first = pending_dark(catalog, settings.shape)) {
    settings.measured_with = first->id;
  }
  // Without gain stages, the default gain is only the synthetic detector's.
  if (settings.unstated.gain && settings.shape.stages() == 1) settings.gains_misfit = true;
  return settings;
}

std::optional<Objection> object_to(const Config& config, const Catalog& catalog,
                                   const HallView& view, const RunSettings& settings,
                                   const StartRequest& request,
                                   std::span<const RunSettings> further) {
  using enum Objection::Kind;
  const std::optional<std::uint64_t> trains = request.trains;
  if (trains && (*trains == 0 || *trains > kMostTrains)) {
    return Objection{final, fmt::format("a run has from 1 to {} trains", kMostTrains)};
  }
  if (const auto fault = fault_in(settings.labels)) return Objection{final, *fault};
  if (auto objection = misfit_of_shape(config, settings, request)) return objection;
  if (settings.integration && !settings.integration->fits(settings.shape)) {
    return Objection{final,
                     "the bins of I(q) do not fit the detector that the hall was started with"};
  }
  if (auto step = clocks_stepped_back(catalog, view)) return Objection{for_now, std::move(*step)};
  const Beam beam(config, view);
  if (std::string cause = beam.hindrance(); !cause.empty()) {
    return Objection{passing, std::move(cause)};
  }
  if (const Run* other = catalog.triggering_at(view.hall_time());
      other != nullptr && (!other->last || beam.reached(*other) < other->last)) {
    if (auto objection = wait_for_triggers(catalog, view, *other, settings, request))
      return objection;
  }
  if (config.geometry && !settings.geometry) {
    return Objection{for_now,
                     "the hall has a [geometry], and this configuration has none; if it is being "
                     "saved, try again, and otherwise run `trainline reload`"};
  }
  if (auto objection = lack_of_geometry(catalog, settings)) return objection;
  if (request.recorded_devices != 0 &&
      request.recorded_devices != recording_fingerprint(config.devices)) {
    return Objection{for_now,
                     "the hall records other devices than this configuration lists; run `trainline "
                     "reload`, or restart this client if its file is older"};
  }
  if (auto objection = misfit_of_sources(config, catalog, request)) return objection;
  if (auto objection = misfit_of_pulses(config, catalog, view, settings, request.pulses)) {
    return objection;
  }
  if (auto objection = lack_of_room(config, catalog, view, settings, request, further))
    return objection;
  std::optional<Objection> overload = overload_of(config, catalog, view);
  if (const StorageSet working = view.working_storage(); !meets_floor(settings, working)) {
    // Either may be the cause of the other.
    return Objection{passing, fmt::format("{} of {} storage nodes are working, and {} needs {}{}",
                                          working.size(), settings.storage,
                                          settings.redundancy ? "redundancy" : "a run",
                                          fewest_domains_text(settings.protection.floor),
                                          overload ? "; " + overload->cause : "")};
  }
  if (auto objection = lack_of_calibration(config, catalog, view, settings, request))
    return objection;
  if (auto objection = lack_of_nodes(view)) return objection;
  if (overload) return overload;
  return wait_for_loading(view, settings.dark_run);
}

std::optional<Objection> object_to_further(const Config& config, const Catalog& catalog,
                                           const HallView& view, const RunSettings& settings,
                                           const StartRequest& request) {
  if (auto objection = misfit_of_shape(config, settings, request)) return objection;
  if (auto objection = lack_of_geometry(catalog, settings)) return objection;
  if (auto objection = lack_of_calibration(config, catalog, view, settings, request))
    return objection;
  if (settings.required) {
    if (auto objection = lack_of_nodes(view)) return objection;
    if (auto objection = overload_of(config, catalog, view)) return objection;
  }
  if (const Beam beam(config, view); settings.required || !beam.is_off()) {
    if (std::string cause = beam.hindrance(); !cause.empty()) {
      return Objection{Objection::Kind::passing, std::move(cause)};
    }
    if (auto objection = misfit_of_pulses(config, catalog, view, settings, {})) return objection;
  }
  return wait_for_loading(view, settings.dark_run);
}

std::optional<Objection> wait_for_loading(const HallView& view, RunId dark_run) {
  if (dark_run == RunId{}) return std::nullopt;
  std::optional<Objection> found;
  for (const Role role : {Role::builder, Role::frontend}) {
    const bool builds = role == Role::builder;
    const auto up = view.up(role);
    const std::size_t loading = std::ranges::count_if(up, [&](NodeId node) {
      const Report& report = view.peer(node).report;
      return (builds ? report.builder.constants : report.frontend.constants) != dark_run;
    });
    if (loading == 0) continue;
    const bool are_most = loading * 2 > up.size();
    found = {are_most ? Objection::Kind::passing : Objection::Kind::advisory,
             fmt::format("{} {} have not loaded the constants of dark run {}", loading,
                         builds ? "builders" : "front-ends", run_number(dark_run))};
    if (are_most) break;
  }
  return found;
}

}  // namespace trainline
