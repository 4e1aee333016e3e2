#pragma once

#include <filesystem>
#include <vector>

#include "base/bytes.h"
#include "config/config.h"

namespace trainline {

// Each module's constants, from the HDF5 file that `constants import` is given
// (docs/guide/gain-stages.md). Throws std::runtime_error with the file, the dataset and the cause.
std::vector<Bytes> read_import_file(const Config& config, const std::filesystem::path& path);

}  // namespace trainline
