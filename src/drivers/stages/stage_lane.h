#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "config/config.h"
#include "stages/stage_process.h"

namespace trainline::stages {

// Takes trains through one stage in turn, and replaces its process when that fails.
class StageLane {
 public:
  struct Turn {
    Job job;
    Instant deadline;
    std::function<void(StageResult)> done;
  };

  StageLane(const StageConfig& stage, Briefing briefing, int frames)
      : name_(stage.name), briefing_(std::move(briefing)), frames_(frames) {}

  void add(Turn turn) { turns_.push_back(std::move(turn)); }
  // Never blocks. Each turn is done at the first call after its deadline, or sooner.
  void advance(Instant now);

  [[nodiscard]] bool idle() const { return turns_.empty(); }
  // A sentence on what has lately gone wrong, or nothing.
  [[nodiscard]] std::string warning(Instant now) const;

 private:
  enum class Phase : std::uint8_t { starting, ready, working };

  void start(Instant now);
  void listen(Instant now);
  void fail(Instant now, StageResult::State state, const std::string& cause);
  void finish(StageResult::State state, std::vector<float> values = {});

  std::string name_;
  Briefing briefing_;
  int frames_;
  std::optional<StageProcess> process_;
  Phase phase_ = Phase::starting;
  Instant started_{};
  Instant start_at_{};
  std::deque<Turn> turns_;
  std::string trouble_;
  Instant trouble_at_{};
  Instant logged_at_{};
};

}  // namespace trainline::stages
