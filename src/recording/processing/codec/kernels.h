#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/simd.h"
#include "processing/codec/bit_writer.h"

namespace trainline {

// A stretch of a frame, and the offsets to subtract from it.
struct Tile {
  static constexpr std::size_t kMostPixels = 4096;

  const std::byte* pixels = nullptr;
  const std::uint16_t* offsets = nullptr;
  std::size_t count = 0;

  [[nodiscard]] Tile after(std::size_t n) const { return {pixels + 2 * n, offsets + n, count - n}; }
};

// What Adler-32 needs to know of a stretch of bytes.
struct ByteSums {
  std::uint64_t plain = 0;
  std::uint64_t weighted = 0;  // The last byte counts once, the one before it twice, and so on.

  void append(const ByteSums& next, std::size_t next_size) {
    weighted += plain * next_size + next.weighted;
    plain += next.plain;
  }
};

struct PlaneSums {
  ByteSums low;
  ByteSums high;
};

inline constexpr unsigned kQuad = 4;  // Bytes that differ only in their two lowest bits.

// A canonical Huffman code in the 64 entries that AVX2 can look up: either one for each quad, if
// the bytes of each have one length, or one for each byte from `first_byte` on.
struct SmallTable {
  static constexpr unsigned kEntries = 64;

  SmallTable(const std::array<Bits, 256>& codes, bool by_quads, std::uint8_t first_byte);

  // A code's last eight bits, inverted. All earlier ones are ones, as there are few codes after it.
  // Here and in `lengths`, each row of 16 entries is XORed with the row before it.
  std::array<std::uint8_t, kEntries> last_bits{};
  std::array<std::uint8_t, kEntries> lengths{};
  bool by_quads;
  std::uint8_t first_byte;
};

// The bits that stand for each value of a byte, in the forms that the kernels read.
struct SymbolTable {
  static constexpr unsigned kLongest = BitWriter::kMostBits / 4;

  // `long_codes` says that eight codes in a row will often exceed BitWriter::kMostBits.
  SymbolTable(const std::array<Bits, 256>& codes, bool long_codes);

  alignas(64) std::array<std::uint8_t, 256> first_bits;
  alignas(64) std::array<std::uint8_t, 256> later_bits;
  alignas(64) std::array<std::uint8_t, 256> spare_bits;  // Of 16.
  std::array<std::uint64_t, 256> packed;  // The code at the top, and its length at the bottom.
  bool has_one_bit_code = false;
  bool long_codes;
  std::optional<SmallTable> small;  // If nearly all symbols are in it.
};

// A sign group is this many high bytes that are each 0x00 or 0xFF, as is the byte before them.
inline constexpr std::size_t kSignGroup = 7;

inline constexpr std::size_t kChangesAtOnce = 6;

// The encoder's per-pixel loops. Every path's give the same results.
struct Kernels {
  // Subtracts the offsets, and writes the low and the high bytes apart.
  PlaneSums (*split)(const Tile& tile, std::uint8_t* low, std::uint8_t* high);

  // Writes each symbol's code. This needs no memory traffic, so it fetches `ahead` meanwhile.
  void (*put_symbols)(BitWriter& out, const SymbolTable& table,
                      std::span<const std::uint8_t> symbols, const Tile& ahead);

  // Turns sign groups into one byte each, whose lowest bit is of the byte before the group.
  // `bytes` starts with that byte. Stops at the first group that is none; returns how many were.
  std::size_t (*gather_signs)(std::span<const std::uint8_t> bytes, std::uint8_t* groups);

