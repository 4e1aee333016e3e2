#pragma once

#include <map>

#include "catalog/catalog.h"
#include "catalog/ledger_row.h"
#include "console/json.h"

namespace trainline::console {

// Notes on the runs that lack something, or whose trains were held up. Their counts and causes are
// the catalog's, so they outlast the fault, and are there for a viewer who comes later.
class Losses {
 public:
  // Of a run or a track. A row may be repeated.
  void add(RunId run, const LedgerRow& row);

  // These two are of the newest run, and those that ended within the last hour. Newest first.
  // One for each run with partial or lost trains, and one for each source that trains lack.
  [[nodiscard]] Json notes(const Catalog& catalog, WallTime now) const;
  [[nodiscard]] static Json delays(const Catalog& catalog, WallTime now);
  // The runs of any age of which storage has lost something. Newest first.
  [[nodiscard]] static Json damaged_runs(const Catalog& catalog);

 private:
  [[nodiscard]] Json note(const Run& run, const Run& part) const;

  std::map<RunId, std::pair<TrainId, TrainId>> seen_;  // The first and the last such train.
};

}  // namespace trainline::console
