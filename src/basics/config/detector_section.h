#pragma once

#include <filesystem>

#include "config/detector_config.h"
#include "config/section.h"

namespace trainline {

// Reads the table [detector]. `folder` is the configuration file's.
void read_detector(Section& section, const std::filesystem::path& folder, DetectorConfig& detector,
                   const DetectorConfig* main = nullptr);

}  // namespace trainline
