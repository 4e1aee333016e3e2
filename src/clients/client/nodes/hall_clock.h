#pragma once

#include <optional>

#include "client/nodes/status_probe.h"

namespace trainline {

// By how much the front-ends' clocks are ahead of this machine's, as the median of those that
// answer. Nothing if none does.
std::optional<StatusProbe::Skew> hall_clock_ahead(const Config& config);

}  // namespace trainline
