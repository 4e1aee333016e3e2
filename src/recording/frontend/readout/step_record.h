#pragma once

#include <array>
#include <map>
#include <optional>

#include "config/detector_config.h"
#include "frontend/readout/pace.h"
#include "frontend/readout/train_history.h"
#include "protocol/messages/evidence.h"
#include "sources/source.h"

namespace trainline {

// What one module's headers have shown of its triggers, and what builders have found of them. It
// gives each train its evidence (builder/step_check.h) and its time.
class StepRecord {
 public:
  struct Entry {
    Evidence evidence;  // But for its time.
    Instant triggered;  // On the source's steady clock.
  };

  explicit StepRecord(const DetectorConfig& detector) : detector_(detector) {}

  // For each train whose ID is believed, in order.
  Entry add(TrainId train, const Sighting& sighting, Duration steady_to_hall = {});
  void hear(const StepFinding& finding);
  // A run has been started because this module's trains came together with the others'.
  void vouch() { is_new_ = false; }

  [[nodiscard]] bool has_clock() const { return has_clock_; }
  [[nodiscard]] bool has_slipped() const;
  // When it last began anew.
  [[nodiscard]] Instant new_since() const { return new_since_; }
  // When a few of the latest round IDs were due, by the promptest of the trains that follow each.
  // See protocol/landmarks.h.
  [[nodiscard]] const std::map<TrainId, Instant>& landmarks() const { return landmarks_; }

 private:
  // The train that came most promptly in some stretch of time.
  struct Promptest {
    Instant opened;
    Instant arrived;
    Duration stamp{};
  };

  [[nodiscard]] bool begins_anew(TrainId train, const Sighting& sighting) const;
  void follow_clock(Duration stamp);
  Instant time_of(Instant arrived, Duration stamp);
  bool follow_beat(TrainId train, Instant arrived);
  void add_landmark(TrainId train, Instant triggered);

  const DetectorConfig& detector_;
  std::optional<TrainId> newest_;
  std::optional<Duration> last_stamp_;
  bool has_clock_ = false;
  Pace pace_{detector_};
  TrainHistory history_{detector_};
  std::array<std::optional<Promptest>, 2> promptest_;  // The present stretch, and the one before.
  std::map<TrainId, Instant> landmarks_;
  TrainId beat_train_{};  // Arrivals are expected on the beat from this train's.
  Instant beat_arrived_{};
  bool is_on_beat_ = false;

  TrainId restarted_at_{};
  Instant new_since_{};
  bool is_new_ = true;
  TrainId proven_at_{};
  std::optional<TrainId> out_since_;
  TrainId out_through_{};
};

}  // namespace trainline
