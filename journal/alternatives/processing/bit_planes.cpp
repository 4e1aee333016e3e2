// The first light code, with bit planes. It stood in src/recording/processing at commit 96780f0,
// and builds there. See journal/packing.md.

#include "bit_planes.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace trainline {
namespace {

constexpr std::size_t kBlockPixels = 32;
constexpr std::size_t kBlockBytes = 2 * kBlockPixels;
constexpr std::size_t kPlaneBytes = 4;
constexpr std::size_t kPairBytes = 2 * kBlockBytes;  // Two blocks share a byte of widths.
// The dark offsets are far larger than any cache.
constexpr std::size_t kAheadBytes = 4096;

std::size_t pairs_in(std::size_t bytes) { return (bytes + kPairBytes - 1) / kPairBytes; }
constexpr unsigned nibble_of(unsigned planes) { return planes - planes / 16; }
constexpr unsigned width_of(unsigned nibble) { return nibble + (nibble + 1) / 16; }

// Each path has two functions of one block:
//   `pack` writes up to 16 planes, raises `peak`, and returns how many planes are in use.
//   `unpack` may read 16 planes, and uses `width` of them. `reference` may be null.

struct Portable {
  std::uint16_t peak = 0;

  // Bit j of byte i becomes bit i of byte j.
  static std::uint64_t transpose(std::uint64_t x) {
    const auto swap = [&x](unsigned shift, std::uint64_t mask) {
      const std::uint64_t t = (x ^ (x >> shift)) & mask;
      x ^= t ^ (t << shift);
    };
    swap(7, 0x00AA00AA00AA00AA);
    swap(14, 0x0000CCCC0000CCCC);
    swap(28, 0x00000000F0F0F0F0);
    return x;
  }

  unsigned pack(const std::byte* pixels, const std::byte* reference, std::byte* out) {
    std::array<std::uint16_t, kBlockPixels> values{};
    std::array<std::uint16_t, kBlockPixels> bases{};
    std::memcpy(values.data(), pixels, kBlockBytes);
    std::memcpy(bases.data(), reference, kBlockBytes);
    std::array<std::uint8_t, kBlockBytes> halves{};  // The low bytes, and then the high ones.
    std::uint16_t used = 0;
    for (std::size_t i = 0; i < kBlockPixels; ++i) {
      peak = std::max(peak, std::max(values[i], bases[i]));
      const auto difference = static_cast<std::int16_t>(values[i] - bases[i]);
      const auto zigzag = static_cast<std::uint16_t>((difference * 2) ^ (difference >> 15));
      used |= zigzag;
      halves[i] = zigzag;
      halves[kBlockPixels + i] = zigzag >> 8U;
    }
    for (std::size_t group = 0; group < (used > 255 ? 8 : 4); ++group) {
      std::uint64_t bits = 0;
      std::memcpy(&bits, &halves[8 * group], 8);
      bits = transpose(bits);
      std::byte* column = out + group / 4 * kBlockPixels + group % 4;
      for (unsigned k = 0; k < 8; ++k) column[k * kPlaneBytes] = std::byte(bits >> (8 * k));
    }
    return std::bit_width(used);
  }

  static void unpack(const std::byte* planes, unsigned width, const std::byte* reference,
                     std::byte* out) {
    std::array<std::uint8_t, kBlockBytes> halves{};
    for (std::size_t group = 0; group < (width > 8 ? 8 : 4); ++group) {
      const std::byte* column = planes + group / 4 * kBlockPixels + group % 4;
      std::uint64_t bits = 0;
      for (unsigned k = 0; k < 8; ++k) bits |= std::uint64_t(column[k * kPlaneBytes]) << (8 * k);
      if (const std::size_t used = width - group / 4 * 8; used < 8) bits &= (1ULL << 8 * used) - 1;
      bits = transpose(bits);
      std::memcpy(&halves[8 * group], &bits, 8);
    }
    std::array<std::uint16_t, kBlockPixels> values{};
    if (reference != nullptr) std::memcpy(values.data(), reference, kBlockBytes);
    for (std::size_t i = 0; i < kBlockPixels; ++i) {
      const std::uint16_t zigzag = halves[i] | halves[kBlockPixels + i] << 8U;
      values[i] += (zigzag >> 1U) ^ -(zigzag & 1U);
    }
    std::memcpy(out, values.data(), kBlockBytes);
  }

