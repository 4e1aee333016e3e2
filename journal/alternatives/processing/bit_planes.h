#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/simd.h"

namespace trainline {

// The light code in which frames travel from a front-end to a builder.
//
// Each pixel's difference from a reference, modulo 65536, is zigzagged: 0, -1, 1, -2 become
// 0, 1, 2, 3. A block is 32 pixels, and its plane k is the 32-bit word that holds bit k of each.
// A block's width is the number of planes up to its highest that is not zero, except that 15 counts
// as 16. The code is four bits of width for each block, followed by each block's planes.
// Every path gives the same bytes, and no pointer needs any alignment.

// The room that `pack_planes` needs. It may write past the size that it returns.
std::size_t planes_room(std::size_t pixels);

struct PackedPlanes {
  std::size_t size = 0;
  std::uint16_t peak = 0;  // The largest value in the frame or in the reference.
};

PackedPlanes pack_planes(SimdPath path, std::span<const std::byte> frame,
                         const std::byte* reference, std::byte* out);

// Writes the reference plus the differences to `frame`, which may be the reference itself. With no
// reference it writes the differences. False if `code` has not the size that its widths call for.
bool unpack_planes(SimdPath path, std::span<const std::byte> code, const std::byte* reference,
                   std::span<std::byte> frame);

}  // namespace trainline
