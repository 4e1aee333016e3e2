#pragma once

#include <filesystem>

#include "config/config.h"
#include "config/section.h"

namespace trainline {

// Reads the table [processing]. `folder` is the configuration file's.
void read_processing(Section& section, const std::filesystem::path& folder, Config& config);

}  // namespace trainline
