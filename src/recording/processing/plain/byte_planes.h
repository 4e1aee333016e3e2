#pragma once

#include <cstddef>
#include <span>

// HDF5's shuffle: the first bytes of all elements, then their second bytes, and so on. An element
// has 1, 2, 4 or 8 bytes. The two buffers are of one size, and do not overlap.
namespace trainline {

void split_into_planes(std::span<const std::byte> elements, std::size_t element_bytes,
                       std::span<std::byte> planes);
void join_planes(std::span<const std::byte> planes, std::size_t element_bytes,
                 std::span<std::byte> elements);

}  // namespace trainline
