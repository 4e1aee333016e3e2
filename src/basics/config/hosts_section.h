#pragma once

#include "config/config.h"
#include "config/section.h"

namespace trainline {

// The hall's nodes must have been read.
void read_hosts(Section& section, Config& config);
// The hosts must have been read.
void read_spares(Section& section, const std::filesystem::path& folder, Config& config);

}  // namespace trainline
