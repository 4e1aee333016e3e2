#pragma once

#include <cstdint>

#include "catalog/run.h"

// Which nodes of a placement keep the range's ledger.
namespace trainline {

// For a range whose verdicts are still in the catalog: as many as are cheap beside its frames, and
// never under six. 0 stands for all of its nodes.
std::uint8_t choose_ledger_copies(const Run& run, std::uint32_t range, StorageSet nodes);

// They lie on as many machines and racks as they can, and are at least twice as many as any aim
// needs. A node that joins or leaves changes few of them. Stored: the catalog has only the count.
StorageSet ledger_holders(RunId run, const Protection& protection, StorageSet nodes,
                          unsigned copies);
StorageSet ledger_holders(const Run& run, const Placement& placement);

}  // namespace trainline
