#pragma once

#include "catalog/ledger_row.h"
#include "catalog/run_settings.h"

namespace trainline {

// With neither train IDs nor timestamps, no header shows a module's missed trigger. Builders still
// keep apart what arrivals give away, but jitter can hide it, and nothing tells whether it has.
inline bool has_unverified_trains(const RunSettings& run) {
  return run.identified_by == IdentifiedBy::frame_number && run.checked_by == CheckedBy::arrival;
}

inline bool is_unverified(const RunSettings& run, const LedgerRow& row) {
  return row.saved() && has_unverified_trains(run);
}

}  // namespace trainline
