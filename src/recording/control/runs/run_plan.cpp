#include "control/runs/run_plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "control/runs/armed_runs.h"
#include "control/runs/beam.h"
#include "control/runs/constants_admission.h"
#include "control/runs/pulse_admission.h"
#include "control/runs/readings_size.h"

namespace trainline {
namespace {

// Front-ends would take a longer wait for a jump of the IDs.
constexpr Duration kFurthestFirstTrain = kLongestJump / 2;

// Also of an ID that lies between two of its trains.
WallTime time_of(const Beat& beat, TrainId id) {
  const TrainId train = beat.train_from(id);
  return beat.trigger_of(train) - beat.period * static_cast<Duration::rep>(train - id) / beat.step;
}

Objection of_detector(const RunSettings& settings, Objection objection) {
  objection.cause = fmt::format("as for {}, {}", settings.detector_name, objection.cause);
  return objection;
}

StartRequest request_for(const DetectorConfig& detector, const DetectorRequest& asked,
                         const StartRequest& run) {
  const bool is_agipd = detector.shape.gain_stages == GainStages::agipd;
  return {.dark = run.dark,
          .processing = asked.processing,
          .keep = asked.keep,
          .dark_stage = is_agipd ? run.dark_stage : std::uint8_t{0},
          .geometry = asked.geometry,
          .labels = run.labels,
          .audited_per_million = asked.audited_per_million,
          .may_queue = run.may_queue,
          .first_train = detector.sends_series() ? run.first_train : std::nullopt};
}

}  // namespace

RunPlan::RunPlan(const HallViews& views, const Catalog& catalog, const StartRequest& request)
    : views_(views), catalog_(catalog), request_(request) {
  const Config& hall = views.detectors().front().config;
  std::vector<std::pair<const DetectorView*, const DetectorRequest*>> chosen;
  StartRequest main = request;
  for (const DetectorRequest& asked : request.detectors) {
    const unsigned number = hall.number_of(asked.name).value_or(0);
    if (number == 0) continue;
    chosen.emplace_back(&views.detectors()[number], &asked);
    // These two may be meant for the further detectors alone.
    if (hall.detector_numbered(number).sends_series() && !hall.detector.sends_series()) {
      main.first_train.reset();
    }
    main.dark = main.dark && hall.detector.shape.takes_constants();
  }
  add(views.detectors().front(), std::move(main));
  for (const auto& [detector, asked] : chosen) {
    add(*detector, request_for(detector->config.detector, *asked, request));
    settings_.back().required = asked->required;
  }
}

void RunPlan::add(const DetectorView& detector, StartRequest request) {
  const auto& [config, view] = detector;
  RunSettings& settings = settings_.emplace_back(settings_for(config, catalog_, request));
  Beam(config, view).describe(settings);
  settings.pulses = pulses_for(catalog_, view, settings, request.pulses);
  if (!request.processing && !why_offsets_misfit(catalog_, view, settings).empty()) {
    settings.processing = Processing::raw;  // It keeps its constants, so photons can be counted.
  }
  make_room_for(settings.frames() * FrameResults::kMostBytesPerFrame, settings);
  detectors_.push_back(&detector);
  requests_.push_back(std::move(request));
}

std::optional<Objection> RunPlan::object_to_list() const {
  const Config& hall = detectors_.front()->config;
  for (const DetectorRequest& asked : request_.detectors) {
    if (hall.number_of(asked.name).value_or(0) == 0) {
      return Objection{Objection::Kind::for_now,
                       fmt::format("the hall was started without the detector {}", asked.name)};
    }
  }
  for (const FurtherDetector& further : hall.further) {
    const std::string& name = further.detector.name;
    if (std::ranges::count(request_.detectors, name, &DetectorRequest::name) +
            std::ranges::count(request_.left_out, name) !=
        1) {
      return Objection{
          Objection::Kind::for_now,
          fmt::format("the hall has the detector {}, and this configuration does not", name)};
    }
  }
  return std::nullopt;
}

std::optional<Objection> RunPlan::objection() const {
  if (auto objection = object_to_list()) return objection;
  std::optional<Objection> gravest =
      object_to(detectors_.front()->config, catalog_, detectors_.front()->view, settings_.front(),
                requests_.front(), std::span(settings_).subspan(1));
  for (std::size_t part = 1; part < settings_.size(); ++part) {
    const auto& [config, view] = *detectors_[part];
    const auto own = object_to_further(config, catalog_, view, settings_[part], requests_[part]);
    if (own && (!gravest || own->kind < gravest->kind))
      gravest = of_detector(settings_[part], *own);
  }
  return gravest;
}

// Its beat tells where the IDs have got to.
bool RunPlan::is_running(std::size_t part) const {
  return !settings_[part].is_armed() &&
         !Beam(detectors_[part]->config, detectors_[part]->view).is_off();
}

// A detector that numbers its images cannot tell with which of the others' trains it begins.
std::optional<Objection> RunPlan::object_to_first_train(WallTime not_before) const {
  using enum Objection::Kind;
  const auto armed = std::ranges::find_if(settings_, &RunSettings::is_armed);
  if (armed == settings_.end() || std::ranges::all_of(settings_, &RunSettings::is_armed)) {
    return std::nullopt;
  }
  const std::optional<TrainId> given = request_.first_train;
  std::string advice;
  for (std::size_t part = 0; part < settings_.size() && advice.empty(); ++part) {
    if (!is_running(part)) continue;
    const Beat& beat = settings_[part].beat;
    const TrainId earliest = beat.train_at(not_before) + beat.step;
    const TrainId latest = beat.train_at(not_before + kFurthestFirstTrain);
    if (given >= earliest && given <= latest) continue;
    advice = fmt::format(", which can now be from {} to {}", raw(earliest), raw(latest));
  }
  if (given && advice.empty()) return std::nullopt;
  return Objection{given ? for_now : final,
                   fmt::format("{} gives no train IDs, so --first-train must name the train of its "
                               "first image{}",
                               armed->detector_name, advice)};
}

std::optional<Objection> RunPlan::object_to_ids(std::size_t part, TrainId first) const {
  const RunSettings& own = settings_[part];
  const RunSettings& main = settings_.front();
  const DetectorConfig& detector = detectors_[part]->config.detector;
  if (own.is_armed()) {
    for (const RunId id : catalog_.open_runs(own.shape.detector)) {
      if (catalog_.find(id)->end_cause != EndCause::none) continue;
      return Objection{Objection::Kind::passing,
                       fmt::format("run {} still waits for its images", run_number(id))};
    }
  }
  if (!is_running(0) || !is_running(part)) return std::nullopt;
  // A facility's IDs are believed however late they come. Two counters must be seen to agree.
  const bool are_counted = own.identified_by == IdentifiedBy::frame_number ||
                           main.identified_by == IdentifiedBy::frame_number;
  const Duration apart = time_of(own.beat, first) - time_of(main.beat, first);
  if (abs(apart) <= (are_counted ? detector.arrivals_within() : detector.buffer))
    return std::nullopt;
  return Objection{
      Objection::Kind::passing,
      fmt::format("its train IDs come {:.3g} s {} than those of {}, so a train might mix two "
                  "triggers; give both the same timing, or leave it out with --sources",
                  to_seconds(abs(apart)), apart > 0ns ? "later" : "earlier", main.detector_name)};
}

// Or a run that is started right after `tune` would drop its first frames by the old thresholds.
TrainId RunPlan::first_in_tune(TrainId first) const {
  constexpr Duration kImminent = 1s;  // The most notice that `tune` gives by itself.
  const Beat& beat = settings_.front().beat;
  const TrainId soon = beat.train_at(views_.main().hall_time() + kImminent) + beat.step;
  for (const RunSettings& part : settings_) {
    const TrainId from = catalog_.newest_tuning(part.shape.detector).from;
    if (part.judges_frames() && from > first && from <= soon) first = beat.train_from(from);
  }
  return first;
}

std::optional<Objection> RunPlan::begin(TrainId& first, WallTime not_before) {
  if (auto objection = object_to_first_train(not_before)) return objection;
  const WallTime now = views_.main().hall_time();
  RunSettings& main = settings();
  if (main.is_armed()) {
    first = arm(main, catalog_, request_.first_train, now);
  } else if (request_.first_train) {
    first = *request_.first_train;
    if (main.beat.train_from(first) != first) {
      return Objection{Objection::Kind::final,
                       fmt::format("{} has no train {}", main.detector_name, raw(first))};
    }
  }
  for (std::size_t part = 1; part < settings_.size(); ++part) {
    RunSettings& own = settings_[part];
    if (auto objection = object_to_ids(part, first)) return of_detector(own, *objection);
    if (own.is_armed()) {
      arm(own, catalog_, first, now);
    } else if (!is_running(part)) {
      const TrainId due = own.beat.train_from(first);
      own.beat.anchors = {{due, time_of(main.beat, due)}};
    }
  }
  return std::nullopt;
}

}  // namespace trainline
