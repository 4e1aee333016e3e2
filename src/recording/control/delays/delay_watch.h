#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "control/delays/observations.h"
#include "control/hall_view.h"
#include "control/log/catalog_keeper.h"

namespace trainline {

// Notices when trains are late or held up, and says why. The coordinator also notes that in the
// run, where it outlasts the fault. Nothing in the hall acts on it.
class DelayWatch {
 public:
  DelayWatch(Host& host, const Config& config, const HallView& view, CatalogKeeper& keeper)
      : host_(host), config_(config), view_(view), keeper_(keeper) {}

  void on_report(NodeId node, const Report& report);
  // A train has been saved.
  void on_saved(const TrainTimes& times, const TrainWaits& waits);
  void on_tick(bool coordinates);

  // The storage nodes that cannot take their share. One that has gone stays so in the table, but is
  // left out here: it holds up no train any more.
  [[nodiscard]] std::map<std::uint8_t, Limp> limping() const;
  // Adds the delays that go on.
  void describe(nlohmann::json& status, std::vector<std::string>& warnings) const;

 private:
  [[nodiscard]] Duration intake_time(const TrainTimes& times) const;
  // True if the train is late.
  bool observe(const TrainTimes& times, const TrainWaits& waits);
  void observe_untaken(NodeId frontend, const Report& report);
  void review();
  [[nodiscard]] std::vector<Delay> diagnose(const Observations& seen);
  [[nodiscard]] std::vector<NodeId> pausing(const Observations& seen) const;
  [[nodiscard]] Delay delay_by(std::span<const NodeId> pausing) const;
  [[nodiscard]] std::vector<NodeId> starving();
  [[nodiscard]] Delay shortage_of(std::span<const NodeId> starved, const Observations& seen) const;
  [[nodiscard]] Observations::ByPhase longest_since(WallTime from) const;
  void follow_limps();
  [[nodiscard]] bool falls_behind() const;
  [[nodiscard]] bool is_aftermath(const Delay& late) const;
  [[nodiscard]] std::vector<Delay> present() const;
  void note_in_runs();

  Host& host_;
  const Config& config_;
  const HallView& view_;
  CatalogKeeper& keeper_;
  std::deque<Observations> steps_{1};  // Oldest first. The last is filling.
  // For a minute, since a pause is reported only once it is over.
  std::map<WallTime, Observations::ByPhase> longest_;
  std::map<unsigned, WallTime> limping_since_;  // By storage node.
  Instant step_began_ = host_.now();
  // Since when each front-end has had trains, while no builder has told of any.
  std::map<NodeId, Instant> untaken_since_;
  std::map<NodeId, Instant> starved_since_;
  std::map<NodeId, Duration> paused_;          // As each has last reported.
  std::map<unsigned, Duration> intake_times_;  // By builder.
  std::optional<Duration> usual_intake_time_;
  std::vector<Delay> suspected_;    // At the last review.
  std::vector<Delay> delays_;       // Those that two reviews in a row have found.
  std::optional<Delay> last_late_;  // Of those, with the time until which it may explain others.
};

}  // namespace trainline
