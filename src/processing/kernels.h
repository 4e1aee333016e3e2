#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/simd.h"
#include "processing/bit_writer.h"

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
};

// A sign group is this many high bytes that are each 0x00 or 0xFF, as is the byte before them.
inline constexpr std::size_t kSignGroup = 7;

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
};

// The vector kernels leave what does not fill a vector to the portable ones.
extern const Kernels kPortableKernels;
extern const Kernels kAvx2Kernels;
extern const Kernels kAvx512Kernels;

const Kernels& kernels_for(SimdPath path);

// Shared by the paths, and compiled once for each.

inline constexpr std::size_t kPrefetchPixels = 64;

// Of a tile's pixels or its offsets.
template <class Pointer>
[[gnu::always_inline]] inline void prefetch(const Tile& ahead, std::size_t first,
                                            Pointer Tile::*part) {
  if (first >= ahead.count) return;
  const char* line = reinterpret_cast<const char*>(ahead.*part) + 2 * first;
  __builtin_prefetch(line);
  __builtin_prefetch(line + kPrefetchPixels);
}

// Codes enter a register from the top, so each needs one shift, by its own entry's low bits. The
// lengths that collect at the register's bottom stay below the 56 bits that codes can fill.
template <unsigned kCount>
[[gnu::always_inline]] inline Bits join_codes(const SymbolTable& table,
                                              const std::uint8_t* symbols) {
  std::uint64_t bits = 0;
  std::uint64_t lengths = 0;
  for (unsigned i = 0; i < kCount; ++i) {
    const std::uint64_t entry = table.packed[symbols[i]];
    bits = bits >> (entry & 63U) | entry;
    lengths += entry;
  }
  return {bits >> (-lengths & 63U), static_cast<std::uint8_t>(lengths)};
}

[[gnu::always_inline]] inline void put_symbols_singly(BitWriter& writer, const SymbolTable& table,
                                                      std::span<const std::uint8_t> symbols,
                                                      Tile ahead) {
  BitWriter out = writer;  // Stores of bytes could otherwise alias it.
  std::size_t i = 0;
  for (; i + kPrefetchPixels <= symbols.size(); i += kPrefetchPixels) {
    prefetch(ahead, i, &Tile::pixels);
    prefetch(ahead, i, &Tile::offsets);
    for (std::size_t j = 0; j < kPrefetchPixels; j += 4)
      out.put(join_codes<4>(table, &symbols[i + j]));
  }
  for (; i + 4 <= symbols.size(); i += 4) out.put(join_codes<4>(table, &symbols[i]));
  for (; i < symbols.size(); ++i) out.put(join_codes<1>(table, &symbols[i]));
  writer = out;
}

// Completes `sums`, which cover the tile's first `done` pixels.
PlaneSums split_rest(PlaneSums sums, const Tile& tile, std::size_t done, std::uint8_t* low,
                     std::uint8_t* high);

}  // namespace trainline