  [[nodiscard]] std::uint16_t highest() const { return peak; }
};

template <std::size_t kSize, class Index>
constexpr std::array<std::uint8_t, kSize> table_of(Index index) {
  std::array<std::uint8_t, kSize> table{};
  for (unsigned i = 0; i < kSize; ++i) table[i] = index(i);
  return table;
}

// The 64 bytes that begin n bytes before the middle keep the first n bytes of what they mask.
constexpr auto kKeep = table_of<128>([](unsigned i) { return i < 64 ? 0xFF : 0; });

struct Avx2 {
  std::array<std::uint16_t, 16> peaks{};

  [[TRAINLINE_AVX2]] static __m256i load(const void* from) {
    return _mm256_loadu_si256(static_cast<const __m256i*>(from));
  }
  [[TRAINLINE_AVX2]] static void store(void* to, __m256i x) {
    _mm256_storeu_si256(static_cast<__m256i*>(to), x);
  }
  template <int kShift>
  [[TRAINLINE_AVX2]] static __m256i swap(__m256i x, std::int64_t mask) {
    const __m256i t = (x ^ _mm256_srli_epi64(x, kShift)) & _mm256_set1_epi64x(mask);
    return x ^ t ^ _mm256_slli_epi64(t, kShift);
  }
  [[TRAINLINE_AVX2]] static __m256i transpose(__m256i x) {
    return swap<28>(swap<14>(swap<7>(x, 0x00AA00AA00AA00AA), 0x0000CCCC0000CCCC), 0xF0F0F0F0);
  }

  // `bytes` has one for each of the pixels 0-7, 16-23, 8-15 and 24-31, as packing words leaves
  // them.
  [[TRAINLINE_AVX2]] static __m256i to_planes(__m256i bytes) {
    static constexpr auto kOrder = table_of<32>([](unsigned i) { return i % 4 * 4 + i % 16 / 4; });
    const __m256i rows =
        _mm256_permutevar8x32_epi32(transpose(bytes), _mm256_setr_epi32(0, 4, 2, 6, 1, 5, 3, 7));
    return _mm256_shuffle_epi8(rows, load(kOrder.data()));
  }
  [[TRAINLINE_AVX2]] static __m256i from_planes(__m256i planes) {
    static constexpr auto kOrder = table_of<32>([](unsigned i) { return i % 4 * 4 + i % 16 / 4; });
    const __m256i rows = _mm256_shuffle_epi8(planes, load(kOrder.data()));
    return transpose(_mm256_permutevar8x32_epi32(rows, _mm256_setr_epi32(0, 4, 2, 6, 1, 5, 3, 7)));
  }
  [[TRAINLINE_AVX2]] static unsigned planes_in_use(__m256i planes) {
    const __m256i empty = _mm256_cmpeq_epi32(planes, _mm256_setzero_si256());
    return 32 - _lzcnt_u32(_mm256_movemask_ps(_mm256_castsi256_ps(empty)) ^ 0xFFU);
  }
  [[TRAINLINE_AVX2]] __m256i zigzag(const std::byte* pixels, const std::byte* reference) {
    const __m256i values = load(pixels);
    const __m256i bases = load(reference);
    store(peaks.data(), _mm256_max_epu16(load(peaks.data()), _mm256_max_epu16(values, bases)));
    const __m256i difference = _mm256_sub_epi16(values, bases);
    return _mm256_add_epi16(difference, difference) ^ _mm256_srai_epi16(difference, 15);
  }
  [[TRAINLINE_AVX2]] static __m256i unzigzag(__m256i x) {
    return _mm256_srli_epi16(x, 1) ^ _mm256_srai_epi16(_mm256_slli_epi16(x, 15), 15);
  }

