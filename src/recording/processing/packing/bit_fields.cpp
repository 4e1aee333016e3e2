#include "processing/packing/bit_fields.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

namespace trainline {
namespace {

constexpr std::size_t kBlockPixels = 32;
constexpr std::size_t kBlockBytes = 2 * kBlockPixels;
constexpr std::size_t kPairBytes = 2 * kBlockBytes;  // Two blocks share a byte of widths.
constexpr std::size_t kTileBlocks = 16;
// The dark offsets are far larger than any cache.
constexpr std::size_t kAheadBytes = 4096;

std::size_t pairs_in(std::size_t bytes) { return (bytes + kPairBytes - 1) / kPairBytes; }
constexpr std::size_t bytes_of(unsigned width) { return width * kBlockPixels / 8; }
// 8 for a width over 8, and otherwise 0. Which it is may be too random for a branch.
constexpr unsigned low_bits_of(unsigned width) { return (width + 7) / 16 * 8; }
constexpr unsigned nibble_of(unsigned width) { return width - width / 16; }
constexpr unsigned width_of(unsigned nibble) { return nibble + (nibble + 1) / 16; }

// By the byte that has their widths.
struct Pair {
  std::uint8_t first, second, first_bytes, bytes;
};
constexpr auto kPairs = [] {
  std::array<Pair, 256> pairs{};
  for (unsigned byte = 0; byte < pairs.size(); ++byte) {
    const std::uint8_t first = width_of(byte % 16);
    const std::uint8_t second = width_of(byte / 16);
    pairs[byte] = {first, second, static_cast<std::uint8_t>(bytes_of(first)),
                   static_cast<std::uint8_t>(bytes_of(first + second))};
  }
  return pairs;
}();

using Block = std::array<std::int16_t, kBlockPixels>;
// ORed together, these words have as many bits as a block's differences need.
using Changes = std::array<std::uint16_t, kBlockPixels / 2>;
constexpr std::size_t kBlocksAtOnce = 8;

// Each path has these functions. The last two may touch all 64 bytes of `code`.
//   `subtract` raises the peak, and gives a block's differences and changes.
//   `measure` gives the widths of kBlocksAtOnce blocks.
//   `put` writes the differences.
//   `get` reads them, and adds `reference` unless that is null.

struct Portable {
  std::uint16_t peak = 0;

  void subtract(const std::byte* pixels, const std::byte* reference, Block& differences,
                Changes& changes) {
    std::array<std::uint16_t, kBlockPixels> values{};
    std::array<std::uint16_t, kBlockPixels> bases{};
    std::memcpy(values.data(), pixels, kBlockBytes);
    std::memcpy(bases.data(), reference, kBlockBytes);
    std::uint16_t changed = 0;  // A bit is set if it differs from the one below it.
    std::uint16_t most = peak;
    for (std::size_t i = 0; i < kBlockPixels; ++i) {
      most = std::max(most, std::max(values[i], bases[i]));
      const std::uint16_t difference = values[i] - bases[i];
      changed |= difference ^ static_cast<std::uint16_t>(2 * difference);
      differences[i] = static_cast<std::int16_t>(difference);
    }
    peak = most;
    changes.front() = changed;
  }

  static void measure(const Changes* changes, unsigned* widths) {
    for (std::size_t i = 0; i < kBlocksAtOnce; ++i) {
      const unsigned bits = std::bit_width(changes[i].front());
      widths[i] = bits == 15 ? 16 : bits;
    }
  }

  static void put(const Block& differences, unsigned width, std::byte* code) {
    const unsigned low_bits = low_bits_of(width);
    const unsigned bits = width - low_bits;
    for (std::size_t i = 0; low_bits != 0 && i < kBlockPixels; ++i)
      *code++ = std::byte(differences[i]);
    for (std::size_t first = 0; first < kBlockPixels; first += 8, code += bits) {
      std::uint64_t fields = 0;
      for (unsigned i = 0; i < 8; ++i) {
        fields |= (differences[first + i] >> low_bits & ((1ULL << bits) - 1)) << (i * bits);
      }
      std::memcpy(code, &fields, 8);
    }
  }

