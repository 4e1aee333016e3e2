#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>
#include <vector>

#include "catalog/damage.h"

namespace trainline {

// What is destroyed of a run, for scripts and for people. Null, or no lines, if nothing is.
nlohmann::ordered_json damage_json(const Run& run);
std::vector<std::string> damage_lines(const Run& run);

// A sentence that sums it up, and says what to do. Empty likewise.
std::string damage_warning(const Run& run);

}  // namespace trainline