  [[TRAINLINE_AVX2]] unsigned pack(const std::byte* pixels, const std::byte* reference,
                                   std::byte* out) {
    const __m256i a = zigzag(pixels, reference);
    const __m256i b = zigzag(pixels + 32, reference + 32);
    const __m256i low_byte = _mm256_set1_epi16(0xFF);
    const __m256i low = to_planes(_mm256_packus_epi16(a & low_byte, b & low_byte));
    store(out, low);
    if (_mm256_testc_si256(low_byte, a | b) != 0) return planes_in_use(low);
    const __m256i high =
        to_planes(_mm256_packus_epi16(_mm256_srli_epi16(a, 8), _mm256_srli_epi16(b, 8)));
    store(out + 32, high);
    return 8 + planes_in_use(high);
  }

  [[TRAINLINE_AVX2]] static void unpack(const std::byte* planes, unsigned width,
                                        const std::byte* reference, std::byte* out) {
    const std::uint8_t* keep = &kKeep[64 - width * kPlaneBytes];
    const __m256i low = from_planes(load(planes) & load(keep));
    const __m256i high =
        width > 8 ? from_planes(load(planes + 32) & load(keep + 32)) : _mm256_setzero_si256();
    __m256i a = unzigzag(_mm256_unpacklo_epi8(low, high));
    __m256i b = unzigzag(_mm256_unpackhi_epi8(low, high));
    if (reference != nullptr) {
      a = _mm256_add_epi16(a, load(reference));
      b = _mm256_add_epi16(b, load(reference + 32));
    }
    store(out, a);
    store(out + 32, b);
  }

  [[nodiscard]] std::uint16_t highest() const { return std::ranges::max(peaks); }
};

struct Avx512 {
  std::array<std::uint16_t, 32> peaks{};

  // Takes eight bytes at a time from `x` by `before`, transposes their bits, and moves the results
  // by `after`. The instruction counts its rows from the last, so `before` lists them backwards.
  [[TRAINLINE_AVX512]] static __m512i transpose(__m512i x, const std::uint8_t* before,
                                                const std::uint8_t* after) {
    const __m512i rows = _mm512_maskz_permutexvar_epi8(~0ULL, _mm512_loadu_si512(before), x);
    const __m512i unit = _mm512_set1_epi64(static_cast<std::int64_t>(0x8040201008040201));
    return _mm512_maskz_permutexvar_epi8(~0ULL, _mm512_loadu_si512(after),
                                         _mm512_gf2p8affine_epi64_epi8(unit, rows, 0));
  }

  [[TRAINLINE_AVX512]] unsigned pack(const std::byte* pixels, const std::byte* reference,
                                     std::byte* out) {
    static constexpr auto kBefore =
        table_of<64>([](unsigned i) { return 2 * (i % 32 ^ 7U) + i / 32; });
    static constexpr auto kAfter =
        table_of<64>([](unsigned i) { return i / 32 * 32 + i % 4 * 8 + i % 32 / 4; });
    const __m512i values = _mm512_loadu_si512(pixels);
    const __m512i bases = _mm512_loadu_si512(reference);
    _mm512_storeu_si512(peaks.data(), _mm512_max_epu16(_mm512_loadu_si512(peaks.data()),
                                                       _mm512_max_epu16(values, bases)));
    const __m512i difference = _mm512_sub_epi16(values, bases);
    const __m512i planes =
        transpose(_mm512_add_epi16(difference, difference) ^ _mm512_srai_epi16(difference, 15),
                  kBefore.data(), kAfter.data());
    _mm512_storeu_si512(out, planes);
    return 32 - _lzcnt_u32(_mm512_test_epi32_mask(planes, planes));
  }

