#pragma once

#include <cstdint>
#include <span>

#include "processing/codec/block_code.h"

namespace trainline {

// A copy's length is `least` plus so many further bits (RFC 1951, 3.2.5).
struct CopyLength {
  std::uint16_t least = 0;
  std::uint8_t extra_bits = 0;
};

// Of a symbol after kEndOfBlock, up to kLongestCopySymbol.
constexpr CopyLength copy_length_of(unsigned symbol) {
  const unsigned code = symbol - kEndOfBlock - 1;
  if (symbol == kLongestCopySymbol) return {258};
  if (code < 8) return {static_cast<std::uint16_t>(3 + code)};
  const auto extra = static_cast<std::uint8_t>(code / 4 - 1);
  return {static_cast<std::uint16_t>(3 + ((4 + code % 4) << extra)), extra};
}

// Decodes literals, and copies of the byte before, which for the first is `last`. Fills the start
// of `out`, and returns how much. It stops at any other symbol, and near the end of `out`.
std::size_t decode_runs(const BlockCode& code, BitReader& in, std::uint8_t last,
                        std::span<std::uint8_t> out);

}  // namespace trainline
