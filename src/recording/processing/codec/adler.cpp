#include "processing/codec/adler.h"

#include <isa-l/igzip_lib.h>

#include <algorithm>

#include "processing/avx512.h"

namespace trainline {
namespace {

constexpr std::size_t kStep = 128;
constexpr std::size_t kMostAtOnce = 32 << 10;  // So that the weighted sums fit 32 bits in all.

struct Sums {
  std::uint64_t plain = 0;
  std::uint64_t weighted = 0;  // Each byte times the number of those after it.
};

[[TRAINLINE_AVX512]] Sums sum_avx512(std::span<const std::uint8_t> bytes) {
  const __m512i weights = pattern<[](int i) { return 63 - i; }>();
  __m512i sums{}, earlier{}, weighted[2]{};
  for (std::size_t at = 0; at < bytes.size(); at += kStep) {
    for (std::size_t half = 0; half < 2; ++half) {
      const __m512i some = _mm512_loadu_si512(&bytes[at + 64 * half]);
      earlier = _mm512_add_epi64(earlier, sums);
      sums = _mm512_add_epi64(sums, _mm512_sad_epu8(some, __m512i{}));
      weighted[half] = _mm512_dpbusd_epi32(weighted[half], some, weights);
    }
  }
  return {static_cast<std::uint64_t>(_mm512_reduce_add_epi64(sums)),
          static_cast<std::uint64_t>(
              64 * _mm512_reduce_add_epi64(earlier) +
              _mm512_reduce_add_epi32(_mm512_add_epi32(weighted[0], weighted[1])))};
}

[[TRAINLINE_AVX2]] std::uint64_t total_of(__m256i four) {
  return four[0] + four[1] + four[2] + four[3];
}

// Two neighbours' weighted bytes are under 16,000, so two vectors' still fit 15 bits.
[[TRAINLINE_AVX2]] Sums sum_avx2(std::span<const std::uint8_t> bytes) {
  const __m256i weights =
      _mm256_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21,
                      22, 23, 24, 25, 26, 27, 28, 29, 30, 31);
  __m256i sums{}, earlier{}, weighted{};
  for (std::size_t at = 0; at < bytes.size(); at += 64) {
    __m256i pairs{};
    for (std::size_t half = 0; half < 2; ++half) {
      const __m256i some =
          _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&bytes[at + 32 * half]));
      earlier += sums;
      sums += _mm256_sad_epu8(some, __m256i{});
      pairs = _mm256_add_epi16(pairs, _mm256_maddubs_epi16(some, weights));
    }
    weighted = _mm256_add_epi32(weighted, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
  }
  return {total_of(sums), 32 * total_of(earlier) + total_of(_mm256_srli_epi64(weighted, 32)) +
                              total_of(weighted & _mm256_set1_epi64x(0xFFFFFFFF))};
}

}  // namespace

std::uint32_t adler32(SimdPath path, std::span<const std::uint8_t> bytes) {
  constexpr std::uint64_t kModulus = 65521;
  std::uint64_t low = 1;
  std::uint64_t high = 0;
  while (path != SimdPath::portable && bytes.size() >= kStep) {
    const std::span some = bytes.first(std::min(bytes.size() / kStep * kStep, kMostAtOnce));
    const Sums sums = path == SimdPath::avx512 ? sum_avx512(some) : sum_avx2(some);
    high = (high + some.size() * low + sums.plain + sums.weighted) % kModulus;
    low = (low + sums.plain) % kModulus;
    bytes = bytes.subspan(some.size());
  }
  return isal_adler32(high << 16U | low, bytes.data(), bytes.size());
}

}  // namespace trainline
