#pragma once

#include <map>
#include <string>

#include "config/config.h"

namespace trainline {

// A digest of each key in the file, as this process last read it, that all copies must have alike.
// The roster and [[devices]] have fingerprints of their own, and are left out.
std::map<std::string, std::string> common_keys(const Config& config);

// A digest of the detectors in their order, from which the nodes get their numbers.
std::string detectors_fingerprint(const Config& config);

}  // namespace trainline