  static void get(const std::byte* code, unsigned width, const std::byte* reference,
                  std::byte* out) {
    const unsigned low_bits = low_bits_of(width);
    const unsigned bits = width - low_bits;
    std::array<std::uint16_t, kBlockPixels> values{};
    if (reference != nullptr) std::memcpy(values.data(), reference, kBlockBytes);
    for (std::size_t i = 0; low_bits != 0 && i < kBlockPixels; ++i)
      values[i] += std::uint8_t(*code++);
    for (std::size_t first = 0; bits != 0 && first < kBlockPixels; first += 8, code += bits) {
      std::uint64_t fields = 0;
      std::memcpy(&fields, code, 8);
      for (unsigned i = 0; i < 8; ++i) {
        const auto at_top = static_cast<std::int64_t>(fields << (64 - (i + 1) * bits));
        values[first + i] += at_top >> (64 - bits) << low_bits;
      }
    }
    std::memcpy(out, values.data(), kBlockBytes);
  }

  [[nodiscard]] std::uint16_t highest() const { return peak; }
};

// The vectors that move fields of one width, from 0 to 8 bits.
struct alignas(64) FieldTable {
  // To read: each word takes the two bytes that hold its field. One product lifts the field to the
  // top of the word, and the high half of another brings it down with its sign.
  std::array<std::uint8_t, 64> spread{};
  std::array<std::uint16_t, 32> lift{};
  std::array<std::uint16_t, 32> drop{};
  // To write: products join fields in twos, fours and eights, and a shuffle closes the gaps.
  std::array<std::uint8_t, 32> mask{};
  std::array<std::uint8_t, 32> twos{};
  std::array<std::uint16_t, 16> fours{};
  std::array<std::uint64_t, 4> eights{};
  std::array<std::uint8_t, 32> close{};
  std::array<std::uint8_t, 32> as_it_is{};  // Whole bytes are too wide for those products.
};

constexpr auto kTables = [] {
  std::array<FieldTable, 9> tables{};
  for (unsigned bits = 1; bits <= 8; ++bits) {
    FieldTable& table = tables[bits];
    for (std::size_t i = 0; i < kBlockPixels; ++i) {
      table.spread[2 * i] = i * bits / 8;
      table.spread[2 * i + 1] = i * bits / 8 + 1;
      table.lift[i] = 1U << (16 - bits - i * bits % 8);
      table.drop[i] = 1U << bits;
      if (bits == 8) {
        table.as_it_is[i] = 0xFF;
        continue;
      }
      table.mask[i] = (1U << bits) - 1;
      table.twos[i] = 1U << (i % 2 * bits);
      table.fours[i / 2] = 1U << (i / 2 % 2 * 2 * bits);
      table.eights[i / 8] = 1U << (4 * bits);
      table.close[i] = i % 16 < bits ? i % 16 : (i % 16 - bits + 8) % 16;
    }
  }
  return tables;
}();

struct Avx2 {
  __m256i peaks{};

  [[TRAINLINE_AVX2]] static __m256i load(const void* from) {
    return _mm256_loadu_si256(static_cast<const __m256i*>(from));
  }
  [[TRAINLINE_AVX2]] static __m128i load_half(const void* from) {
    return _mm_loadu_si128(static_cast<const __m128i*>(from));
  }
  [[TRAINLINE_AVX2]] static void store(void* to, __m256i x) {
    _mm256_storeu_si256(static_cast<__m256i*>(to), x);
  }
  [[TRAINLINE_AVX2]] static std::uint16_t largest_word(__m256i x) {
    const __m128i both = _mm_max_epu16(_mm256_castsi256_si128(x), _mm256_extracti128_si256(x, 1));
    return ~_mm_cvtsi128_si32(_mm_minpos_epu16(~both));
  }

  [[TRAINLINE_AVX2]] void subtract(const std::byte* pixels, const std::byte* reference,
                                   Block& differences, Changes& changes) {
    __m256i changed{};
    __m256i most{};
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      const __m256i values = load(pixels + 32 * half);
      const __m256i bases = load(reference + 32 * half);
      const __m256i larger = _mm256_max_epu16(values, bases);
      most = half == 0 ? larger : _mm256_max_epu16(most, larger);
      const __m256i difference = _mm256_sub_epi16(values, bases);
      changed |= difference ^ _mm256_add_epi16(difference, difference);
      store(&differences[16 * half], difference);
    }
    peaks = _mm256_max_epu16(peaks, most);
    store(&changes, changed);
  }

