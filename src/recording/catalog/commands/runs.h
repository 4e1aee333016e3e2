#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "catalog/run.h"

namespace trainline {

// Refused while another run has triggers at or after `first`, or if its dark run is gone.
struct StartRun {
  std::uint64_t request = 0;
  RunSettings settings;
  TrainId first{};
  std::optional<TrainId> last;
  TrainId horizon = kNoHorizon;  // See tuning_horizon.
  // A dark run is refused if it would not renew the newest constants. False up to release 0.3.1.
  bool checks_renewal = false;
  RunId above{};                       // Its number is higher than this, which the archive has.
  std::vector<SourceSpec> sources;     // Each gets a track.
  bool is_queued = false;              // So `first` may lie far ahead.
  std::vector<RunSettings> detectors;  // The further ones. Their tracks follow the sources'.
};

// Lowers the run's last train, but never below one that has a verdict for any of its detectors. A
// further detector's track may also be ended by itself.
struct StopRun {
  RunId run{};
  TrainId last{};
  EndCause cause = EndCause::stopped;
};

// Gives an armed run its series, unless it has one or has been ended. The geometry is the
// detector's own, and counts only if the run began with none.
struct TakeSeries {
  RunId run{};
  ImageSeries series;
  std::optional<Geometry> geometry;
};

// Refused until every train has its verdict. Constants stay for as long as a run needs them.
struct DeleteRun {
  RunId run{};
  std::optional<RunUid> uid;  // An unconfirmed start can lose its number to another run.
};

// Takes effect only if the request has started no run. From then on it never will.
struct WithdrawStart {
  std::uint64_t request = 0;
};

// Takes effect only as the run's next edit.
struct EditLabels {
  RunId run{};
  RunLabels labels;
};

// Takes effect only while the run has exactly `number` steps.
struct AddSteps {
  RunId run{};
  RunUid uid{};
  std::uint32_t number = 0;
  std::vector<ScanStep> steps;
};

// The detector's own train IDs have got to `now`. A tuning that should be in force `soon`, and lies
// beyond that, was made before they fell, and holds from `now`. One for a train that a user has
// named is never moved, but is cancelled if it lies beyond `horizon`.
struct FollowIds {
  std::uint32_t revision = 0;  // It takes effect only while this tuning is the newest.
  TrainId now{};
  TrainId soon{};
  TrainId horizon{};
  DetectorId detector{};
};

// Takes effect only as the next revision, and not before Catalog::retunable_from.
struct Retune {
  Tuning tuning;
  TrainId horizon = kNoHorizon;  // See tuning_horizon.
  std::optional<TrainId> now;    // The newest train when it was made. Up to 0.3.1 none was given.
  bool names_train = false;      // The user chose its first train. Otherwise it is due at a time.
  DetectorId detector{};
};

}  // namespace trainline
