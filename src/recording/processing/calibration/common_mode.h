#pragma once

#include "processing/calibration/chip_sums.h"

namespace trainline {

// No common mode that is found is further from zero than this many photons.
inline constexpr int kMostCommonMode = 15;

// The shift that the electronics have added to all of a chip's pixels.
struct CommonMode {
  int adu = 0;
  // The chip does not show which of its pixels have no photon, so a further shift could pass for
  // light. `adu` is then the smallest shift that fits.
  bool is_doubtful = false;
  bool operator==(const CommonMode&) const = default;
};

// Light comes in whole photons, so a chip's values gather in peaks that are one photon apart. More
// light moves pixels from peak to peak, but only common mode moves the peaks themselves. So this
// finds where the peaks lie, and then which of them holds the pixels without a photon. It gives 0
// for a chip that shows no peaks. journal/common-mode.md compares it with other estimators.
CommonMode common_mode_of(SimdPath path, const Chip& chip, double adu_per_photon);

}  // namespace trainline
