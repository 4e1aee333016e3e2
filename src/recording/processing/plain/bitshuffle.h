#pragma once

#include <cstddef>
#include <span>

// Chunks of HDF5's filter 32008 with LZ4. Its header has the unpacked size and that of a block.
// Each block is a length, and the LZ4 of its pixels' bit planes. Up to 7 last pixels follow as they
// are.
namespace trainline {

// No chunk that `is_bslz4` accepts is larger.
std::size_t max_bslz4_bytes(std::size_t frame_bytes);

// Whether it is framed as a chunk of this size. It does not look into the blocks.
bool is_bslz4(std::span<const std::byte> chunk, std::size_t pixel_bytes, std::size_t frame_bytes);

// Returns the chunk's size. `out` has room for max_bslz4_bytes.
std::size_t encode_bslz4(std::span<const std::byte> frame, std::size_t pixel_bytes,
                         std::span<std::byte> out);
// False unless it decodes to exactly `frame`.
bool decode_bslz4(std::span<const std::byte> chunk, std::size_t pixel_bytes,
                  std::span<std::byte> frame);

// The same for HDF5's filter 32004, which has the same framing, and neither planes nor last pixels.
bool decode_framed_lz4(std::span<const std::byte> chunk, std::span<std::byte> frame);

}  // namespace trainline
