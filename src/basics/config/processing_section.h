#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "config/config.h"
#include "config/section.h"

namespace trainline {

// Reads the table [processing]. `folder` is the configuration file's.
void read_processing(Section& section, const std::filesystem::path& folder, Config& config);

// What each key of that table that this role uses comes to. Of a path it has only the file's name,
// since the folder may differ between machines.
std::map<std::string, std::string> processing_keys(const ProcessingConfig& processing, Role role);

}  // namespace trainline