  // Each step halves the words of each block, and puts two vectors' blocks into one. A float's
  // exponent then counts the bits.
  [[TRAINLINE_AVX2]] static void measure(const Changes* changes, unsigned* widths) {
    __m256i twos[4];  // NOLINT(*-c-arrays): a template would drop its alignment.
#pragma GCC unroll 4
    for (std::size_t i = 0; i < 4; ++i) {
      const __m256i a = load(&changes[2 * i]);
      const __m256i b = load(&changes[2 * i + 1]);
      twos[i] = _mm256_unpacklo_epi16(a, b) | _mm256_unpackhi_epi16(a, b);
    }
    const __m256i front =
        _mm256_unpacklo_epi32(twos[0], twos[1]) | _mm256_unpackhi_epi32(twos[0], twos[1]);
    const __m256i back =
        _mm256_unpacklo_epi32(twos[2], twos[3]) | _mm256_unpackhi_epi32(twos[2], twos[3]);
    const __m256i all = _mm256_unpacklo_epi64(front, back) | _mm256_unpackhi_epi64(front, back);
    const __m256i words =
        _mm256_cvtepu16_epi32(_mm256_castsi256_si128(all) | _mm256_extracti128_si256(all, 1));
    const __m256i exponents = _mm256_srli_epi32(_mm256_castps_si256(_mm256_cvtepi32_ps(words)), 23);
    const __m256i bits = _mm256_subs_epu16(exponents, _mm256_set1_epi32(126));
    store(widths, _mm256_sub_epi32(bits, _mm256_cmpeq_epi32(bits, _mm256_set1_epi32(15))));
  }

  [[TRAINLINE_AVX2]] static __m256i in_order(__m256i packed_words) {
    return _mm256_permute4x64_epi64(packed_words, _MM_SHUFFLE(3, 1, 2, 0));
  }
  [[TRAINLINE_AVX2]] static void put_fields(__m256i bytes, unsigned bits, std::byte* code) {
    const FieldTable& table = kTables[bits];
    const __m256i twos = _mm256_maddubs_epi16(load(&table.twos), bytes & load(&table.mask));
    const __m256i fours = _mm256_madd_epi16(twos, load(&table.fours));
    const __m256i eights = _mm256_blend_epi32(fours, __m256i{}, 0xAA) |
                           _mm256_mul_epu32(_mm256_srli_epi64(fours, 32), load(&table.eights));
    const __m256i fields =
        _mm256_shuffle_epi8(eights, load(&table.close)) | (bytes & load(&table.as_it_is));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(code), _mm256_castsi256_si128(fields));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(code + bytes_of(bits) / 2),
                     _mm256_extracti128_si256(fields, 1));
  }
  [[TRAINLINE_AVX2]] static void put(const Block& differences, unsigned width, std::byte* code) {
    const __m256i a = load(differences.data());
    const __m256i b = load(&differences[16]);
    if (width <= 8) return put_fields(in_order(_mm256_packs_epi16(a, b)), width, code);
    const __m256i low_byte = _mm256_set1_epi16(0xFF);
    store(code, in_order(_mm256_packus_epi16(a & low_byte, b & low_byte)));
    put_fields(in_order(_mm256_packus_epi16(_mm256_srli_epi16(a, 8), _mm256_srli_epi16(b, 8))),
               width - 8, code + kBlockPixels);
  }

  [[TRAINLINE_AVX2]] static __m256i get_fields(const std::byte* code, unsigned bits,
                                               std::size_t half) {
    const FieldTable& table = kTables[bits];
    const __m256i fields = _mm256_broadcastsi128_si256(load_half(code + half * bytes_of(bits) / 2));
    const __m256i words = _mm256_shuffle_epi8(fields, load(&table.spread));
    return _mm256_mulhi_epi16(_mm256_mullo_epi16(words, load(&table.lift)), load(&table.drop));
  }
  [[TRAINLINE_AVX2]] static __m256i get_wide(const std::byte* code, unsigned width,
                                             std::size_t half) {
    return _mm256_slli_epi16(get_fields(code + kBlockPixels, width - 8, half), 8) |
           _mm256_cvtepu8_epi16(load_half(code + 16 * half));
  }
  [[TRAINLINE_AVX2]] static void get(const std::byte* code, unsigned width,
                                     const std::byte* reference, std::byte* out) {
    __m256i a = width <= 8 ? get_fields(code, width, 0) : get_wide(code, width, 0);
    __m256i b = width <= 8 ? get_fields(code, width, 1) : get_wide(code, width, 1);
    if (reference != nullptr) {
      a = _mm256_add_epi16(a, load(reference));
      b = _mm256_add_epi16(b, load(reference + 32));
    }
    store(out, a);
    store(out + 32, b);
  }

  [[TRAINLINE_AVX2, nodiscard]] std::uint16_t highest() const { return largest_word(peaks); }
};

