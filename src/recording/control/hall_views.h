#pragma once

#include <deque>
#include <vector>

#include "control/hall_view.h"

namespace trainline {

// The hall as it concerns one detector.
struct DetectorView {
  const Config& config;
  const HallView& view;

  [[nodiscard]] DetectorId id() const { return config.detector.shape.detector; }
};

// A control node's view for each detector, and its view of the whole hall. With one detector they
// are the same.
class HallViews {
 public:
  HallViews(Host& host, const Config& config);

  void note(NodeId node, const Report& report);
  void follow_roster(Instant expected_since);
  void watch_clock();

  [[nodiscard]] const HallView& main() const { return views_.front(); }
  [[nodiscard]] const HallView& whole() const { return views_.back(); }
  // By number.
  [[nodiscard]] const std::vector<DetectorView>& detectors() const { return detectors_; }
  // Null if the hall has no such detector.
  [[nodiscard]] const DetectorView* find(DetectorId detector) const;

 private:
  const Config& config_;
  std::deque<Config> further_;
  std::deque<HallView> views_;
  std::vector<DetectorView> detectors_;
};

}  // namespace trainline
