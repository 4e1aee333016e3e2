#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/simd.h"

namespace trainline {

// A stretch of a frame, at any alignment, and its constants.
struct Stretch {
  const std::byte* raw = nullptr;
  const std::uint16_t* offsets = nullptr;
  const float* gains = nullptr;
  std::size_t count = 0;

  [[nodiscard]] Stretch part(std::size_t first, std::size_t size) const {
    return {raw + 2 * first, offsets + first, gains + first, size};
  }
};

struct Light {
  std::uint64_t lit = 0;
  std::uint64_t adu = 0;      // In the lit pixels.
  std::uint16_t highest = 0;  // Raw value.
  bool extreme = false;       // A value may not fit 16 signed bits. The sums are then wrong.

  void add(const Light& other) {
    lit += other.lit;
    adu += other.adu;
    highest = std::max(highest, other.highest);
    extreme |= other.extreme;
  }
};

// Measures pixels without keeping their corrected values or subtracting common mode, which is all
// that a default run needs. `above` is not negative.
Light sum_light(SimdPath path, const Stretch& stretch, std::int16_t above);

inline constexpr std::size_t kWordPixels = 32;  // In a word of unit gains.

// A bit for each pixel of each whole word, set if its gain is 1 and clear if that is 0. Empty if
// there are other gains. Gains are twice the size of a frame, so this saves most of `sum_light`'s
// time.
std::vector<std::uint32_t> unit_gains_in(std::span<const float> gains);

// The same as `sum_light`, given those bits for the stretch.
Light sum_light(SimdPath path, const Stretch& stretch, std::span<const std::uint32_t> unit_gains,
                std::int16_t above);

}  // namespace trainline
