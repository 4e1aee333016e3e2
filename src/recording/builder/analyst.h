#pragma once

#include <memory>
#include <optional>

#include "builder/live_desk.h"
#include "builder/stage_runner.h"
#include "config/config.h"
#include "protocol/constants/constants_loader.h"

namespace trainline {

// What has been found out about a train.
struct Findings {
  bool pending = false;  // Stages are still at work.
  std::optional<TrainResult> result;
  FrameResults decided;  // Known at once, if the run chooses frames.
};

// Decides how each train is measured. It passes the results through the users'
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
  // Between runs it should not keep their constants in memory.
  void rest() { last_recipe_.reset(); }
  // These modules are whole, and no other will come.
  std::shared_ptr<const Findings> conclude(Assembly& assembly, ModuleSet present);

  [[nodiscard]] std::vector<std::string> warnings() const {
    return stages_ == nullptr ? std::vector<std::string>{} : stages_->warnings();
  }

 private:
  [[nodiscard]] std::unique_ptr<Assembly> begin(std::shared_ptr<const Recipe> recipe, TrainId train,
                                                unsigned frames) const;
  [[nodiscard]] std::vector<Piece> constants_for(const RunSettings& settings) const;

  const Config& config_;
  const Catalog& catalog_;
  const ConstantsLoader& constants_;
  LiveDesk& desk_;
  StageRunner* stages_;
  std::optional<Geometry> geometry_ = config_.geometry;
  mutable std::shared_ptr<const Recipe> last_recipe_;
  mutable std::uint64_t last_catalog_ = 0;  // Its identity then.
};

}  // namespace trainline
