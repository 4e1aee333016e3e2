#pragma once

#include <cstdint>
#include <span>

#include "base/simd.h"
#include "processing/calibration/light_sums.h"

// The correction's loops for values that fit 16 bits, as nearly all do. They take twice as many
// pixels at a time as the general loop, and give the same results.
namespace trainline {

// The loops need AVX2 or better, and whole vectors.
inline bool has_narrow_loops(SimdPath path, std::size_t pixels) {
  return path != SimdPath::portable && pixels % 32 == 0;
}

// The extent of the good pixels.
struct Extent {
  std::uint16_t highest_raw = 0;
  std::uint16_t largest_adu = 0;  // By magnitude, before or after the gain.
};

// Subtracts the offsets and applies the gains. `out` gets ADU that saturate at ±32767, or
// kMaskedPixel.
Extent scale_to_narrow(SimdPath path, const Stretch& in, std::int16_t* out);

// Measures corrected values, and rounds them to photons unless `photons` is null.
Light count_narrow(SimdPath path, std::span<const std::int16_t> adu, std::int16_t lit_above,
                   float photons_per_adu, std::uint16_t* photons);

}  // namespace trainline
