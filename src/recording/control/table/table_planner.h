#pragma once

#include <optional>

#include "control/log/catalog_keeper.h"
#include "control/table/pacing.h"
#include "control/table/storage_health.h"

namespace trainline {

// The coordinator's choice of where builders send the next pieces. It publishes a new table when a
// storage node falls behind, recovers, goes away or is nearly full, and moves modules between
// ranges so that all disks fill together.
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
  [[nodiscard]] std::optional<StorageTable> next_table(const Run& run);
  [[nodiscard]] StorageSpeeds speeds_in(const Run& run, const StorageHealth::Patients& patients,
                                        double (SpeedEstimate::*figure)(double) const) const;
  [[nodiscard]] Allowances rooms_in(const Run& run) const;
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
