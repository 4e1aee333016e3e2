#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>
#include <vector>

#include "catalog/run.h"

namespace trainline::cli {

// An array, with an object for each step of the run's scan.
nlohmann::ordered_json steps_json(const Run& run);
// A count, and a table of the first and the last few. Nothing if it has no steps.
std::vector<std::string> step_lines(const Run& run);
// "fluence = 1.5", for each free key.
std::vector<std::string> metadata_lines(const Run& run);

}  // namespace trainline::cli
