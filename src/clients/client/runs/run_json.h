#pragma once

#include <nlohmann/json_fwd.hpp>

#include <span>
#include <string_view>

#include "catalog/ledger_row.h"
#include "catalog/run.h"

namespace trainline {

// How runs are shown to programs.

// Rounded down to microseconds, which a double holds exactly enough to print.
double unix_seconds(WallTime time);

// Never empty.
std::string_view reason_text(Reason reason);
std::string reason_text(const LedgerRow& row);

nlohmann::ordered_json run_json(const Run& run, std::span<const Run> tracks = {});

}  // namespace trainline
