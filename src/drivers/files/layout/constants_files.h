#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/shape.h"

namespace trainline {

// Read the constants in a fetched folder's `calibration/`, and throw std::runtime_error.

Shape shape_of_constants(const std::filesystem::path& folder, RunId owner);
// One module's, as the builders had them (processing/calibration/constants.h). `crc` is their
// checksum.
Bytes read_constants(const std::filesystem::path& folder, RunId owner, const Shape& shape,
                     unsigned module, std::uint32_t crc);

}  // namespace trainline
