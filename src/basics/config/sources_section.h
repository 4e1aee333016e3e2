#pragma once

#include "config/config.h"
#include "config/section.h"

namespace trainline {

// Adds one of the [[sources]]. The detector must have been read.
void read_source(Section& section, const std::filesystem::path& folder, Config& config);

}  // namespace trainline
