#pragma once

#include <memory>

#include "config/detector_config.h"
#include "sources/source.h"

namespace trainline {

// Receives DECTRIS's stream V2. It has no thread but ZeroMQ's. While nobody takes its messages a
// few of them wait here, and the rest in the detector.
std::unique_ptr<Source> open_dectris_source(const DetectorConfig& detector);

}  // namespace trainline
