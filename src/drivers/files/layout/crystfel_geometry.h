#pragma once

#include <string>
#include <vector>

#include "catalog/run_settings.h"
#include "files/layout/nxmx_master.h"

namespace trainline {

// The text of the geometry file that goes with a run's master file. `notes` gains what CrystFEL
// cannot do with a detector of that many panels.
std::string crystfel_geometry(RunId id, const RunSettings& run, const ValueMeaning& values,
                              std::vector<std::string>& notes);

}  // namespace trainline
