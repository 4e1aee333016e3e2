#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/simd.h"
#include "processing/spots/count_image.h"

namespace trainline::spot_finding {

// How far the window of a pixel's variance reaches from it.
inline constexpr Index kVarianceReach = 3;
inline constexpr Index kVarianceSide = 2 * kVarianceReach + 1;
// The squares of a window's counts fit an int32 if each stops here.
inline constexpr std::uint16_t kCap = 6000;
// One int32 sums both the counts of a window and, from this bit on, its good pixels.
inline constexpr int kGoodBit = 20;

// A count as it is summed: capped and plus one, or 0 if it is masked.
[[gnu::always_inline]] inline std::int16_t raised(std::uint16_t count) {
  const auto next = static_cast<std::uint16_t>(count + 1);
  return static_cast<std::int16_t>(next < kCap + 1 ? next : kCap + 1);
}

// Each has a value for every pair of columns. Sums and squares are of raised counts.
struct PairSums {
  std::int32_t* sums;
  std::int32_t* squares;
  std::int32_t* odd_sums;  // Of the pair's second column alone.
  std::int32_t* odd_squares;
  std::int32_t* inner_good;   // Pixels, in all rows but the first and the last.
  std::int32_t* middle_good;  // 1 if the first column's pixel in the middle row is good.
};

using WindowRows = std::array<const std::uint16_t*, kVarianceSide>;

// This is the one pass over all pixels. A last column without a partner gets a masked one.
void sum_pairs(SimdPath path, const WindowRows& rows, Index cols, const PairSums& out);

}  // namespace trainline::spot_finding
