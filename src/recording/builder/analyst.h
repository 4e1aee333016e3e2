#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "builder/block_assembly.h"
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
  Analyst(Host& host, const Config& config, const Catalog& catalog, ConstantsLoader& constants,
          LiveDesk& desk, StageRunner* stages)
      : host_(host),
        config_(config),
        catalog_(catalog),
        constants_(constants),
        desk_(desk),
        stages_(stages) {}

  void on_tick();
  // Calls `go`, at once or on a later tick, when the module's frames can be redone. It never does
  // if the assembly is gone by then.
  void when_equipped(const std::shared_ptr<BlockAssembly>& assembly, unsigned module,
                     std::function<void()> go);

  // The loader must know the constants that the run needs.
  [[nodiscard]] std::unique_ptr<BlockAssembly> begin(const Run& run, TrainKey block) const;
  // For a train's first frames, between runs. Null while constants are on their way.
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
  struct Waiter {
    std::weak_ptr<BlockAssembly> assembly;
    unsigned module = 0;
    Instant since;
    std::function<void()> go;
  };

  [[nodiscard]] bool may_go(const BlockAssembly& block, unsigned module, Instant since);
  [[nodiscard]] std::unique_ptr<Assembly> begin(std::shared_ptr<const Recipe> recipe, TrainId train,
                                                unsigned frames) const;
  [[nodiscard]] std::vector<Piece> constants_for(const RunSettings& settings) const;

  Host& host_;
  const Config& config_;
  const Catalog& catalog_;
  ConstantsLoader& constants_;
  LiveDesk& desk_;
  StageRunner* stages_;
  std::optional<Geometry> geometry_ = config_.geometry;
  std::vector<Waiter> waiters_;
  mutable std::shared_ptr<const Recipe> last_recipe_;
  mutable std::uint64_t last_catalog_ = 0;  // Its identity then.
};

}  // namespace trainline
