#pragma once

#include <vector>

#include "config/config.h"

namespace trainline {

// The relative gains, as (modules, rows, cols), or none if the configuration names no file. Throws
// std::runtime_error with the key, the file and the cause.
std::vector<float> read_gain_file(const Config& config);

}  // namespace trainline
