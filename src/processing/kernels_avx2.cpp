#include <immintrin.h>

#include <cstring>

#include "processing/kernels.h"

namespace trainline {
namespace {

[[TRAINLINE_AVX2]] __m256i load(const void* from) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(from));
}

[[TRAINLINE_AVX2]] std::uint64_t sum_of_words(__m256i words) {
  __m128i sum = _mm_add_epi32(_mm256_castsi256_si128(words), _mm256_extracti128_si256(words, 1));
  sum = _mm_hadd_epi32(sum, sum);
  return static_cast<std::uint32_t>(_mm_cvtsi128_si32(_mm_hadd_epi32(sum, sum)));
}

struct VectorSums {
  __m256i plain{};
  __m256i earlier{};   // `plain` as it was before each vector, summed.
  __m256i weighted{};  // Within each vector.

  [[TRAINLINE_AVX2]] void add(__m256i bytes) {
    const __m256i weights =
        _mm256_set_epi8(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21,
                        22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32);
    earlier = _mm256_add_epi32(earlier, plain);
    plain = _mm256_add_epi32(plain, _mm256_sad_epu8(bytes, __m256i{}));
    weighted = _mm256_add_epi32(
        weighted, _mm256_madd_epi16(_mm256_maddubs_epi16(bytes, weights), _mm256_set1_epi16(1)));
  }
  [[TRAINLINE_AVX2, nodiscard]] ByteSums total() const {
    return {sum_of_words(plain), 32 * sum_of_words(earlier) + sum_of_words(weighted)};
  }
};

// The bytes of two vectors of 16-bit values that are each below 256.
[[TRAINLINE_AVX2]] __m256i narrow(__m256i first, __m256i second) {
  return _mm256_permute4x64_epi64(_mm256_packus_epi16(first, second), _MM_SHUFFLE(3, 1, 2, 0));
}

[[TRAINLINE_AVX2]] PlaneSums split(const Tile& tile, std::uint8_t* low, std::uint8_t* high) {
  const auto [pixels, offsets, count] = tile;
  const __m256i low_byte = _mm256_set1_epi16(0xFF);
  VectorSums low_sums;
  VectorSums high_sums;
  std::size_t i = 0;
  for (; i + 32 <= count; i += 32) {
    const __m256i a = _mm256_sub_epi16(load(pixels + 2 * i), load(offsets + i));
    const __m256i b = _mm256_sub_epi16(load(pixels + 2 * i + 32), load(offsets + i + 16));
    const __m256i lows = narrow(a & low_byte, b & low_byte);
    const __m256i highs = narrow(_mm256_srli_epi16(a, 8), _mm256_srli_epi16(b, 8));
    std::memcpy(low + i, &lows, sizeof lows);
    std::memcpy(high + i, &highs, sizeof highs);
    low_sums.add(lows);
    high_sums.add(highs);
  }
  return split_rest({low_sums.total(), high_sums.total()}, tile, i, low, high);
}

// AVX2 has no cheap look-up in 256 entries, but BMI2's shifts speed up the plain loop.
[[TRAINLINE_AVX2]] void put_symbols(BitWriter& out, const SymbolTable& table,
                                    std::span<const std::uint8_t> symbols, const Tile& ahead) {
  put_symbols_singly(out, table, symbols, ahead);
}

[[TRAINLINE_AVX2]] std::size_t gather_signs(std::span<const std::uint8_t> bytes,
                                            std::uint8_t* groups) {
  const __m256i spread = _mm256_broadcastsi128_si256(
      _mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 7, 8, 9, 10, 11, 12, 13, 14));
  std::size_t count = 0;
  for (; (count + 2) * kSignGroup + 16 <= bytes.size(); count += 4) {
    const std::uint8_t* from = &bytes[count * kSignGroup];
    const __m256i four = _mm256_shuffle_epi8(
        _mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(from + 2 * kSignGroup),
                            reinterpret_cast<const __m128i*>(from)),
        spread);
    const __m256i others = four ^ _mm256_cmpgt_epi8(__m256i{}, four);
    if (_mm256_testz_si256(others, others) == 0) break;
    const int signs = _mm256_movemask_epi8(four);
    std::memcpy(groups + count, &signs, sizeof signs);
  }
  return count + kPortableKernels.gather_signs(bytes.subspan(count * kSignGroup), groups + count);
}

}  // namespace

const Kernels kAvx2Kernels{split, put_symbols, gather_signs};

}  // namespace trainline