// With AVX-512, vectors for each width move a whole block, its low bytes too, with no branch.
struct alignas(512) BlockTable {
  // To read: each word takes the two bytes that hold its field, lifts the field to its top, and
  // drops it to its place with its sign.
  std::array<std::uint8_t, 64> spread{};
  std::array<std::uint16_t, 32> lift{};
  // To write: fields are joined in twos, and then in fours, which move to their place in a byte.
  // Each byte of the code then has at most two sources. The second vector is the differences.
  std::array<std::uint8_t, 64> first_source{};
  std::array<std::uint8_t, 64> second_source{};
  std::array<std::uint64_t, 8> place{};
  std::uint64_t low_bytes = 0;  // A mask of the words' bytes.
  std::uint64_t to_fours = 0;
  std::uint32_t drop = 0;  // These four are pairs of words.
  std::uint32_t low_bits = 0;
  std::uint32_t mask = 0;
  std::uint32_t to_twos = 0;
};

constexpr auto kBlockTables = [] {
  constexpr std::uint32_t kBoth = 0x10001;
  constexpr std::uint8_t kZero = 7;  // Four fields never reach the last byte of their lane.
  std::array<BlockTable, 17> tables{};
  for (unsigned width = 0; width < tables.size(); ++width) {
    BlockTable& table = tables[width];
    const unsigned low_bits = low_bits_of(width);
    const unsigned bits = width - low_bits;
    const std::size_t fields = bytes_of(low_bits);
    table.low_bytes = low_bits == 0 ? 0 : 0x5555555555555555;
    table.to_fours = 32 - 2 * bits;
    table.drop = (16 - width) * kBoth;
    table.low_bits = low_bits * kBoth;
    table.mask = ((1U << bits) - 1) * kBoth;
    table.to_twos = 1 + (1U << bits << 16U);
    table.first_source.fill(kZero);
    table.second_source.fill(kZero);
    for (std::size_t i = 0; i < kBlockPixels; ++i) {
      table.spread[2 * i] = fields + i * bits / 8;
      table.spread[2 * i + 1] = fields + i * bits / 8 + 1;
      table.lift[i] = 16 - bits - i * bits % 8;
      if (low_bits != 0) table.first_source[i] = 64 + 2 * i;
    }
    for (std::size_t four = 0; four < table.place.size(); ++four) {
      const std::size_t start = 4 * four * bits;
      table.place[four] = start % 8;
      for (std::size_t byte = 0; 8 * byte < start % 8 + 4 * bits; ++byte) {
        (four % 2 == 0 ? table.first_source : table.second_source)[fields + start / 8 + byte] =
            8 * four + byte;
      }
    }
  }
  return tables;
}();

// The masked forms, because GCC 12 warns of the others' undefined operands.
struct Avx512 {
  __m512i peaks{};

  [[TRAINLINE_AVX512]] static std::uint16_t largest_word(__m512i x) {
    return Avx2::largest_word(_mm256_max_epu16(_mm512_maskz_extracti64x4_epi64(0xFF, x, 0),
                                               _mm512_maskz_extracti64x4_epi64(0xFF, x, 1)));
  }

