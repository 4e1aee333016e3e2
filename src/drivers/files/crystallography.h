#pragma once

#include <filesystem>
#include <vector>

#include "catalog/run.h"

namespace trainline {

// Whether a folder with such frames gets the files below: the run must have a geometry, and the
// stored values must be proportional to the light.
bool suits_crystallography(const RunSettings& fetched);

// Describes the modules' files in `folder` to crystallography programs: as rNNNN.nxs, an NXmx
// master file, and as rNNNN.geom for CrystFEL. Neither holds any frames. `fetched` are the run's
// settings, with the processing that the files have. Returns the paths, or none if the folder has
// no frames. Throws std::runtime_error.
std::vector<std::filesystem::path> export_for_crystallography(const std::filesystem::path& folder,
                                                              RunId run,
                                                              const RunSettings& fetched);

}  // namespace trainline
