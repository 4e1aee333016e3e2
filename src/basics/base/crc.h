#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace trainline {

// CRC32C. To continue over more bytes, pass the result so far as `before`.
std::uint32_t crc32c(std::span<const std::byte> bytes, std::uint32_t before = 0);
// The CRC32C of two stretches of bytes, one after the other, from the CRC32C of each.
std::uint32_t join_crc32c(std::uint32_t first, std::uint32_t second, std::size_t second_bytes);

}  // namespace trainline
