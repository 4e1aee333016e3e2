#pragma once

#include <cstddef>
#include <cstdint>

#include "base/simd.h"

namespace trainline {

inline constexpr int kSubAdu = 16;        // Fine quantities count in sixteenths of an ADU.
inline constexpr int kNoisePerAdu = 250;  // `noise` for a standard deviation of 1 ADU.

// What a stretch of pixels reads without light. Each array has one value a pixel.
struct DarkSignal {
  const std::int16_t* pedestal;
  const std::int16_t* fine_cell_offset;
  const std::int16_t* fine_common_mode;
  const std::int16_t* noise;
  std::uint64_t key;          // The noise is a hash of this and of the pixel's number.
  std::uint32_t first_pixel;  // Even.
  std::uint32_t pixels;
};

void write_dark_signal(SimdPath path, const DarkSignal& signal, std::byte* out);

// A random amount for each pixel of a stretch. The sum wraps at 65536, and then stops at `most`.
struct UniformSignal {
  std::uint64_t key;
  std::size_t first_pixel;  // Even.
  std::size_t pixels;
  std::uint32_t range;  // Amounts are below this, which is at most 65536.
  std::uint16_t most;
};

void add_uniform_signal(SimdPath path, const UniformSignal& signal, std::byte* pixels);

}  // namespace trainline