  [[TRAINLINE_AVX512]] void subtract(const std::byte* pixels, const std::byte* reference,
                                     Block& differences, Changes& changes) {
    const __m512i values = _mm512_loadu_si512(pixels);
    const __m512i bases = _mm512_loadu_si512(reference);
    peaks = _mm512_max_epu16(peaks, _mm512_max_epu16(values, bases));
    const __m512i difference = _mm512_sub_epi16(values, bases);
    _mm512_storeu_si512(differences.data(), difference);
    const __m512i changed = difference ^ _mm512_add_epi16(difference, difference);
    Avx2::store(&changes, _mm512_maskz_extracti64x4_epi64(0xFF, changed, 0) |
                              _mm512_maskz_extracti64x4_epi64(0xFF, changed, 1));
  }
  [[TRAINLINE_AVX512]] static void measure(const Changes* changes, unsigned* widths) {
    Avx2::measure(changes, widths);
  }

  [[TRAINLINE_AVX512]] static __m512i load(const void* from) { return _mm512_loadu_si512(from); }
  [[TRAINLINE_AVX512]] static __m512i each(std::uint32_t pair) {
    return _mm512_set1_epi32(static_cast<int>(pair));
  }

  [[TRAINLINE_AVX512]] static void put(const Block& differences, unsigned width, std::byte* code) {
    const BlockTable& table = kBlockTables[width];
    const __m512i words = load(differences.data());
    const __m512i twos = _mm512_madd_epi16(
        _mm512_srlv_epi16(words, each(table.low_bits)) & each(table.mask), each(table.to_twos));
    const __m512i to_fours = _mm512_set1_epi64(static_cast<std::int64_t>(table.to_fours));
    const __m512i fours = _mm512_maskz_sllv_epi64(
        0xFF,
        (twos & _mm512_set1_epi64(UINT32_MAX)) | _mm512_maskz_srlv_epi64(0xFF, twos, to_fours),
        load(&table.place));
    _mm512_storeu_si512(
        code, _mm512_permutex2var_epi8(fours, load(&table.first_source), words) |
                  _mm512_maskz_permutexvar_epi8(~0ULL, load(&table.second_source), fours));
  }

  [[TRAINLINE_AVX512]] static void get(const std::byte* code, unsigned width,
                                       const std::byte* reference, std::byte* out) {
    static constexpr auto kLowBytes = [] {
      std::array<std::uint16_t, kBlockPixels> bytes{};
      std::iota(bytes.begin(), bytes.end(), 0);
      return bytes;
    }();
    const BlockTable& table = kBlockTables[width];
    const __m512i bytes = load(code);
    const __m512i words = _mm512_maskz_permutexvar_epi8(~0ULL, load(&table.spread), bytes);
    const __m512i tops =
        _mm512_srav_epi16(_mm512_sllv_epi16(words, load(&table.lift)), each(table.drop));
    __m512i values = _mm512_mask_permutexvar_epi8(tops, table.low_bytes, load(&kLowBytes), bytes);
    if (reference != nullptr) values = _mm512_add_epi16(values, _mm512_loadu_si512(reference));
    _mm512_storeu_si512(out, values);
  }

  [[TRAINLINE_AVX512, nodiscard]] std::uint16_t highest() const { return largest_word(peaks); }
};

template <class Path>
PackedFields pack_frame(std::span<const std::byte> frame, const std::byte* reference,
                        std::byte* out) {
  Path path;
  std::byte* nibbles = out;
  std::byte* code = out + pairs_in(frame.size());
  alignas(64) std::array<Block, kTileBlocks> differences{};
  alignas(64) std::array<Changes, kTileBlocks> changes{};
  std::array<unsigned, kTileBlocks> widths{};
  // In two passes, as one would be a chain too long for the CPU to overlap.
  const auto pack_blocks = [&](const std::byte* pixels, const std::byte* bases, std::size_t count) {
    for (std::size_t i = 0; i < count; ++i) {
      __builtin_prefetch(bases + i * kBlockBytes + kAheadBytes);
      path.subtract(pixels + i * kBlockBytes, bases + i * kBlockBytes, differences[i], changes[i]);
    }
    for (std::size_t i = 0; i < count; i += kBlocksAtOnce) Path::measure(&changes[i], &widths[i]);
    for (std::size_t i = 0; i < count; i += 2) {
      const unsigned first = widths[i];
      const unsigned second = widths[i + 1];
      Path::put(differences[i], first, code);
      Path::put(differences[i + 1], second, code + bytes_of(first));
      code += bytes_of(first + second);
      *nibbles++ = std::byte(nibble_of(first) | nibble_of(second) << 4U);
    }
  };
  constexpr std::size_t kTileBytes = kTileBlocks * kBlockBytes;
  std::size_t at = 0;
  for (; at + kTileBytes <= frame.size(); at += kTileBytes) {
    pack_blocks(frame.data() + at, reference + at, kTileBlocks);
  }
  if (const std::size_t rest = frame.size() - at; rest > 0) {
    std::array<std::byte, kTileBytes> pixels{};
    std::array<std::byte, kTileBytes> bases{};
    std::memcpy(pixels.data(), frame.data() + at, rest);
    std::memcpy(bases.data(), reference + at, rest);
    pack_blocks(pixels.data(), bases.data(), 2 * pairs_in(rest));
  }
  return {static_cast<std::size_t>(code - out), path.highest()};
}