  // Lists where bytes differ from the one before, and returns how many do. There must be room for
  // all of them, and kChangesAtOnce more.
  std::size_t (*list_changes)(std::span<const std::uint8_t> bytes, std::uint16_t* places);
};

// The vector kernels leave what does not fill a vector to the portable ones.
extern const Kernels kPortableKernels;
extern const Kernels kAvx2Kernels;
extern const Kernels kAvx512Kernels;

const Kernels& kernels_for(SimdPath path);

// Shared by the paths, and compiled once for each.

inline constexpr std::size_t kLinePixels = 32;  // In a cache line.

// One line of a tile's pixels, and one of the offsets of the tile after that. A builder has just
// received the pixels, but it last needed these offsets seconds ago.
[[gnu::always_inline]] inline void prefetch(const Tile& ahead, std::size_t first) {
  constexpr int kIntoL2 = 2;
  if (first >= ahead.count) return;
  __builtin_prefetch(ahead.pixels + 2 * first);
  __builtin_prefetch(ahead.offsets + first + Tile::kMostPixels, 0, kIntoL2);
}

// Codes enter a register from the top, so each needs one shift, by its own entry's low bits. The
// lengths that collect at the register's bottom stay below the 56 bits that codes can fill.
struct JoinedCodes {
  std::uint64_t top = 0;
  std::uint64_t lengths = 0;  // In the lowest byte.

  [[nodiscard]] unsigned count() const { return static_cast<std::uint8_t>(lengths); }
  [[nodiscard]] Bits bits() const { return {top >> (-lengths & 63U), count()}; }
  JoinedCodes operator+(JoinedCodes next) const {
    return {top >> (next.lengths & 63U) | next.top, lengths + next.lengths};
  }
};

template <unsigned kCount>
[[gnu::always_inline]] inline JoinedCodes join_codes(const SymbolTable& table,
                                                     const std::uint8_t* symbols) {
  JoinedCodes joined;
  for (unsigned i = 0; i < kCount; ++i) {
    joined = joined + JoinedCodes{table.packed[symbols[i]], table.packed[symbols[i]]};
  }
  return joined;
}

[[gnu::always_inline]] inline void put_eight(BitWriter& out, const SymbolTable& table,
                                             const std::uint8_t* symbols, bool long_codes) {
  const JoinedCodes front = join_codes<4>(table, symbols);
  const JoinedCodes back = join_codes<4>(table, symbols + 4);
  if (!long_codes && (front + back).count() <= BitWriter::kMostBits) [[likely]] {
    out.put((front + back).bits());
  } else {
    out.put(front.bits());
    out.put(back.bits());
  }
}

[[gnu::always_inline]] inline void put_symbols_singly(BitWriter& writer, const SymbolTable& table,
                                                      std::span<const std::uint8_t> symbols,
                                                      Tile ahead) {
  BitWriter out = writer;  // Stores of bytes could otherwise alias it.
  const bool long_codes = table.long_codes;
  std::size_t i = 0;
  for (; i + kLinePixels <= symbols.size(); i += kLinePixels) {
    prefetch(ahead, i);
    for (std::size_t j = 0; j < kLinePixels; j += 8) {
      put_eight(out, table, &symbols[i + j], long_codes);
    }
  }
  for (; i + 4 <= symbols.size(); i += 4) out.put(join_codes<4>(table, &symbols[i]).bits());
  for (; i < symbols.size(); ++i) out.put(join_codes<1>(table, &symbols[i]).bits());
  writer = out;
}

// `changes_at` gives a bit for each of 64 bytes that differs from the one before.
template <class ChangesAt>
[[gnu::always_inline]] inline std::size_t list_changes_by(std::span<const std::uint8_t> bytes,
                                                          std::uint16_t* places,
                                                          ChangesAt changes_at) {
  std::size_t count = 0, at = 1;
  for (; at + 64 <= bytes.size(); at += 64) {
    std::uint64_t changes = changes_at(&bytes[at]);
    if (changes == 0) continue;
    std::uint16_t* next = places + count;
    count += std::popcount(changes);
    while (changes != 0) {
      for (std::size_t i = 0; i < kChangesAtOnce; ++i, changes &= changes - 1) {
        *next++ = at + std::countr_zero(changes);
      }
    }
  }
  for (; at < bytes.size(); ++at) {
    if (bytes[at] != bytes[at - 1]) places[count++] = at;
  }
  return count;
}

// Completes `sums`, which cover the tile's first `done` pixels.
PlaneSums split_rest(PlaneSums sums, const Tile& tile, std::size_t done, std::uint8_t* low,
                     std::uint8_t* high);

}  // namespace trainline
