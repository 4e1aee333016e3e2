#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>

#include "base/ids.h"

namespace trainline {

// Each number and flag of a node's status, in Prometheus' text format. A list counts its items.
std::string exposition(NodeId node, const nlohmann::json& status);

}  // namespace trainline
