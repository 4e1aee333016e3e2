#pragma once

#include <nlohmann/json_fwd.hpp>

#include "control/log/catalog_keeper.h"
#include "control/placement/room_forecast.h"

namespace trainline {

// Tells how much recording time the disks have left, and ends a run before they are full.
class RoomWatch {
 public:
  RoomWatch(Host& host, const Config& config, const HallView& view, CatalogKeeper& keeper)
      : host_(host), config_(config), view_(view), keeper_(keeper) {}

  // On the coordinator only.
  void on_tick();
  // Adds to a status that has its list of warnings.
  void describe(nlohmann::json& status, bool warns) const;

  struct Outlook {
    const Run* run = nullptr;  // The one that has triggers to come.
    double trains_left = 0;    // After those that are on their way.
    Duration period{};
    double train_bytes = 0;    // On disk, without parity.
    bool will_be_cut = false;  // The run goes on for longer than that.
  };
  [[nodiscard]] std::optional<Outlook> outlook() const;

 private:
  Host& host_;
  const Config& config_;
  const HallView& view_;
  CatalogKeeper& keeper_;
  Instant looked_{};
};

}  // namespace trainline
