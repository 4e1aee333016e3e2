#pragma once

#include <memory>

#include "config/config.h"
#include "sources/source.h"

namespace trainline {

// Both throw std::runtime_error, naming the key and the cause, if the library cannot be loaded.
std::unique_ptr<Source> open_plugin_source(const DetectorConfig& detector, unsigned module);
// It makes no source, and so touches no hardware.
void check_plugin_source(const DetectorConfig& detector);

}  // namespace trainline
