#pragma once

#include <span>

#include "base/binning.h"
#include "base/geometry.h"
#include "processing/scattering/integrator.h"

namespace trainline {

// How a run's frames become I(q).
struct Integration {
  Binning binning;
  Geometry geometry;
  bool operator==(const Integration&) const = default;
};

// It leaves out the pixels whose `mask` is not 0, the geometry's bad regions, and the large pixels
// on the chips' edges. The mask may be empty.
Integrator integrator_for(const Integration& integration, const Shape& shape, unsigned module,
                          std::span<const std::uint32_t> mask);

// The least and the greatest q of the detector's pixels, in 1/Å.
std::pair<double, double> q_range_of(const Geometry& geometry, const Shape& shape);

}  // namespace trainline