template <class Path, bool kAddsReference>
bool unpack_pairs(std::span<const std::byte> code, const std::byte* reference,
                  std::span<std::byte> frame) {
  const std::byte* widths = code.data();
  std::size_t read = pairs_in(frame.size());
  if (code.size() < read) return false;
  const auto unpack_pair = [&](const std::byte* fields, const std::byte* bases, std::byte* out) {
    const auto [first, second, first_bytes, bytes] = kPairs[static_cast<unsigned>(*widths++)];
    Path::get(fields, first, kAddsReference ? bases : nullptr, out);
    Path::get(fields + first_bytes, second, kAddsReference ? bases + kBlockBytes : nullptr,
              out + kBlockBytes);
    read += bytes;
  };
  std::size_t at = 0;
  for (; at + kPairBytes <= frame.size() && read + kPairBytes <= code.size(); at += kPairBytes) {
    if constexpr (kAddsReference) {
      __builtin_prefetch(reference + at + kAheadBytes);
      __builtin_prefetch(reference + at + kAheadBytes + kBlockBytes);
    }
    unpack_pair(code.data() + read, kAddsReference ? reference + at : nullptr, frame.data() + at);
  }
  // Near the end of either, a whole vector no longer fits.
  for (; at < frame.size() && read <= code.size(); at += kPairBytes) {
    const std::size_t size = std::min(kPairBytes, frame.size() - at);
    std::array<std::byte, kPairBytes> fields{};
    std::array<std::byte, kPairBytes> pixels{};
    std::memcpy(fields.data(), code.data() + read, std::min(kPairBytes, code.size() - read));
    if constexpr (kAddsReference) std::memcpy(pixels.data(), reference + at, size);
    unpack_pair(fields.data(), pixels.data(), pixels.data());
    std::memcpy(frame.data() + at, pixels.data(), size);
  }
  return read == code.size();
}

template <class Path>
bool unpack_frame(std::span<const std::byte> code, const std::byte* reference,
                  std::span<std::byte> frame) {
  return reference != nullptr ? unpack_pairs<Path, true>(code, reference, frame)
                              : unpack_pairs<Path, false>(code, reference, frame);
}

// These compile `work`, and all that it calls, for one path.
template <class Work>
[[gnu::flatten]] auto portably(Work work) {
  return work.template operator()<Portable>();
}
template <class Work>
[[TRAINLINE_AVX2, gnu::flatten]] auto with_avx2(Work work) {
  return work.template operator()<Avx2>();
}
template <class Work>
[[TRAINLINE_AVX512, gnu::flatten]] auto with_avx512(Work work) {
  return work.template operator()<Avx512>();
}
template <class Work>
auto on_path(SimdPath path, Work work) {
  if (path == SimdPath::avx512) return with_avx512(work);
  return path == SimdPath::avx2 ? with_avx2(work) : portably(work);
}

}  // namespace

std::size_t fields_room(std::size_t pixels) { return pairs_in(2 * pixels) * (1 + kPairBytes); }

PackedFields pack_fields(SimdPath path, std::span<const std::byte> frame,
                         const std::byte* reference, std::byte* out) {
  return on_path(path, [=]<class Path>() { return pack_frame<Path>(frame, reference, out); });
}

bool unpack_fields(SimdPath path, std::span<const std::byte> code, const std::byte* reference,
                   std::span<std::byte> frame) {
  return on_path(path, [=]<class Path>() { return unpack_frame<Path>(code, reference, frame); });
}

}  // namespace trainline
