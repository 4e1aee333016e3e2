#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace trainline {

// Guards a raw frame between readout and its builder, and is never stored. Every input byte passes
// through it twice, so it is XXH3, which has twice CRC32C's speed on processors without AVX-512.
std::uint32_t frame_sum(std::span<const std::byte> frame);

}  // namespace trainline
