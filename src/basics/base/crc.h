#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace trainline {

// CRC32C. To continue over more bytes, pass the result so far as `before`.
std::uint32_t crc32c(std::span<const std::byte> bytes, std::uint32_t before = 0);

}  // namespace trainline
