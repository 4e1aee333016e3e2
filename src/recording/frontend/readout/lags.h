#pragma once

#include <functional>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "frontend/readout/frame_intake.h"
#include "frontend/readout/pace.h"

namespace trainline {

// With only a counter, a module that lags looks like one that has missed a trigger, but it catches
// up. So late trains wait here, for as long as builders wait for them, and are told how much of
// their lateness was made up. Builders compare the rest with the other modules', which have it too
// if the triggers have paused.
// A module that has missed a trigger is late by the time to the next, which may be less than usual.
// So every train also waits to see whether the next comes early.
class Lags {
 public:
  using ReadTrain = FrameIntake::ReadTrain;
  using Sink = std::function<void(ReadTrain, bool is_break)>;

  Lags(const DetectorConfig& detector, Sink sink) : detector_(detector), sink_(std::move(sink)) {}

  // `is_counted`: it has no clock, and its ID is the one that the counter gives it after the train
  // before. The front-end has had it `since` then.
  void add(ReadTrain train, bool is_break, bool is_counted, Instant since);
  // `next` is when the first train came that has yet to be added.
  void advance(Instant now, std::optional<Instant> next);

 private:
  struct Late {
    ReadTrain train;
    Instant since;
    Duration by{};
  };

  [[nodiscard]] Instant arrival_of(const Sighting& sighting) const;
  [[nodiscard]] Duration lateness(const ReadTrain& train) const;
  [[nodiscard]] Duration half_a_trigger() const;
  [[nodiscard]] Duration slack() const;
  [[nodiscard]] Duration jitter() const;
  [[nodiscard]] Duration for_next() const;
  [[nodiscard]] Duration patience() const;
  [[nodiscard]] bool are_steady(const Late& earlier, const Late& later) const;
  [[nodiscard]] bool is_rush(const Late& earlier, const Late& later) const;
  [[nodiscard]] std::optional<Duration> lasting_lateness(std::span<const Late> trains) const;
  [[nodiscard]] std::vector<Duration> made_up_by(std::span<const Late> trains,
                                                 Duration lasting) const;
  void release_oldest();
  void pass_on(ReadTrain train, Instant due, Instant since);
  void follow(const ReadTrain& train, Instant due);
  void release_last();

  const DetectorConfig& detector_;
  Sink sink_;
  Pace pace_{detector_};
  TrainId passed_{};          // The last train that was passed on,
  Instant due_{};             // and when it was due.
  std::optional<Late> last_;  // That train, until the next can no longer be early.
  std::vector<Late> late_;
};

}  // namespace trainline
