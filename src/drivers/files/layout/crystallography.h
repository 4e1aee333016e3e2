#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "catalog/run.h"

namespace trainline {

// A run with a geometry, as a folder outside the hall holds it.
struct FetchedRun {
  std::filesystem::path folder;
  RunId id{};
  RunSettings settings;                 // With the processing that the files have.
  bool as_photons = false;              // The fetch counted them, and not the builders.
  std::map<unsigned, Bytes> constants;  // By module. None if the run has none.
  std::optional<Geometry> configured;   // For a run that began before its orientation was stated.
};

struct CrystallographyFiles {
  std::vector<std::filesystem::path> paths;  // The master files, and then the geometry. Or none.
  std::vector<std::string> notes;            // For the user, such as why there are none.
};

// Describes the modules' files to crystallography programs: as rNNNN.nxs, an NXmx master file, and
// as rNNNN.geom for CrystFEL. Neither holds any frames. They are written in `into`, but work only
// in the run's folder. The same input gives the same bytes. Throws std::runtime_error.
CrystallographyFiles export_for_crystallography(const FetchedRun& run,
                                                const std::filesystem::path& into);

}  // namespace trainline
