#pragma once

#include <vector>

#include "catalog/run.h"
#include "control/hall_view.h"

namespace trainline {

// A train that is overdue, and that no front-end and no builder holds.
struct Orphan {
  TrainId train{};
  Reason reason{};
};

// The IDs at which some node's report begins to say something else. Trains between two of them
// share their fate, so that is worked out once, however many they are.
class ReportEdges {
 public:
  explicit ReportEdges(const HallView& view);
  [[nodiscard]] bool part(TrainId earlier, TrainId later) const;

 private:
  std::vector<TrainId> edges_;  // In order.
};

// Finds a run's orphans in the nodes' reports, and says what became of their modules. What storage
// has of them is the Sweeper's business.
class Orphans {
 public:
  Orphans(const Config& config, const HallView& view) : config_(config), view_(view) {}

  // Call it once in each sweep.
  void watch_storage();
  // Oldest first.
  [[nodiscard]] std::vector<Orphan> find(const Run& run, const Run& whole) const;
  // These two complete a verdict with what the front-ends say. `lost` is of a single train.
  void explain_partial(const Run& run, TrainId orphan, Verdict& verdict) const;
  void explain_lost(Verdict& lost) const;

 private:
  [[nodiscard]] Reason why_missing(const Run& run, TrainId train, NodeId frontend) const;

  const Config& config_;
  const HallView& view_;
  bool is_storage_out_ = false;  // Too few nodes work to save a train.
  WallTime storage_out_at_{};    // When that was last so at two sweeps in a row.
};

}  // namespace trainline
