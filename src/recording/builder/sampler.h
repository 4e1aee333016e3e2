#pragma once

#include <memory>

#include "builder/analyst.h"

namespace trainline {

// For alignment: fetches and analyses the first frames of up to ten trains a second, with builders
// taking turns. Nothing is stored, and a sample that is missed is not repeated.
class Sampler {
 public:
  Sampler(Host& host, const Config& config, Analyst& analyst)
      : host_(host), config_(config), analyst_(analyst) {}

  void on_tick(const Catalog& catalog, const Beat& beat, bool wanted);
  void on_data(unsigned module, const PeekData& data, const Bytes& payload);

 private:
  void begin(TrainId train, WallTime triggered);
  void finish();

  Host& host_;
  const Config& config_;
  Analyst& analyst_;
  std::unique_ptr<Assembly> assembly_;
  Instant begun_{};
  ModuleSet awaited_;
  ModuleSet whole_;
  TrainId last_{};
  FramePattern pattern_;  // As in PeekData. Modules that send another are left out of a sample.
  std::optional<FramePattern> other_pattern_;  // The next sample's, if this one gets no module.
};

}  // namespace trainline
