#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace trainline {

// A chunk is one frame as HDF5's shuffle and deflate filters store it: a zlib stream of all the
// pixels' low bytes, then all their high bytes.

// The room that encode_chunk needs. No chunk is larger, whatever its pixels.
std::size_t max_chunk_bytes(std::size_t pixels);

// Stores (frame - offsets) mod 65536, or the frame itself if `offsets` is empty. The frame may have
// any alignment. Returns the chunk's size.
std::size_t encode_chunk(std::span<const std::byte> frame, std::span<const std::uint16_t> offsets,
                         std::span<std::byte> out);

// False if the chunk does not decode to exactly `pixels`.
bool decode_chunk(std::span<const std::byte> chunk, std::span<std::uint16_t> pixels);

}  // namespace trainline
