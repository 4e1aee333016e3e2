#pragma once

#include <cstdint>
#include <span>

#include "processing/codec/bit_writer.h"
#include "processing/codec/kernels.h"

namespace trainline {

// Ways to write a plane (a frame's low or high bytes) as deflate blocks that need no training.
// Each is right for any bytes, and differs only in size and speed. `last` ends the stream.
using Plane = std::span<const std::uint8_t>;

// A block ends only where a segment of its plane does. ChunkDecoder's speed relies on that.
inline constexpr std::size_t kSegmentBytes = 64 << 10;

// For a plane that is nearly all one value.
void put_runs(BitWriter& out, Plane plane, bool last, const Kernels& kernels);
// The same, at as little as half the size if that value is 0x00 or 0xFF.
void put_runs_of_signs(BitWriter& out, Plane plane, bool last, const Kernels& kernels);

// For the high bytes of noise around zero, which are nearly all 0x00 or 0xFF, at about 1.4 bits
// each. `commoner` is one of those two.
void put_signs(BitWriter& out, Plane plane, bool last, std::uint8_t commoner,
               const Kernels& kernels);

}  // namespace trainline
