#pragma once

#include <cstdint>
#include <string_view>

#include "catalog/run.h"

// What follows from a run's exports.
namespace trainline {

// Each is null if there is none.
const Export* find_export(const Run& run, ExportId id);
const Export* export_to(const Run& run, ArchiveId archive);
const Export* export_in(const Run& run, std::string_view folder);  // The newest.
const Export* complete_export(const Run& run);
// Where the range's frames are, if the hall has freed them.
const Export* freed_to(const Run& run, std::uint32_t range);

std::uint64_t trains_in_range(const Run& run, std::uint32_t range);

// The range has not been freed, or its leftovers are enough to give every train.
bool is_whole_on_storage(const Run& run, const Placement& placement);
// The run has all its trains, and each range is either listed in the export or freed.
bool has_nothing_to_write(const Run& run, const Export& copy);
// The range is listed in this archive, its ledger is final, and no constants are to be made of it.
bool may_be_freed(const Run& run, std::uint32_t range, const Export& copy);

}  // namespace trainline
