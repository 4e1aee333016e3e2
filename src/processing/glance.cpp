#include "processing/glance.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

// A pixel under its offset is never lit, nor is a bad one, whose gain is 0. So the vector loops can
// subtract with saturation, and need no mask. They leave what does not fill a vector.
namespace trainline {
namespace {

constexpr std::size_t kBlock = 32768;  // So many pixels cannot overflow a sum.

void glance_portably(const Stretch& in, std::int16_t above, Light& light) {
  for (std::size_t i = 0; i < in.count; ++i) {
    std::uint16_t pixel = 0;
    std::memcpy(&pixel, in.raw + 2 * i, 2);
    const int difference = pixel - in.offsets[i];
    light.extreme |= std::abs(difference) > 32767;
    const float scaled = static_cast<float>(difference) * in.gains[i];
    if (scaled <= static_cast<float>(above)) continue;
    const auto adu = std::min(std::lrint(scaled), 32767L);
    light.lit += adu > above ? 1 : 0;
    light.adu += adu > above ? adu : 0;
  }
}

template <class Vector>
[[gnu::always_inline]] inline std::uint64_t add_lanes(const Vector& vector) {
  std::array<std::uint32_t, sizeof(Vector) / 4> lanes{};
  std::memcpy(lanes.data(), &vector, sizeof vector);
  std::uint32_t sum = 0;
  for (const std::uint32_t lane : lanes) sum += lane;
  return sum;
}

[[TRAINLINE_AVX2]] __m256i scale(__m128i excess, const float* gains) {
  const __m256 values = _mm256_cvtepi32_ps(_mm256_cvtepu16_epi32(excess));
  return _mm256_cvtps_epi32(_mm256_mul_ps(values, _mm256_loadu_ps(gains)));
}

[[TRAINLINE_AVX2]] std::size_t glance_with_avx2(const Stretch& in, std::int16_t above,
                                                Light& light) {
  const __m256i threshold = _mm256_set1_epi16(above);
  __m256i distances = _mm256_setzero_si256();
  __m256i lit = distances;
  __m256i negated_adu = distances;
  std::size_t i = 0;
  for (; i + 16 <= in.count; i += 16) {
    const __m256i raw = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(in.raw + 2 * i));
    const __m256i offsets = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(in.offsets + i));
    const __m256i excess = _mm256_subs_epu16(raw, offsets);
    distances |= excess | _mm256_subs_epu16(offsets, raw);
    const __m256i adu =
        _mm256_packs_epi32(scale(_mm256_castsi256_si128(excess), in.gains + i),
                           scale(_mm256_extracti128_si256(excess, 1), in.gains + i + 8));
    const __m256i is_lit = _mm256_cmpgt_epi16(adu, threshold);
    lit = _mm256_sub_epi16(lit, is_lit);
    negated_adu = _mm256_add_epi32(negated_adu, _mm256_madd_epi16(adu, is_lit));
  }
  light.lit += add_lanes(_mm256_madd_epi16(lit, _mm256_set1_epi16(1)));
  light.adu += add_lanes(_mm256_abs_epi32(negated_adu));
  light.extreme |= _mm256_movemask_epi8(_mm256_srai_epi16(distances, 15)) != 0;
  return i;
}

// The masked forms, because GCC 12 warns of the others' undefined operands.
[[TRAINLINE_AVX512]] __m512i scale(__m256i excess, const float* gains) {
  constexpr __mmask16 kAll = 0xFFFF;
  const __m512 values = _mm512_maskz_cvtepi32_ps(kAll, _mm512_maskz_cvtepu16_epi32(kAll, excess));
  return _mm512_maskz_cvtps_epi32(kAll, _mm512_mul_ps(values, _mm512_loadu_ps(gains)));
}

[[TRAINLINE_AVX512]] std::size_t glance_with_avx512(const Stretch& in, std::int16_t above,
                                                    Light& light) {
  const __m512i threshold = _mm512_set1_epi16(above);
  const __m512i ones = _mm512_set1_epi16(1);
  __m512i distances = _mm512_setzero_si512();
  __m512i sums = distances;
  std::uint64_t lit = 0;
  std::size_t i = 0;
  for (; i + 32 <= in.count; i += 32) {
    const __m512i raw = _mm512_loadu_si512(in.raw + 2 * i);
    const __m512i offsets = _mm512_loadu_si512(in.offsets + i);
    const __m512i excess = _mm512_subs_epu16(raw, offsets);
    distances |= excess | _mm512_subs_epu16(offsets, raw);
    const __m512i adu = _mm512_packs_epi32(
        scale(_mm512_maskz_extracti64x4_epi64(0xFF, excess, 0), in.gains + i),
        scale(_mm512_maskz_extracti64x4_epi64(0xFF, excess, 1), in.gains + i + 16));
    const __mmask32 is_lit = _mm512_cmpgt_epi16_mask(adu, threshold);
    lit += _mm_popcnt_u32(is_lit);
    sums = _mm512_add_epi32(sums, _mm512_madd_epi16(_mm512_maskz_mov_epi16(is_lit, adu), ones));
  }
  light.lit += lit;
  light.adu += add_lanes(sums);
  light.extreme |= _mm512_movepi16_mask(distances) != 0;
  return i;
}

}  // namespace

Light glance(SimdPath path, const Stretch& stretch, std::int16_t above) {
  Light light;
  for (std::size_t first = 0; first < stretch.count; first += kBlock) {
    const Stretch block = stretch.part(first, std::min(kBlock, stretch.count - first));
    std::size_t done = 0;
    if (path == SimdPath::avx512) done = glance_with_avx512(block, above, light);
    if (path == SimdPath::avx2) done = glance_with_avx2(block, above, light);
    glance_portably(block.part(done, block.count - done), above, light);
  }
  return light;
}

}  // namespace trainline
