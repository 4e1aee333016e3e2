#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "frontend/readout/frame_intake.h"
#include "frontend/readout/lags.h"
#include "frontend/readout/pace.h"

namespace trainline {

// With no timestamps, a train that was held up looks like one after a pause. So a late train waits
// here for a moment. If the next ones catch up with the old beat, all get their times from that.
class HoldUps {
 public:
  using ReadTrain = FrameIntake::ReadTrain;
  using Sink = std::function<void(ReadTrain, bool is_break)>;

  HoldUps(const DetectorConfig& detector, Sink sink)
      : detector_(detector), lags_(detector, std::move(sink)) {}

  // The IDs rise, except at a break.
  void add(ReadTrain train, bool is_break, Instant now);
  void advance(Instant now);

 private:
  [[nodiscard]] Duration lateness(const ReadTrain& train) const;
  [[nodiscard]] Duration slack() const;
  [[nodiscard]] bool has_caught_up() const;
  void put_on_beat();
  void release();
  void pass_on(ReadTrain train, bool is_break, bool is_counted, Instant since);

  const DetectorConfig& detector_;
  Lags lags_;
  Pace pace_{detector_};
  std::optional<Duration> last_stamp_;
  bool has_clock_ = false;
  std::optional<TrainId> passed_;  // The last train that was passed on,
  Instant passed_time_{};          // and its time.
  std::vector<ReadTrain> late_;
  std::vector<Instant> since_;  // When each of those was added.
};

}  // namespace trainline
