#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>

#include "base/ids.h"

namespace trainline {

// Each number and flag of a node's status, in Prometheus' text format. A list counts its items.
// An object {"label", "bounds", "histograms": {VALUE: {"counts", "sum"}}} gives a histogram for
// each value of that label. Its counts are of single buckets, and the last has no bound.
std::string exposition(NodeId node, const nlohmann::json& status);

}  // namespace trainline