  [[TRAINLINE_AVX512]] static void unpack(const std::byte* planes, unsigned width,
                                          const std::byte* reference, std::byte* out) {
    static constexpr auto kBefore =
        table_of<64>([](unsigned i) { return i / 32 * 32 + (7 - i % 8) * 4 + i % 32 / 8; });
    static constexpr auto kAfter = table_of<64>([](unsigned i) { return i % 2 * 32 + i / 2; });
    const __m512i keep = _mm512_loadu_si512(&kKeep[64 - width * kPlaneBytes]);
    const __m512i x = transpose(_mm512_loadu_si512(planes) & keep, kBefore.data(), kAfter.data());
    __m512i values = _mm512_srli_epi16(x, 1) ^ _mm512_srai_epi16(_mm512_slli_epi16(x, 15), 15);
    if (reference != nullptr) values = _mm512_add_epi16(values, _mm512_loadu_si512(reference));
    _mm512_storeu_si512(out, values);
  }

  [[nodiscard]] std::uint16_t highest() const { return std::ranges::max(peaks); }
};

template <class Path>
PackedPlanes pack_frame(std::span<const std::byte> frame, const std::byte* reference,
                        std::byte* out) {
  Path path;
  std::byte* widths = out;
  std::byte* planes = out + pairs_in(frame.size());
  const auto pack_pair = [&](const std::byte* pixels, const std::byte* bases) {
    const unsigned first = nibble_of(path.pack(pixels, bases, planes));
    planes += width_of(first) * kPlaneBytes;
    const unsigned second = nibble_of(path.pack(pixels + kBlockBytes, bases + kBlockBytes, planes));
    planes += width_of(second) * kPlaneBytes;
    *widths++ = std::byte(first | second << 4U);
  };
  std::size_t at = 0;
  for (; at + kPairBytes <= frame.size(); at += kPairBytes) {
    __builtin_prefetch(reference + at + kAheadBytes);
    __builtin_prefetch(reference + at + kAheadBytes + kBlockBytes);
    pack_pair(frame.data() + at, reference + at);
  }
  if (const std::size_t rest = frame.size() - at; rest > 0) {
    std::array<std::byte, kPairBytes> pixels{};
    std::array<std::byte, kPairBytes> bases{};
    std::memcpy(pixels.data(), frame.data() + at, rest);
    std::memcpy(bases.data(), reference + at, rest);
    pack_pair(pixels.data(), bases.data());
  }
  return {static_cast<std::size_t>(planes - out), path.highest()};
}

template <class Path, bool kAddsReference>
bool unpack_pairs(std::span<const std::byte> code, const std::byte* reference,
                  std::span<std::byte> frame) {
  const std::byte* widths = code.data();
  std::size_t read = pairs_in(frame.size());
  if (code.size() < read) return false;
  const auto unpack_pair = [&](const std::byte* planes, const std::byte* bases, std::byte* out) {
    const unsigned first = width_of(static_cast<unsigned>(*widths) % 16);
    const unsigned second = width_of(static_cast<unsigned>(*widths++) / 16);
    Path::unpack(planes, first, kAddsReference ? bases : nullptr, out);
    Path::unpack(planes + first * kPlaneBytes, second,
                 kAddsReference ? bases + kBlockBytes : nullptr, out + kBlockBytes);
    read += (first + second) * kPlaneBytes;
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
    std::array<std::byte, kPairBytes> planes{};
    std::array<std::byte, kPairBytes> pixels{};
    std::memcpy(planes.data(), code.data() + read, std::min(kPairBytes, code.size() - read));
    if constexpr (kAddsReference) std::memcpy(pixels.data(), reference + at, size);
    unpack_pair(planes.data(), pixels.data(), pixels.data());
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

std::size_t planes_room(std::size_t pixels) { return pairs_in(2 * pixels) * (1 + kPairBytes); }

PackedPlanes pack_planes(SimdPath path, std::span<const std::byte> frame,
                         const std::byte* reference, std::byte* out) {
  return on_path(path, [=]<class Path>() { return pack_frame<Path>(frame, reference, out); });
}

bool unpack_planes(SimdPath path, std::span<const std::byte> code, const std::byte* reference,
                   std::span<std::byte> frame) {
  return on_path(path, [=]<class Path>() { return unpack_frame<Path>(code, reference, frame); });
}

}  // namespace trainline
