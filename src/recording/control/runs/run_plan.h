#pragma once

#include <optional>
#include <vector>

#include "control/hall_views.h"
#include "control/runs/admission.h"

namespace trainline {

// The run that a request would start now, with all its detectors.
class RunPlan {
 public:
  RunPlan(const HallViews& views, const Catalog& catalog, const StartRequest& request);

  // The main detector's, which a caller may add to.
  RunSettings& settings() { return settings_.front(); }
  [[nodiscard]] std::vector<RunSettings> further() const {
    return {settings_.begin() + 1, settings_.end()};
  }

  // The gravest that any detector has.
  [[nodiscard]] std::optional<Objection> objection() const;
  // `first`, or a later train if a tuning that decides on frames is just about to begin.
  [[nodiscard]] TrainId first_in_tune(TrainId first) const;
  // Gives all detectors one first train. By the main one's beat it would be `first`.
  std::optional<Objection> begin(TrainId& first, WallTime not_before);

 private:
  void add(const DetectorView& detector, StartRequest request);
  [[nodiscard]] std::optional<Objection> object_to_list() const;
  [[nodiscard]] std::optional<Objection> object_to_first_train(WallTime not_before) const;
  [[nodiscard]] std::optional<Objection> object_to_ids(std::size_t part, TrainId first) const;
  [[nodiscard]] bool is_running(std::size_t part) const;

  const HallViews& views_;
  const Catalog& catalog_;
  const StartRequest& request_;
  // The main detector first, and then those that the request names.
  std::vector<const DetectorView*> detectors_;
  std::vector<StartRequest> requests_;
  std::vector<RunSettings> settings_;
};

}  // namespace trainline
