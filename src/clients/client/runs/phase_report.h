#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>
#include <vector>

#include "catalog/run.h"

namespace trainline {

// Where a run's trains spent their time, for people and for programs.

// By phase: trains, p50, p90, p99, max, slowest_node and waited_for. Empty with no figures.
nlohmann::ordered_json phases_json(const Run& run);
nlohmann::ordered_json delays_json(const Run& run);

std::vector<std::string> phase_table(const Run& run);
// A sentence for each delay.
std::vector<std::string> delay_warnings(const Run& run);

}  // namespace trainline
