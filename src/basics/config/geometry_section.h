#pragma once

#include <optional>

#include "base/geometry.h"
#include "base/shape.h"
#include "config/section.h"

namespace trainline {

// Reads the table [geometry]. Nothing if it is absent.
std::optional<Geometry> read_geometry(Section& section, const Shape& shape);

}  // namespace trainline
