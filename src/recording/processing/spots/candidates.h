#pragma once

#include "base/simd.h"
#include "processing/spots/count_image.h"

namespace trainline::spot_finding {

// Finds the good pixels in the middle of uneven ones (docs/guide/spots.md). False if they are over
// half of all good pixels, and `found` may then lack some.
bool find_candidates(const CountImage& image, double dispersion, SimdPath path, PixelSet& found);

}  // namespace trainline::spot_finding
