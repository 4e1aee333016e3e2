#pragma once

#include <memory>
#include <optional>

#include "builder/constants_loader.h"
#include "builder/live_desk.h"
#include "builder/stage_runner.h"
#include "config/config.h"

namespace trainline {

// What has been found out about a train.
struct Findings {
  bool pending = false;  // Stages are still at work.
  std::optional<TrainResult> result;
  FrameResults decided;  // Known at once, if the run chooses frames.
};

// Decides how each train is corrected and measured. It passes the results through the users'
// processing stages, and on to live viewers.
class Analyst {
 public:
  // `stages` may be null.
  Analyst(const Config& config, const Catalog& catalog, const ConstantsLoader& constants,
          LiveDesk& desk, StageRunner* stages)
      : config_(config), catalog_(catalog), constants_(constants), desk_(desk), stages_(stages) {}

  // The constants that the run needs must be loaded.
  [[nodiscard]] std::unique_ptr<Assembly> begin(const Run& run, TrainId train) const;
  // For a train's first frames, between runs.
  [[nodiscard]] std::unique_ptr<Assembly> begin_sample(TrainId train, unsigned frames,
                                                       const FramePattern& sending) const;
  // The geometry of those.
  void set_geometry(const std::optional<Geometry>& geometry) { geometry_ = geometry; }
  // These modules are whole, and no other will come.
  std::shared_ptr<const Findings> conclude(Assembly& assembly, ModuleSet present);

  [[nodiscard]] std::vector<std::string> warnings() const {
    return stages_ == nullptr ? std::vector<std::string>{} : stages_->warnings();
  }

 private:
  [[nodiscard]] std::unique_ptr<Assembly> begin(Recipe recipe) const;

  const Config& config_;
  const Catalog& catalog_;
  const ConstantsLoader& constants_;
  LiveDesk& desk_;
  StageRunner* stages_;
  std::optional<Geometry> geometry_ = config_.geometry;
  mutable std::weak_ptr<const Corrections> last_corrections_;
};

}  // namespace trainline
