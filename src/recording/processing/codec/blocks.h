#pragma once

#include <cstdint>
#include <span>

#include "processing/codec/bit_writer.h"
#include "processing/codec/kernels.h"

namespace trainline {

// Ways to write a plane (a frame's low or high bytes) as deflate blocks that need no training.
// Each is right for any bytes, and differs only in size and speed. `last` ends the stream.
using Plane = std::span<const std::uint8_t>;

// As it is. It adds at most this many bytes to the stream, counting a byte that was begun.
std::size_t stored_bytes(std::size_t plane_bytes);
void put_stored(BitWriter& out, Plane plane, bool last);

// For a plane that is nearly all one value.
void put_runs(BitWriter& out, Plane plane, bool last);

// For the high bytes of noise around zero, which are nearly all 0x00 or 0xFF, at about 1.4 bits
// each. `commoner` is one of those two.
void put_signs(BitWriter& out, Plane plane, bool last, std::uint8_t commoner,
               const Kernels& kernels);

}  // namespace trainline
