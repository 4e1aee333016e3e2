#include "control/runs/armed_runs.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "base/pixel_type.h"

namespace trainline {
namespace {

constexpr TrainId kHighestFirstTrain{std::uint64_t{1} << 62U};

std::string why_pixels_misfit(const Shape& shape, const StartRequest& request) {
  if (shape.takes_constants()) return {};
  const Processing processing = request.processing.value_or(Processing::raw);
  if (shape.counts_photons) {
    if (request.dark) return "a photon counter needs no dark run";
    return processing == Processing::offset
               ? "a photon counter has no offsets; leave --processing out"
               : "";
  }
  if (!request.dark && processing == Processing::raw && !request.goes_by_photons()) return {};
  return fmt::format(
      "these {} pixels are stored as they come, with no dark run, processing or hits; if they are "
      "photons, set detector.counts_photons",
      name_of(shape.pixel));
}

std::string why_ids_misfit(const DetectorConfig& detector, const StartRequest& request) {
  if (!detector.sends_series()) {
    return request.first_train ? "only a detector that gives no train IDs is told its first train: "
                                 "detector.source = \"dectris\""
                               : "";
  }
  if (request.first_train &&
      (*request.first_train == TrainId{} || *request.first_train > kHighestFirstTrain)) {
    return fmt::format("the first train must be from 1 to {}", raw(kHighestFirstTrain));
  }
  if (request.pulses.size() != 0)
    return "a train's frames are the channels of one image, and no pulses";
  return request.may_queue ? "a run that is armed for the next series cannot be queued" : "";
}

}  // namespace

std::optional<Objection> misfit_of_detector(const DetectorConfig& detector,
                                            const StartRequest& request) {
  std::string why = why_pixels_misfit(detector.shape, request);
  if (why.empty()) why = why_ids_misfit(detector, request);
  if (why.empty()) return std::nullopt;
  return Objection{Objection::Kind::final, std::move(why)};
}

TrainId arm(RunSettings& settings, const Catalog& catalog, std::optional<TrainId> given,
            WallTime now) {
  TrainId first = Beat{settings.beat.period}.train_at(now) + 1;
  for (const Run& run : catalog.runs() | std::views::values) {
    if (run.settings.is_armed()) first = std::max(first, run.last.value_or(run.newest_decided) + 1);
  }
  first = given.value_or(first);
  settings.beat.anchors = {{first, now}};
  return first;
}

}  // namespace trainline
