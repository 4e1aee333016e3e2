#include "processing/calibration/narrow_values.h"

#include <immintrin.h>

#include <algorithm>

#include "base/shape.h"
#include "processing/calibration/lanes.h"

namespace trainline {
namespace {

constexpr std::size_t kBlock = 32768;  // So many pixels cannot overflow a sum.
constexpr __mmask16 kAll = 0xFFFF;     // GCC 12 warns of the unmasked forms' undefined operands.

[[TRAINLINE_AVX2]] __m256i load(const void* from) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(from));
}
[[TRAINLINE_AVX2]] __m256i times(__m256i words, __m256 factors) {
  return _mm256_cvtps_epi32(_mm256_mul_ps(_mm256_cvtepi32_ps(words), factors));
}
[[TRAINLINE_AVX512]] __m512i times(__m512i words, __m512 factors) {
  return _mm512_maskz_cvtps_epi32(kAll,
                                  _mm512_mul_ps(_mm512_maskz_cvtepi32_ps(kAll, words), factors));
}

// A builder last needed these offsets seconds ago, so they come from memory. This fetches the next
// stretch's, which then arrive while the other passes work on this one.
[[gnu::always_inline]] inline void prefetch_after(const Stretch& in, std::size_t index) {
  constexpr int kIntoL2 = 2;
  __builtin_prefetch(in.offsets + in.count + index, 0, kIntoL2);
  __builtin_prefetch(in.raw + 2 * (in.count + index), 0, kIntoL2);
}

// Unpacking and packing work within each 128 bits, so it is the gains that are put in that order.
// Both loops scale a pixel's distance from its offset, and then restore the sign.
[[TRAINLINE_AVX2]] Extent scale_with_avx2(const Stretch& given, std::int16_t* out) {
  const Stretch in = given;  // Stores could otherwise alias it.
  const __m256i zero{};
  __m256i highest{};
  __m256i largest{};
  for (std::size_t i = 0; i < in.count; i += 16) {
    prefetch_after(in, i);
    const __m256i raw = load(in.raw + 2 * i);
    const __m256i offsets = load(in.offsets + i);
    const __m256i below = _mm256_subs_epu16(offsets, raw);
    const __m256i distance = _mm256_subs_epu16(raw, offsets) | below;
    const __m256 low = _mm256_loadu2_m128(in.gains + i + 8, in.gains + i);
    const __m256 high = _mm256_loadu2_m128(in.gains + i + 12, in.gains + i + 4);
    const __m256i size = _mm256_packs_epi32(times(_mm256_unpacklo_epi16(distance, zero), low),
                                            times(_mm256_unpackhi_epi16(distance, zero), high));
    const __m256i bad = _mm256_cmpeq_epi16(_mm256_packs_epi32(__m256i(low), __m256i(high)), zero);
    const __m256i above = _mm256_cmpeq_epi16(below, zero);
    const __m256i adu = _mm256_sub_epi16(above, size ^ above);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(out + i), adu | _mm256_slli_epi16(bad, 15));
    highest = _mm256_max_epu16(highest, _mm256_andnot_si256(bad, raw));
    largest = _mm256_max_epu16(largest, _mm256_max_epu16(size, distance));
  }
  return {highest_lane(highest), highest_lane(largest)};
}

[[TRAINLINE_AVX512]] Extent scale_with_avx512(const Stretch& given, std::int16_t* out) {
  const Stretch in = given;
  const __m512i zero{};
  __m512i highest{};
  __m512i largest{};
  for (std::size_t i = 0; i < in.count; i += 32) {
    prefetch_after(in, i);
    const __m512i raw = _mm512_loadu_si512(in.raw + 2 * i);
    const __m512i offsets = _mm512_loadu_si512(in.offsets + i);
    const __m512i below = _mm512_subs_epu16(offsets, raw);
    const __m512i distance = _mm512_subs_epu16(raw, offsets) | below;
    const __m512 front = _mm512_loadu_ps(in.gains + i);
    const __m512 back = _mm512_loadu_ps(in.gains + i + 16);
    const __m512 low = _mm512_maskz_shuffle_f32x4(kAll, front, back, _MM_SHUFFLE(2, 0, 2, 0));
    const __m512 high = _mm512_maskz_shuffle_f32x4(kAll, front, back, _MM_SHUFFLE(3, 1, 3, 1));
    const __m512i size = _mm512_packs_epi32(times(_mm512_unpacklo_epi16(distance, zero), low),
                                            times(_mm512_unpackhi_epi16(distance, zero), high));
    const __mmask32 good =
        _mm512_cmpneq_epi16_mask(_mm512_packs_epi32(__m512i(low), __m512i(high)), zero);
    const __m512i adu =
        _mm512_mask_sub_epi16(size, _mm512_test_epi16_mask(below, below), zero, size);
    _mm512_storeu_si512(out + i, _mm512_mask_mov_epi16(_mm512_set1_epi16(kMaskedPixel), good, adu));
    highest = _mm512_mask_max_epu16(highest, good, highest, raw);
    largest = _mm512_max_epu16(largest, _mm512_max_epu16(size, distance));
  }
  return {highest_lane(highest), highest_lane(largest)};
}

