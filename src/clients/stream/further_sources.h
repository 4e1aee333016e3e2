#pragma once

#include <list>
#include <map>
#include <memory>
#include <span>

#include "protocol/constants/constants_loader.h"
#include "stream/track_gathering.h"

namespace trainline {

// Adds a run's further sources and detectors to the trains that a stream's worker has been dealt.
class FurtherSources {
 public:
  // Throws ClientError if the options name a source that the configuration lacks.
  FurtherSources(Session& session, const StreamOptions& options, ConstantsCache& cache);

  void on_tick();
  void forget_constants();

  // Gives up the trains before.
  void begin(const Run& run, std::span<const TrainRenderer::Order> trains);
  // True once nothing is awaited.
  bool advance();
  // What is still awaited counts as missing.
  void add_to(std::span<TrainRenderer::Order> trains);

 private:
  struct Detector {
    std::unique_ptr<ConstantsLoader> constants;
    RunId dark{};
    std::shared_ptr<TrainRenderer> renderer;
  };

  [[nodiscard]] bool wants(const std::string& name) const;
  std::shared_ptr<TrainRenderer> renderer_for(const Run& track);

  Session& session_;
  const StreamOptions& options_;
  ArrayPool arrays_;
  TrackGathering::Tools tools_;
  std::map<std::string, Detector> detectors_;  // By name.
  std::list<TrackGathering> tracks_;
};

}  // namespace trainline
