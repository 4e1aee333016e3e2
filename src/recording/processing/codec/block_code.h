#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "processing/codec/huffman.h"

namespace trainline {

// Reads a deflate stream's bits. Past the end, they are zeros.
struct BitReader {
  static constexpr unsigned kMostBits = 56;

  std::span<const std::byte> bytes;
  std::size_t position = 0;

  // At least the next kMostBits.
  [[nodiscard]] std::uint64_t peek() const {
    std::uint64_t word = 0;
    const std::size_t first = position / 8;
    if (first + sizeof word <= bytes.size()) {
      std::memcpy(&word, &bytes[first], sizeof word);
    } else if (first < bytes.size()) {
      std::memcpy(&word, &bytes[first], bytes.size() - first);
    }
    return word >> (position % 8);
  }
  std::uint64_t take(unsigned count) {
    const std::uint64_t bits = peek() & ((1ULL << count) - 1);
    position += count;
    return bits;
  }
};

// Each bit as a byte of 0x00 or 0xFF.
inline constexpr auto kSignBytes = [] {
  std::array<std::uint64_t, 256> bytes{};
  for (unsigned signs = 0; signs < bytes.size(); ++signs) {
    for (unsigned bit = 0; bit < 8; ++bit) bytes[signs] |= (signs >> bit & 1U) * 0xFFULL << 8 * bit;
  }
  return bytes;
}();

// The tables that decode one deflate block, if it is of a kind that ChunkEncoder writes.
class BlockCode {
 public:
  enum class Kind : std::uint8_t { literals, signs, runs, fixed };
  static constexpr unsigned kLiteralBits = 12;
  static constexpr unsigned kSignBits = 10;

  struct Symbol {
    std::uint16_t bits : 4;
    std::uint16_t value : 12;
  };
  // All that some bits of the stream stand for, in one word that is quick to take apart.
  class Group {
   public:
    Group() = default;
    Group(unsigned bits, unsigned count, std::uint8_t first, std::uint8_t second)
        : word_(bits | first << 8U | second << 16U | count << 24U) {}

    [[nodiscard]] unsigned bits() const { return word_ % 64; }
    // Of bytes. If it is 0, the bits need `symbol`.
    [[nodiscard]] unsigned count() const { return word_ >> 24U; }
    // Of literals, the bytes. Of signs, a bit for each byte, and then the new last two signs.
    [[nodiscard]] std::uint16_t output() const { return std::rotr(word_, 8); }

   private:
    std::uint32_t word_ = 0;
  };

  // Deflate's fixed code.
  static const std::shared_ptr<const BlockCode>& fixed();
  // Reads a dynamic block's header. Null if it is damaged or of another encoder.
  static std::shared_ptr<const BlockCode> read(BitReader& in);
  // Skips the header, if it is the one that this code was read from.
  bool skip_own_header(BitReader& in) const;

  BlockCode(const Huffman::Lengths& lengths, Kind kind);

  [[nodiscard]] Kind kind() const { return kind_; }
  [[nodiscard]] const Huffman::Lengths& lengths() const { return lengths_; }
  [[nodiscard]] Symbol symbol(std::uint64_t bits) const {
    const Symbol found = symbols_[bits % symbols_.size()];
    return found.bits != 0 ? found : long_symbols_[found.value][(bits >> kLiteralBits) % 8];
  }
  // Literals: by the next kLiteralBits. Signs: by 4 × the next kSignBits + the last two signs, of
  // which the later is the higher bit.
  [[nodiscard]] const Group* groups() const { return groups_.data(); }
  [[nodiscard]] Group group_of_signs(unsigned bits, unsigned last_two, unsigned most_bits) const;

 private:
  void group_literals(const Huffman& code);

  Kind kind_;
  Huffman::Lengths lengths_;
  std::array<Symbol, 1U << kLiteralBits> symbols_{};  // With 0 bits: an index of `long_symbols_`.
  std::vector<std::array<Symbol, 8>> long_symbols_;
  std::array<Group, 1U << kLiteralBits> groups_{};
  std::vector<std::uint64_t> header_;  // BitReader::kMostBits in each.
  std::size_t header_bits_ = 0;
};

}  // namespace trainline
