#pragma once

#include "catalog/run_settings.h"
#include "config/config.h"

namespace trainline {

// The nodes that were added during the run, and should get no piece before its next range, because
// the others may have files of this one on every disk. `in_use` have had pieces of it.
StorageSet nodes_without_a_disk(const Config& config, const RunSettings& run, StorageSet in_use);

}  // namespace trainline
