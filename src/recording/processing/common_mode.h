#pragma once

#include <cstddef>
#include <cstdint>

#include "base/simd.h"

namespace trainline {

inline constexpr std::size_t kChipSide = 64;

// At most kChipSide rows and columns of a frame, in ADU above the offsets, or kMaskedPixel.
struct Chip {
  const std::int16_t* first = nullptr;
  std::size_t rows = 0;
  std::size_t cols = 0;
  std::size_t stride = 0;
};

// A chip's common mode: the shift, in ADU, that the electronics have added to all of its pixels.
//
// Light comes in whole photons, so a chip's values gather in peaks that are one photon apart. More
// light moves pixels from peak to peak, but only common mode moves the peaks themselves. So this
// finds where the peaks lie, and then which of them holds the pixels without a photon. It gives 0
// for a chip that shows no peaks. journal/common-mode.md compares it with other estimators.
int common_mode_of(SimdPath path, const Chip& chip, double adu_per_photon);

}  // namespace trainline
