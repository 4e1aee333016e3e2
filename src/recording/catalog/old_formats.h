#pragma once

// What releases up to 0.4.0 stored, in the formats TLCAT002 to TLCAT005. Their own code
// (upgrade/v4) reads it, and this carries the result into today's structs. Each function takes the
// bytes with their mark, and gives nothing if they are damaged or of another format.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "catalog/catalog.h"

namespace trainline::old_formats {

OldCatalog read_snapshot(std::string_view stored);
// `catalog` is null before a log's first entry.
OldCatalog after_entries(const OldCatalog& catalog, std::span<const std::string> entries);
Catalog::State state_of(const v4::Catalog& catalog);
std::string snapshot_of(const v4::Catalog& catalog);

std::optional<LedgerBlock> read_verdicts(const Bytes& ledger);
std::optional<std::vector<Readings>> read_readings(const Bytes& ledger);

// The catalog keeps the checksum of each ledger block. So a run that began in an old format keeps
// it for all of its blocks, and they come out the same, byte for byte, as when they were first
// made.
Bytes write_ledger(unsigned format, const LedgerBlock& verdicts,
                   const std::vector<Readings>& readings);

}  // namespace trainline::old_formats
