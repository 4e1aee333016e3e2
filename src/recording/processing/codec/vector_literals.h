#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "processing/codec/block_code.h"

namespace trainline {

// Decodes a block of literals with AVX-512 (vector_lanes.h).
class VectorLiterals {
 public:
  explicit VectorLiterals(const Huffman::Lengths& lengths);

  // Fills most of `out`, and returns how much. It is right only if the block's next `out.size()`
  // symbols are all literals, so the caller must check the chunk's checksum.
  std::size_t decode(const BlockCode& code, BitReader& in, std::span<std::uint8_t> out);

  // All of this is by the stream's next bits, inverted and with the first one highest. So the
  // smaller that number is, the longer is the code.
  struct Tables {
    // The shortest code in each of 127 steps, from 0 up. The longest of these tables' is the truth.
    struct Zoom {
      alignas(64) std::array<std::uint8_t, 128> lengths{};
      unsigned shift = 0;
    };
    std::array<Zoom, 3> zooms;
    unsigned zooms_needed = 0;  // More than there are, if it cannot decode this code.
    alignas(
        64) std::array<std::uint32_t, 16> bases{};  // By length. Plus a code, it is an index of:
    alignas(64) std::array<std::uint8_t, 256> literals{};
  };

 private:
  Tables tables_;
  double bits_per_literal_ = 0;  // In the last stretch that was decoded.
};

}  // namespace trainline
