#pragma once

// Reads what was stored in the formats TLCAT002 to TLCAT004 into today's structs. Each function
// takes the bytes with their mark, and gives nothing if they are damaged or of another format.

#include <optional>
#include <string>
#include <string_view>

#include "v4/catalog.h"

namespace trainline::v4::old_formats {

std::optional<LogEntry> read_entry(std::string_view stored);
std::optional<Catalog::State> read_snapshot(std::string_view stored);
std::optional<LedgerBlock> read_verdicts(std::string_view ledger);
std::optional<std::vector<Readings>> read_readings(std::string_view ledger);

// The catalog keeps the checksum of each ledger block. So a run that began in an old format keeps
// it for all of its blocks, and they come out the same, byte for byte, as when they were first
// made.
std::string write_ledger(unsigned format, const LedgerBlock& verdicts,
                         const std::vector<Readings>& readings);

}  // namespace trainline::v4::old_formats
