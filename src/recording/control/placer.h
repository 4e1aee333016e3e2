#pragma once

#include <map>

#include "control/catalog_keeper.h"
#include "control/hall_view.h"
#include "control/scribe.h"

namespace trainline {

// The coordinator's choice of storage nodes for each decided range. A sealed range stays where it
// is until one of its nodes is gone, so a node that comes back late moves no data.
class Placer {
 public:
  Placer(Host& host, const Config& config, const HallView& view, CatalogKeeper& keeper,
         Scribe& scribe)
      : host_(host), config_(config), view_(view), keeper_(keeper), scribe_(scribe) {}

  void on_command(const Command& command);
  // Call only on the coordinator.
  void on_tick();
  [[nodiscard]] bool has_news() const { return changed_; }

 private:
  struct Storages {
    StorageSet working;
    StorageSet expected;  // Working, or not for so short a time that they are waited for.
    StorageSet dead;      // Or no longer in the hall.
    StorageSet leaving;   // Draining, and not needed.
    StorageSet blocked;
    StorageSet full;
    StorageSet sound;  // Working, and neither stalled nor blocked of late.
  };
  [[nodiscard]] Storages classify();
  [[nodiscard]] Storages without_full_nodes(RangeKey range, const Run& run,
                                            const Placement& placement, Storages storages) const;
  [[nodiscard]] StorageSet with_room(const Run& run, StorageSet nodes) const;
  [[nodiscard]] StorageSet choose(RangeKey range, const Run& run, const Placement& placement,
                                  const Storages& storages);

  Host& host_;
  const Config& config_;
  const HallView& view_;
  CatalogKeeper& keeper_;
  Scribe& scribe_;
  std::map<RangeKey, Instant> placed_at_;  // For ranges that have not settled.
  std::map<RangeKey, Instant> proposed_at_;
  std::map<unsigned, Instant> doubted_until_;  // By storage node.
  bool changed_ = false;
  Instant scanned_{};
};

}  // namespace trainline
