#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/simd.h"

// A detector's ceiling is the highest raw value that it can give. A pixel at the ceiling has had
// at least that much light, and nobody knows how much more.
namespace trainline {

std::uint16_t highest_in(SimdPath path, std::span<const std::byte> frame);

// The ceiling of a frame with this highest value. Unless one is configured, it is that of a 14-bit
// detector, or of a 16-bit one if the frame needs more bits.
inline std::uint16_t ceiling_for(std::uint16_t configured, std::uint16_t highest) {
  constexpr std::uint16_t kFourteenBits = 16383;
  if (configured != 0) return configured;
  return highest <= kFourteenBits ? kFourteenBits : UINT16_MAX;
}

// Pixels whose gain is 0 are bad, and do not count. With no `gains`, all pixels count.
std::uint32_t count_at_ceiling(SimdPath path, std::span<const std::byte> frame,
                               std::uint16_t ceiling, std::span<const float> gains = {});

}  // namespace trainline
