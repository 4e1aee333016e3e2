#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "control/hall_view.h"

namespace trainline {

// Where the train IDs of a detector that gives its own have got to, by the front-ends' last
// reports. It has no memory. Runs begin, end and fall due by these IDs, and never by the clock, so
// a pause is no event.
class Beam {
 public:
  Beam(const Config& config, const HallView& view);

  // What most modules have, to count on from. In a pause its time is the present.
  [[nodiscard]] std::optional<Anchor> newest() const;

  // The detector gives its own IDs, and none are coming.
  [[nodiscard]] bool is_off() const;
  // Why no run can start now. Empty if one can.
  [[nodiscard]] std::string hindrance() const;
  // Fills in what a new run takes from the detector.
  void describe(RunSettings& settings) const;

  // The run's newest train that has come. Nothing if no front-end can say.
  [[nodiscard]] std::optional<TrainId> reached(const Run& run) const;
  // Whether that includes every train that was triggered by `time`.
  [[nodiscard]] bool is_known_until(WallTime time) const;
  // As reached(), but a train that came by then counts even if its ID is not yet confirmed.
  [[nodiscard]] std::optional<TrainId> last_if_stopped(const Run& run, WallTime time) const;
  // No module will deliver a train of the run up to this one.
  [[nodiscard]] TrainId passed(const Run& run) const;

  // They end the runs whose IDs have jumped or stay away, and let the tunings follow the IDs.
  [[nodiscard]] std::vector<Command> consequences(const Catalog& catalog) const;
  void add_warnings(const Catalog& catalog, std::vector<std::string>& warnings) const;

 private:
  struct Module {
    unsigned index = 0;
    const FrontendReport* report = nullptr;
    const Sending* sending = nullptr;
  };

  [[nodiscard]] bool is_silent(const Module& module) const;
  [[nodiscard]] bool may_send_more(const Module& module) const;
  [[nodiscard]] RunProgress progress_of(const Module& module, const Run& run) const;
  [[nodiscard]] Duration lateness(const Module& module) const;
  [[nodiscard]] bool is_far_off(const Module& module) const;
  [[nodiscard]] std::string doubt_about(const Module& module) const;
  [[nodiscard]] std::optional<StopRun> end_of(const Run& run) const;

  const Config& config_;
  const DetectorConfig& detector_;
  const HallView& view_;
  WallTime now_{};
  std::vector<Module> modules_;  // Whose front-ends are up, and have had trains.
  Module lead_;                  // The one in the middle, if there are any.
  Module steady_;  // The same, unless its IDs have leapt away from half of the others'.
};

}  // namespace trainline
