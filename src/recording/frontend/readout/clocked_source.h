#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "frontend/readout/readout_group.h"
#include "protocol/node.h"
#include "sources/frame_maker.h"
#include "sources/source.h"

namespace trainline {

// Makes a frame maker behave like hardware whose triggers follow the hall's time. It delivers each
// train that is in demand as the clock triggers it. After a pause it still has the trains of the
// last `buffer_s`, but it has none from before this process began, unless it `went_on` through a
// restart that was planned.
class ClockedSource final : public Source {
 public:
  ClockedSource(Host& host, const DetectorConfig& detector, FrameMaker& maker,
                bool went_on = false);

  void start(Intake& intake, const Demand& demand) override;
  Duration on_tick() override;
  [[nodiscard]] SourceState state() override;
  [[nodiscard]] double cpu_seconds() const override { return maker_.cpu_seconds(); }

 private:
  struct Order {
    TrainId train{};
    unsigned frames = 0;
    bool shutter_closed = false;
    Pulses pulses;
  };
  struct Reading {
    TrainId train{};  // The first of those that are being read.
    Instant since;
  };

  void read_next();
  void move_cursors(TrainId newest);
  void shed_to_common_train(const Demand::Window& window, TrainId& next);
  std::optional<Order> next_train(TrainId newest);
  std::optional<Order> next_sample();
  void begin(std::vector<Order> orders);
  void read_out(const Order& order) const;
  [[nodiscard]] bool shedding() const;
  [[nodiscard]] WallTime hall_time();

  Host& host_;
  std::optional<Duration> believed_lead_;  // Of this machine's wall clock over its steady one.
  Duration believed_correction_{};
  std::optional<Instant> leapt_at_;
  const DetectorConfig detector_;  // A copy, as a reload may replace the original.
  const ReadoutGroup group_;
  FrameMaker& maker_;
  Intake* intake_ = nullptr;
  const Demand* demand_ = nullptr;
  TrainId born_;                   // The newest train at start-up.
  std::map<RunId, TrainId> next_;  // For each window of the demand.
  std::optional<TrainId> sampled_;
  std::optional<Reading> reading_;
  std::uint64_t lag_ = 0;  // Of the last readout, in trains.
  Duration wall_lead_{};   // Of the wall clock over the time in which this process has run.
  Instant shed_at_{};
  TrainId shed_before_{};
  std::vector<std::pair<TrainId, TrainId>> shed_;  // As in SourceState.
};

}  // namespace trainline
