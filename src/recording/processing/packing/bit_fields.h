#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/simd.h"

namespace trainline {

// The light code in which frames travel from a front-end to a builder.
//
// A block is 32 pixels. Its width is the number of bits that its pixels' differences from a
// reference need, as int16 in two's complement, except that 15 counts as 16. A block of width 8 or
// less is 32 fields of that many bits, the first in the lowest bits of the first byte. A wider one
// is its 32 low bytes, and then its high bytes as fields of the remaining width. The code is four
// bits of width for each block, followed by the blocks.
// Every path gives the same bytes, and no pointer needs any alignment.

// The room that `pack_fields` needs. It may write past the size that it returns.
std::size_t fields_room(std::size_t pixels);

struct PackedFields {
  std::size_t size = 0;
  std::uint16_t peak = 0;  // The largest value in the frame or in the reference.
};

PackedFields pack_fields(SimdPath path, std::span<const std::byte> frame,
                         const std::byte* reference, std::byte* out);

// Writes the reference plus the differences to `frame`, which may be the reference itself. With no
// reference it writes the differences. False if `code` has not the size that its widths call for.
bool unpack_fields(SimdPath path, std::span<const std::byte> code, const std::byte* reference,
                   std::span<std::byte> frame);

}  // namespace trainline
