#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

// The "fixed array" in which an HDF5 file lists a dataset's chunks (HDF5 File Format Specification
// 3.0, VII.C). libhdf5 takes a microsecond to add a chunk, under its one lock. So it adds only the
// first of each page, and the others are filled in here, with the bytes that it would have written.
namespace trainline::chunk_index {

inline constexpr std::size_t kChunksInPage = 1024;

struct Place {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
};

// Whether these bytes begin an array's data block.
bool is_block(std::span<const std::byte> bytes);

// `metadata` is the part of a closed file from `base` on, and `block` an address in it. Throws
// unless the array is as expected, with room for exactly these chunks.
void fill(std::span<std::byte> metadata, std::uint64_t base, std::uint64_t block,
          std::span<const Place> chunks);

}  // namespace trainline::chunk_index
