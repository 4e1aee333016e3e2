#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "processing/codec/bit_writer.h"

namespace trainline {

// Deflate's first alphabet (RFC 1951): 256 literals, the end of a block, then lengths of copies.
inline constexpr unsigned kEndOfBlock = 256;
inline constexpr unsigned kLongestCopySymbol = 285;
inline constexpr unsigned kAlphabet = 288;

// The order in which a block's header gives the code of its code's lengths.
inline constexpr std::array kLengthOrder{16U, 17U, 18U, 0U, 8U,  7U, 9U,  6U, 10U, 5U,
                                         11U, 4U,  12U, 3U, 13U, 2U, 14U, 1U, 15U};

// A canonical Huffman code over at most kAlphabet symbols.
class Huffman {
 public:
  using Lengths = std::array<std::uint8_t, kAlphabet>;

  explicit Huffman(const Lengths& lengths);
  // Close to the best code, with no code longer than `limit`. A symbol of weight zero gets
  // none. At least two must have a weight.
  static Lengths lengths_for(std::span<const std::uint32_t> weights, unsigned limit);

  Bits operator[](unsigned symbol) const { return {codes_[symbol], lengths_[symbol]}; }
  [[nodiscard]] const Lengths& lengths() const { return lengths_; }

 private:
  Lengths lengths_;
  std::array<std::uint16_t, kAlphabet> codes_{};
};

// Of deflate's fixed code.
Huffman::Lengths fixed_code_lengths();

// What describes a dynamic block's code to the reader, and follows the block's BFINAL bit.
// The only distances are 1 and 2, with the one-bit codes 0 and 1.
class BlockHeader {
 public:
  explicit BlockHeader(const Huffman& code);

  void write(BitWriter& writer) const;

  static constexpr unsigned kMostBytes = 320;

 private:
  std::array<std::uint8_t, kMostBytes> bytes_{};
  unsigned bit_count_ = 0;
};

}  // namespace trainline
