#pragma once

#include <optional>
#include <string>

#include "catalog/catalog.h"
#include "control/hall_view.h"

namespace trainline {

// A sentence, if a run has verdicts on trains that the hall's clocks now put in the future.
std::optional<std::string> clocks_stepped_back(const Catalog& catalog, const HallView& view);

}  // namespace trainline
