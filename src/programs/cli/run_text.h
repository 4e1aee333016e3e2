#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>
#include <string_view>
#include <vector>

#include "client/reports.h"
#include "client/runs/run_json.h"

namespace trainline::cli {

// How runs are shown, to scripts and to people.

nlohmann::ordered_json summary_json(const RunSummary& summary);

std::string started_text(const Run& run);
std::string summary_text(const RunSummary& summary);
std::string run_table(const std::vector<RunSummary>& runs);

}  // namespace trainline::cli
