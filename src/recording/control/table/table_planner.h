#pragma once

#include <optional>
#include <vector>

#include "control/log/catalog_keeper.h"
#include "control/table/pacing.h"
#include "control/table/storage_health.h"
#include "control/table/turns.h"

namespace trainline {

// The coordinator's choice of where builders send the next pieces. It publishes a new table when a
// storage node falls behind, recovers, goes away or is nearly full, and moves modules between
// ranges so that all disks fill together. While whole modules would overload a node, it publishes
// one for each stint (turns.h).
class TablePlanner {
 public:
  TablePlanner(Host& host, const Config& config, const HallView& view, const StorageHealth& health,
               CatalogKeeper& keeper)
      : host_(host), config_(config), view_(view), health_(health), keeper_(keeper) {}

  void on_command(const Command& command);
  // Call only on the coordinator.
  void on_tick(bool health_has_changed);
  [[nodiscard]] bool has_news() const { return has_news_; }
  // Whether the busiest node would then be `gain` times less strained than each of these is now.
  [[nodiscard]] bool helps_to_relieve(const StorageHealth::Patients& late, double gain) const;
  // The nodes whose trial is with spare pieces.
  [[nodiscard]] StorageSet given_spare_pieces() const;

 private:
  // In the order of their trains.
  [[nodiscard]] std::vector<StorageTable> next_tables(const Run& run);
  // `wanted` is what should follow the run's newest table.
  [[nodiscard]] std::optional<StorageTable> next_table(const Run& run,
                                                       const std::optional<StorageTable>& wanted);
  // They take from `wanted` what it says of slow nodes.
  [[nodiscard]] std::vector<StorageTable> next_stints(const Run& run, const Turns& turns,
                                                      StorageTable wanted) const;
  [[nodiscard]] TrainId present_train(const Run& run) const;
  [[nodiscard]] StorageSpeeds speeds_in(const Run& run, const StorageHealth::Patients& patients,
                                        double (SpeedEstimate::*figure)(double) const,
                                        double least_usual = 0) const;
  // Nothing if `whole` will do.
  [[nodiscard]] std::optional<Turns> turns_instead_of(
      const StorageTable& whole, const Run& run, const StorageHealth::Patients& patients) const;
  [[nodiscard]] Allowances rooms_in(const Run& run) const;
  // Of the nodes that may get pieces after this table.
  [[nodiscard]] Allowances rooms_after(const Run& run, const StorageTable& before,
                                       bool may_rotate) const;
  // Nothing if too few storage nodes can take a train.
  [[nodiscard]] std::optional<StorageTable> plan(const Run& run, const StorageTable& before,
                                                 bool may_rotate) const;

  Host& host_;
  const Config& config_;
  const HallView& view_;
  const StorageHealth& health_;
  CatalogKeeper& keeper_;
  Instant planned_{};
  Instant rotated_{};
  bool has_news_ = false;
};

}  // namespace trainline