[[TRAINLINE_AVX2]] Light count_with_avx2(std::span<const std::int16_t> values, std::int16_t above,
                                         float photons_per_adu, std::uint16_t* photons) {
  const __m256i zero{};
  const __m256 factor = _mm256_set1_ps(photons_per_adu);
  __m256i lit{};
  __m256i negated_adu{};
  for (std::size_t i = 0; i < values.size(); i += 16) {
    const __m256i adu = _mm256_max_epi16(load(&values[i]), zero);
    const __m256i is_lit = _mm256_cmpgt_epi16(adu, _mm256_set1_epi16(above));
    lit = _mm256_sub_epi16(lit, is_lit);
    negated_adu = _mm256_add_epi32(negated_adu, _mm256_madd_epi16(adu, is_lit));
    if (photons == nullptr) continue;
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(photons + i),
                        _mm256_packs_epi32(times(_mm256_unpacklo_epi16(adu, zero), factor),
                                           times(_mm256_unpackhi_epi16(adu, zero), factor)));
  }
  return {add_lanes(_mm256_madd_epi16(lit, _mm256_set1_epi16(1))),
          add_lanes(_mm256_abs_epi32(negated_adu))};
}

[[TRAINLINE_AVX512]] Light count_with_avx512(std::span<const std::int16_t> values,
                                             std::int16_t above, float photons_per_adu,
                                             std::uint16_t* photons) {
  const __m512i zero{};
  const __m512 factor = _mm512_set1_ps(photons_per_adu);
  std::uint64_t lit = 0;
  __m512i lit_adu{};
  for (std::size_t i = 0; i < values.size(); i += 32) {
    const __m512i adu = _mm512_max_epi16(_mm512_loadu_si512(&values[i]), zero);
    const __mmask32 is_lit = _mm512_cmpgt_epi16_mask(adu, _mm512_set1_epi16(above));
    lit += _mm_popcnt_u32(is_lit);
    lit_adu = _mm512_add_epi32(
        lit_adu, _mm512_madd_epi16(_mm512_maskz_mov_epi16(is_lit, adu), _mm512_set1_epi16(1)));
    if (photons == nullptr) continue;
    _mm512_storeu_si512(photons + i,
                        _mm512_packs_epi32(times(_mm512_unpacklo_epi16(adu, zero), factor),
                                           times(_mm512_unpackhi_epi16(adu, zero), factor)));
  }
  return {lit, add_lanes(lit_adu)};
}

}  // namespace

Extent scale_to_narrow(SimdPath path, const Stretch& in, std::int16_t* out) {
  return path == SimdPath::avx512 ? scale_with_avx512(in, out) : scale_with_avx2(in, out);
}

Light count_narrow(SimdPath path, std::span<const std::int16_t> adu, std::int16_t lit_above,
                   float photons_per_adu, std::uint16_t* photons) {
  const auto count = path == SimdPath::avx512 ? count_with_avx512 : count_with_avx2;
  Light light;
  for (std::size_t first = 0; first < adu.size(); first += kBlock) {
    const Light part = count(adu.subspan(first, std::min(kBlock, adu.size() - first)), lit_above,
                             photons_per_adu, photons == nullptr ? nullptr : photons + first);
    light.lit += part.lit;
    light.adu += part.adu;
  }
  return light;
}

}  // namespace trainline
