#pragma once

#include <cstddef>
#include <span>

#include "base/bytes.h"
#include "base/shape.h"

// Plain frames are those that take no constants (Shape::takes_constants): a photon counter's, and
// those of any pixel type but uint16. They are stored as they come, each as one HDF5 chunk.
namespace trainline {

// No chunk of a frame of this shape is larger, be it plain or not.
std::size_t max_chunk_bytes(const Shape& shape);

// The frame may have any alignment.
Bytes encode_plain(const Shape& shape, std::span<const std::byte> frame);
// False unless the chunk decodes to exactly one frame.
[[nodiscard]] bool decode_plain(const Shape& shape, std::span<const std::byte> chunk,
                                std::span<std::byte> frame);
// The same, into memory that is good until this thread's next call. Empty if it does not decode.
std::span<const std::byte> decode_plain(const Shape& shape, std::span<const std::byte> chunk);

// HDF5's shuffle and deflate of any array, and the way back.
Bytes deflate_elements(std::span<const std::byte> elements, std::size_t element_bytes);
[[nodiscard]] bool inflate_elements(std::span<const std::byte> chunk, std::size_t element_bytes,
                                    std::span<std::byte> elements);

}  // namespace trainline
