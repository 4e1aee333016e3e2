#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

#include "processing/codec/block_code.h"

namespace trainline {

// Decodes a block of literals or signs without AVX-512, in a few lanes that fit the processor's
// registers (journal/reading.md). As in vector_lanes.h, they begin at evenly spaced bits, and a
// lane's output is used only from where it is seen to be in step. It needs SimdPath::avx2.
class ScalarLanes {
 public:
  explicit ScalarLanes(const BlockCode& code);

  // Fills about `wanted` bytes of `out`, and returns how many. It stops at the block's end. It is
  // right only if the block copies nothing but signs, so the caller must check the chunk's
  // checksum. For a block of signs, the two bytes before `out` are read.
  std::size_t decode(const BlockCode& code, BitReader& in, std::span<std::uint8_t> out,
                     std::size_t wanted);

  // All that the next 12 bits stand for. For signs, the first two of those are the last two signs.
  struct Group {
    std::uint8_t bits = 0;  // 0 if they need BlockCode::symbol.
    std::uint8_t count = 0;
    std::uint8_t second = 0;  // A literal, or what turns the last two bits into the last two signs.
    std::uint8_t first = 0;   // A literal, or a bit for each sign.
  };
  struct Tables {
    std::array<Group, 1U << BlockCode::kLiteralBits> groups;
    std::array<std::uint64_t, 256> sign_bytes = kSignBytes;  // Here, it needs no register.
    // Literals that are too long for `groups`, by the 8 bits after the 6 ones that they begin with.
    std::array<Group, 256> long_literals;
  };

 private:
  std::unique_ptr<Tables> tables_;
  double bits_per_byte_ = 0;  // In the last stretch that was decoded.
};

}  // namespace trainline
