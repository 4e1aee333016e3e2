#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "catalog/mode_names.h"
#include "catalog/run.h"

namespace trainline {

// What follows from a run's entry in the catalog.

enum class RunState : std::uint8_t { queued, recording, draining, finished };
// A queued run counts as recording, since it has triggers to come. See whole_run.h.
RunState state_of(const Run& run, WallTime now);
std::string_view state_name(RunState state);

// Both throw ClientError for a name that is not one.
Processing processing_named(std::string_view name);
Keep keep_named(std::string_view name);

// Nothing while the run is open-ended.
std::optional<std::uint64_t> train_count(const Run& run);
// How many ranges there are up to the run's newest verdict.
std::uint32_t decided_ranges(const Run& run);

// The newest that is complete, or else the newest. Null if there is none.
const Export* foremost_export(const Run& run);
// Both count lost trains too.
std::uint64_t listed_trains(const Run& run, const Export& copy);
std::uint64_t freed_trains(const Run& run);

// "trains 100 to 355"
std::string trains_of(const Run& run, std::uint32_t range);
// "0, 3-7"
std::string index_list(IndexSet set);
// "module 3", "modules 0, 3-7"
std::string modules_text(ModuleSet modules);
// "storage-0, storage-3"
std::string storage_names(StorageSet nodes);

}  // namespace trainline
