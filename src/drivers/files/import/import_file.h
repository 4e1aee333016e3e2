#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "processing/calibration/stage_renewal.h"

namespace trainline {

// What `constants import` is given (docs/guide/gain-stages.md).
struct ImportRequest {
  std::vector<std::filesystem::path> files;
  std::optional<unsigned> module;  // If the files are of this one alone.
  std::optional<GainUnit> unit;    // Without it, the files' formats tell.
  bool high_gain = false;          // Of files that have three planes.
};

struct ImportedFile {
  std::string name;
  ImportedArrays arrays;
};

// By module, what the files give for it. They have been checked. Throws std::runtime_error with the
// file, the dataset and the cause.
std::vector<std::vector<ImportedFile>> read_import_files(const Config& config,
                                                         const ImportRequest& request);

}  // namespace trainline
