#pragma once

#include <vector>

#include "catalog/run_settings.h"
#include "catalog/verdict.h"

namespace trainline {

// As encode_ledger, of verdicts that stay where they are. Every node encodes every verdict, and
// copying one costs more than that.
Bytes encode_ledger_of(const std::vector<const Verdict*>& verdicts,
                       const std::vector<Readings>& readings);

// A track has no readings. In their place its ledgers describe it, since all its HDF5 files may be
// on one node.
Bytes encode_track_ledger(const std::vector<const Verdict*>& verdicts, const RunSettings& track);
std::optional<RunSettings> decode_track_settings(const Bytes& ledger);

}  // namespace trainline
