#pragma once

#include "processing/chip_sums.h"

namespace trainline {

// No common mode that is found is further from zero than this many photons.
inline constexpr int kMostCommonMode = 15;

// A chip's common mode: the shift, in ADU, that the electronics have added to all of its pixels.
//
// Light comes in whole photons, so a chip's values gather in peaks that are one photon apart. More
// light moves pixels from peak to peak, but only common mode moves the peaks themselves. So this
// finds where the peaks lie, and then which of them holds the pixels without a photon. It gives 0
// for a chip that shows no peaks. journal/common-mode.md compares it with other estimators.
int common_mode_of(SimdPath path, const Chip& chip, double adu_per_photon);

}  // namespace trainline
