#pragma once

#include <string>
#include <string_view>

#include "catalog/phases.h"

namespace trainline {

std::string_view name_of(TrainPhase phase);
std::string_view name_of(DelayCause cause);

// "frontend-1 (module 1) has a slow link"
std::string cause_text(const Delay& delay);
// A sentence without its full stop, of a delay that goes on.
std::string present_text(const Delay& delay);

}  // namespace trainline
