#pragma once

#include <cstdint>
#include <span>

#include "base/simd.h"

namespace trainline {

// A zlib stream's checksum, several times as quick as ISA-L's.
std::uint32_t adler32(SimdPath path, std::span<const std::uint8_t> bytes);

}  // namespace trainline
