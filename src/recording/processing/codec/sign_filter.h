#pragma once

#include <cstdint>
#include <span>

#include "processing/codec/block_code.h"

namespace trainline {

// Decodes a block of signs with no table, 48 bits at a time (journal/reading.md). ChunkEncoder
// spells the commoner sign as 0 and the rarer as 10. After a rarer one, 1100 stands for three more
// and 11100 for five. So setting some bits and deleting others leaves one bit for each sign.
//
// Fills the start of `out`, and returns how much. It stops near the end, or at any other copy, as
// versions up to 0.3.0 wrote. The caller must check the chunk's checksum. It needs SimdPath::avx2.
std::size_t filter_signs(const BlockCode& code, BitReader& in, std::span<std::uint8_t> out);

// Before Zen 3, AMD's `pext` takes hundreds of cycles, and tables are quicker than the filter.
bool has_quick_pext();

}  // namespace trainline
