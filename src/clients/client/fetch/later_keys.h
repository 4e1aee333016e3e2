#pragma once

#include "catalog/run_settings.h"
#include "config/config.h"

namespace trainline {

// A run that kept every bit may have begun before its detector's keys were stated. This gives it
// those that `config` has by now. What is still `unstated` then keeps its photons from being
// counted.
RunSettings with_later_keys(RunSettings run, const Config& config);

}  // namespace trainline
