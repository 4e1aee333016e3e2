#pragma once

#include <string>
#include <vector>

#include "catalog/run_settings.h"
#include "config/config.h"

namespace trainline {

// A run that kept every bit may have begun before its detector's keys were stated. This gives it
// those that `config` has by now. What is still `unstated` then keeps its photons from being
// counted.
RunSettings with_later_keys(RunSettings run, const Config& config);

// A run of a release that did not note which keys were stated cannot be told from one that stated
// the defaults. So this replaces each of its defaults for which `config` states another value.
RunSettings without_old_defaults(RunSettings run, const Config& config);

// Which of today's keys replace a default of the run as it is stored, and which do not hold for it.
std::vector<std::string> notes_on_keys(const RunSettings& stored, const Config& config);

}  // namespace trainline
