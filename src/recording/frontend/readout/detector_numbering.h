#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "frontend/readout/id_order.h"
#include "frontend/readout/numbering.h"
#include "frontend/readout/step_record.h"

namespace trainline {

// For a detector whose headers number its trains. Those IDs can pause, jump or be wrong, so it
// follows whether the module has each open run's, and gives each train its evidence.
class DetectorNumbering final : public Numbering {
 public:
  explicit DetectorNumbering(const Parts& parts);

  void take(ReadTrain delivery) override;
  void advance() override { ids_.advance(host_.now()); }
  [[nodiscard]] std::optional<Evidence> admit(const Demand::Window& window,
                                              const WaitingRoom::Train& train,
                                              bool is_asked_for) const override;
  void on_opened(const Run& run, bool is_wanted) override;
  void on_closed(RunId run) override { shares_.erase(run); }
  void on_finding(const StepFinding& finding) override;

  [[nodiscard]] TrainId newest_triggered() const override { return newest_delivered_; }
  [[nodiscard]] TrainId newest_delivered() const override { return newest_delivered_; }
  [[nodiscard]] TrainId started_after() const override { return started_after_; }
  [[nodiscard]] bool has_left(RunId run) const override {
    return shares_.at(run).left_after.has_value();
  }

  [[nodiscard]] bool has_passed(TrainKey train, TrainId read_through) const override;
  [[nodiscard]] std::optional<ReadoutFault> shown_fault(TrainId train) const override {
    return ids_.absences().find(train);
  }
  [[nodiscard]] ReadoutFault likely_fault(TrainKey train) const override;

  [[nodiscard]] std::optional<Sending> sending() const override;
  [[nodiscard]] std::map<RunId, RunProgress> progress() const override;
  [[nodiscard]] std::string complaint() const override {
    return ids_.rhythm().complaint(host_.wall());
  }
  [[nodiscard]] std::vector<std::string> warnings() const override;

 private:
  // How this module stands with an open run.
  struct Share {
    bool has_joined = false;  // It has had the run's IDs.
    // Its IDs have since jumped, or are not the other modules'. It then gives a train only to a
    // builder that asks, until one finds it in step.
    std::optional<TrainId> left_after;
    bool has_jumped = false;  // As in Evidence.
    TrainId given_before{};   // The last train that it got from an earlier process.

    void jump_after(TrainId train) {
      if (has_joined && left_after) return;
      left_after = train;
      has_joined = has_jumped = true;
    }
  };
  struct Arrival {
    TrainId train{};
    WallTime collected{};
    Instant awake;
  };

  bool is_after_interruption(const ReadTrain& delivery);
  void on_believed(ReadTrain delivery, bool is_break);
  void follow_ids(const Run& run, Share& share);
  [[nodiscard]] bool is_on_beat(const Beat& beat, TrainId train, Instant triggered) const;

  Parts parts_;
  Host& host_ = parts_.host;
  const DetectorConfig& detector_ = parts_.detector;
  HallClock& clock_ = parts_.clock;
  Instant born_ = host_.now();
  std::map<RunId, Share> shares_;
  IdOrder ids_;
  StepRecord record_{detector_};
  TrainId started_after_{};
  TrainId newest_delivered_{};
  Instant newest_triggered_{};  // On the source's clock.
  bool is_newest_confirmed_ = false;
  // The last train before the latest jump, and its trigger.
  std::optional<std::pair<TrainId, Instant>> jumped_from_;
  std::optional<Instant> source_born_;   // When this process began, on the source's clock.
  TrainId lowest_arrived_ = kNoHorizon;  // Since then.
  Instant believed_at_{};
  std::uint64_t trains_believed_ = 0;
  std::optional<Instant> out_of_step_at_;
  std::optional<Arrival> last_arrival_;
  WallTime listening_since_ = host_.wall();
  GainMode mode_;  // These three are as in Sending.
  FramePattern pattern_;
  std::optional<Duration> span_;
};

}  // namespace trainline
