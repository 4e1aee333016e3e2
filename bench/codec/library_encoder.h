#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace trainline {

// ChunkEncoder's job done by ISA-L's deflate at level 1, for comparison.
class LibraryEncoder {
 public:
  LibraryEncoder();

  std::size_t encode(std::span<const std::byte> frame, std::span<const std::uint16_t> offsets,
                     std::span<std::byte> out);

 private:
  std::vector<std::uint8_t> planes_;
  std::vector<std::uint8_t> level_buffer_;
};

}  // namespace trainline
