#include "stream/further_sources.h"

#include <fmt/core.h>

#include <algorithm>

#include "catalog/tracks.h"
#include "client/error.h"
#include "protocol/constants/recipes.h"

namespace trainline {

FurtherSources::FurtherSources(Session& session, const StreamOptions& options,
                               ConstantsCache& cache)
    : session_(session),
      options_(options),
      tools_{session, arrays_, options.threads,
             std::bind_front(&FurtherSources::renderer_for, this)} {
  const Config& config = session.config();
  for (const FurtherDetector& further : config.further) {
    const DetectorConfig& it = further.detector;
    if (!wants(it.name)) continue;
    detectors_[it.name].constants =
        std::make_unique<ConstantsLoader>(session.host(), session.catalog(), session.reader(),
                                          &cache, it.shape, ModuleSet::first(it.shape.modules));
  }
  for (const std::string& name : options.sources.value_or(std::vector<std::string>{})) {
    if (detectors_.contains(name) ||
        std::ranges::count(config.sources, name, &SourceSpec::name) != 0) {
      continue;
    }
    throw ClientError(ClientError::Kind::bad_request,
                      fmt::format(R"({} has no source "{}")", config.file.string(), name));
  }
}

bool FurtherSources::wants(const std::string& name) const {
  return !options_.sources || std::ranges::count(*options_.sources, name) != 0;
}

void FurtherSources::on_tick() {
  for (auto& [name, detector] : detectors_) detector.constants->on_tick(detector.dark);
}

void FurtherSources::forget_constants() {
  for (auto& [name, detector] : detectors_) {
    detector.constants->forget_all();
    detector.renderer.reset();
  }
}

void FurtherSources::begin(const Run& run, std::span<const TrainRenderer::Order> trains) {
  tracks_.clear();
  std::vector<TrainId> ids;
  for (const TrainRenderer::Order& order : trains) ids.push_back(order.train.key.train);
  for (const RunId id : track_ids(run)) {
    const Run* track = session_.catalog().find(id);
    if (track != nullptr && wants(source_name_of(track->settings))) {
      tracks_.emplace_back(tools_, *track, ids);
    }
  }
}

bool FurtherSources::advance() {
  bool are_done = true;
  for (TrackGathering& track : tracks_) are_done = track.advance() && are_done;
  return are_done;
}

void FurtherSources::add_to(std::span<TrainRenderer::Order> trains) {
  for (TrackGathering& track : tracks_) {
    TrackGathering::Sources found = track.take();
    for (TrainRenderer::Order& order : trains) {
      auto own = found.extract(order.train.key.train);
      if (own) order.train.sources.push_back(std::move(own.mapped()));
    }
  }
  tracks_.clear();
}

std::shared_ptr<TrainRenderer> FurtherSources::renderer_for(const Run& track) {
  const auto refusal = [](const char* why) {
    return ClientError(ClientError::Kind::bad_request, why);
  };
  const RunSettings& settings = track.settings;
  const auto found = detectors_.find(settings.detector_name);
  if (found == detectors_.end()) throw refusal("this program's configuration lacks it");
  Detector& detector = found->second;
  detector.dark = dark_run_for(settings);
  if (detector.renderer && detector.renderer->suits(track.id, detector.dark))
    return detector.renderer;
  if (!settings.shape.takes_constants()) {
    return detector.renderer = std::make_shared<TrainRenderer>(track);
  }
  const Run* dark = session_.catalog().find(detector.dark);
  if (dark == nullptr || settings.gains_misfit) {
    throw refusal("it is saved, but has no constants with which it could be calibrated");
  }
  const std::vector<Piece>* constants = detector.constants->find(dark->id);
  if (constants == nullptr) return nullptr;
  return detector.renderer = std::make_shared<TrainRenderer>(track, *dark, *constants);
}

}  // namespace trainline
