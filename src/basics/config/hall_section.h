#pragma once

#include <filesystem>

#include "config/hall_config.h"
#include "config/section.h"

namespace trainline {

// Reads the table [hall]. `folder` is the configuration file's.
void read_hall(Section& section, const std::filesystem::path& folder, HallConfig& hall);

}  // namespace trainline
