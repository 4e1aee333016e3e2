#pragma once

#include <optional>

#include "control/log/catalog_keeper.h"
#include "control/runs/admission.h"

namespace trainline {

// The node has only just started, so its report may not name all the constants that it lacks.
bool has_yet_to_check_constants(const StorageReport& report);
// False if the folder came empty or old after the dark run.
bool was_there_for(const FolderState& folder, RunId dark);

// Builders keep constants in memory, so they could go on applying some that storage has lost. Such
// a run could never be turned back into raw values.
std::optional<Objection> loss_of_constants(const Catalog& catalog, const HallView& view,
                                           const RunSettings& settings);

// Ends a run whose constants are lost, since none of its further trains could be saved. Their nodes
// may only be away, so it first waits for them as long as for any train.
class ConstantsWatch {
 public:
  ConstantsWatch(Host& host, const Config& config, const HallView& view, CatalogKeeper& keeper)
      : host_(host), config_(config), view_(view), keeper_(keeper) {}

  void on_tick(bool coordinates);

 private:
  Host& host_;
  const Config& config_;
  const HallView& view_;
  CatalogKeeper& keeper_;
  Instant looked_{};
  std::optional<Instant> missed_since_;
};

}  // namespace trainline
