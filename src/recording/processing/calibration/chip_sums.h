#pragma once

#include <cstddef>
#include <cstdint>

#include "base/simd.h"

// The passes over a chip that finding its common mode takes. They work on integers, so every path
// gives the same results.
namespace trainline {

inline constexpr std::size_t kChipSide = 64;

// At most kChipSide rows and columns of a frame, in ADU above the offsets, or kMaskedPixel.
struct Chip {
  const std::int16_t* first = nullptr;
  std::size_t rows = 0;
  std::size_t cols = 0;
  std::size_t stride = 0;
};

inline constexpr int kFullTurn = 65536;
inline constexpr double kCircleRadius = 1855;

// Pixels as points on a circle of that radius, added up.
struct PhaseSums {
  std::int32_t sine = 0;
  std::int32_t cosine = 0;
  std::int32_t pixels = 0;
};

// Of the pixels that are nearer to 0 than `limit`. `step` is the angle of one ADU.
PhaseSums add_phases(SimdPath path, const Chip& chip, std::int16_t step, std::int16_t limit);

// The pixels that are above `low`, and at most `high`.
int count_between(SimdPath path, const Chip& chip, std::int16_t low, std::int16_t high);

}  // namespace trainline
