#pragma once

#include "catalog/catalog.h"
#include "config/config.h"

// The one answer to "what fails together". A run's own list of machines is that of its start, and
// nodes may have been added or moved since. So whatever places, deletes or judges its pieces gives
// these settings to catalog/layout.h instead of the run's.
namespace trainline {

// The run's settings, with the machines as they are now. They count if they did when the run began,
// or if the hall has come to survive a machine since.
RunSettings present_rule(const Config& config, RunSettings run);

// The same for a dark run's constants, which are kept as well as any run that uses or may use them.
RunSettings present_rule_for_constants(const Config& config, const Catalog& catalog,
                                       const Run& dark);

// One of those two. The catalog must have the range's run.
RunSettings present_rule(const Config& config, const Catalog& catalog, RangeKey range);

// The nodes that were added during the run, and should get no piece before its next range, because
// the others may have files of this one on every disk. `in_use` have had pieces of it.
StorageSet nodes_without_a_disk(const Config& config, const RunSettings& run, StorageSet in_use);

}  // namespace trainline
