#pragma once

#include <filesystem>
#include <string_view>

#include "config/config.h"
#include "config/section.h"

namespace trainline {

// Reads one of the [[sources]] that is no program. `folder` is the configuration file's.
void read_further_detector(Section& section, const std::filesystem::path& folder, Config& config);

// Refuses names, ports and numbers that clash, once the sources and the hosts have been read.
void check_further_detectors(const Section& root, const Config& config);

}  // namespace trainline
