#pragma once

#include <map>
#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "control/hall_view.h"

namespace trainline {

// Whether the constants of a run have enough copies in reach for its trains to be called saved.
class ConstantsReach {
 public:
  struct Shortfall {
    StorageSet awaited;          // They should have a copy that is needed.
    bool is_unreadable = false;  // Some module has none in reach.
  };

  ConstantsReach(const Catalog& catalog, const HallView& view) : catalog_(catalog), view_(view) {}

  // Nothing if those in reach meet the run's floor, or if its frames are whole without constants.
  // The `outdated` nodes are out of reach, though their reports may have only just arrived.
  std::optional<Shortfall> shortfall(const Run& run, StorageSet outdated = {});

 private:
  // By module. They take long to work out, so they are kept for as long as the placement lasts.
  struct Holders {
    RunUid run{};
    Epoch epoch{};
    std::uint32_t version = 0;
    std::vector<StorageSet> present;
    std::vector<StorageSet> former;
  };

  const Holders& holders_of(const Run& dark);

  const Catalog& catalog_;
  const HallView& view_;
  std::map<RunId, Holders> holders_;
};

}  // namespace trainline
