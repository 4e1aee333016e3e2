#pragma once

#include <optional>
#include <string>

#include "catalog/run_settings.h"
#include "config/config.h"

namespace trainline {

// A run that kept every bit may have begun before its detector's keys were stated. This gives it
// those that `config` has by now. What is still `unstated` then keeps its photons from being
// counted.
RunSettings with_later_keys(RunSettings run, const Config& config);

// For a run that has its later keys. A run of a release that did not note which keys were stated
// cannot be told from one that stated the defaults.
std::optional<std::string> note_on_changed_keys(const RunSettings& run, const Config& config);

}  // namespace trainline
