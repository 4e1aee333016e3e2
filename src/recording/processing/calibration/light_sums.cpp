#include "processing/calibration/light_sums.h"

#include <immintrin.h>

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/check.h"
#include "processing/calibration/lanes.h"

// A pixel under its offset is never lit, nor is a bad one, whose gain is 0. So the vector loops can
// subtract with saturation, and need no mask. They leave what does not fill a vector.
namespace trainline {
namespace {

constexpr std::size_t kBlock = 32768;  // So many pixels cannot overflow a sum.

void sum_light_portably(const Stretch& in, std::int16_t above, Light& light) {
  for (std::size_t i = 0; i < in.count; ++i) {
    std::uint16_t pixel = 0;
    std::memcpy(&pixel, in.raw + 2 * i, 2);
    const int difference = pixel - in.offsets[i];
    light.highest = std::max(light.highest, pixel);
    light.extreme |= std::abs(difference) > 32767;
    const float scaled = static_cast<float>(difference) * in.gains[i];
    if (scaled <= static_cast<float>(above)) continue;
    const auto adu = std::lrint(scaled);
    light.extreme |= adu > 32767;
    light.lit += adu > above ? 1 : 0;
    light.adu += adu > above ? adu : 0;
  }
}

[[TRAINLINE_AVX2]] __m256i scale(__m128i excess, const float* gains) {
  const __m256 values = _mm256_cvtepi32_ps(_mm256_cvtepu16_epi32(excess));
  return _mm256_cvtps_epi32(_mm256_mul_ps(values, _mm256_loadu_ps(gains)));
}

struct NarrowSums {
  __m256i distances{};  // A lane's top bit is set once it has met an extreme value.
  __m256i highest{};
  __m256i lit{};
  __m256i negated_adu{};

  // How far 16 pixels are above their offsets.
  [[TRAINLINE_AVX2]] __m256i excess_at(const Stretch& in, std::size_t i) {
    const __m256i raw = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(in.raw + 2 * i));
    const __m256i offsets = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(in.offsets + i));
    const __m256i excess = _mm256_subs_epu16(raw, offsets);
    distances |= excess | _mm256_subs_epu16(offsets, raw);
    highest = _mm256_max_epu16(highest, raw);
    return excess;
  }
  [[TRAINLINE_AVX2]] void add(__m256i adu, __m256i is_lit) {
    lit = _mm256_sub_epi16(lit, is_lit);
    negated_adu = _mm256_add_epi32(negated_adu, _mm256_madd_epi16(adu, is_lit));
  }
  [[TRAINLINE_AVX2]] void add_to(Light& light) const {
    light.lit += add_lanes(_mm256_madd_epi16(lit, _mm256_set1_epi16(1)));
    light.adu += add_lanes(_mm256_abs_epi32(negated_adu));
    light.highest = std::max(light.highest, highest_lane(highest));
    light.extreme |= _mm256_movemask_epi8(_mm256_srai_epi16(distances, 15)) != 0;
  }
};

[[TRAINLINE_AVX2]] std::size_t sum_light_with_avx2(const Stretch& in, std::int16_t above,
                                                   Light& light) {
  NarrowSums sums;
  std::size_t i = 0;
  for (; i + 16 <= in.count; i += 16) {
    const __m256i excess = sums.excess_at(in, i);
    const __m256i adu =
        _mm256_packs_epi32(scale(_mm256_castsi256_si128(excess), in.gains + i),
                           scale(_mm256_extracti128_si256(excess, 1), in.gains + i + 8));
    sums.distances |= _mm256_add_epi16(adu, _mm256_set1_epi16(1));  // The packing saturates.
    sums.add(adu, _mm256_cmpgt_epi16(adu, _mm256_set1_epi16(above)));
  }
  sums.add_to(light);
  return i;
}

// The masked forms, because GCC 12 warns of the others' undefined operands.
[[TRAINLINE_AVX512]] __m512i scale(__m256i excess, const float* gains) {
  constexpr __mmask16 kAll = 0xFFFF;
  const __m512 values = _mm512_maskz_cvtepi32_ps(kAll, _mm512_maskz_cvtepu16_epi32(kAll, excess));
  return _mm512_maskz_cvtps_epi32(kAll, _mm512_mul_ps(values, _mm512_loadu_ps(gains)));
}

struct WideSums {
  __m512i distances{};
  __m512i highest{};
  __m512i adu{};
  std::uint64_t lit = 0;

  // How far 32 pixels are above their offsets.
  [[TRAINLINE_AVX512]] __m512i excess_at(const Stretch& in, std::size_t i) {
    const __m512i raw = _mm512_loadu_si512(in.raw + 2 * i);
    const __m512i offsets = _mm512_loadu_si512(in.offsets + i);
    const __m512i excess = _mm512_subs_epu16(raw, offsets);
    distances |= excess | _mm512_subs_epu16(offsets, raw);
    highest = _mm512_max_epu16(highest, raw);
    return excess;
  }
  [[TRAINLINE_AVX512]] void add(__m512i values, __mmask32 is_lit) {
    lit += _mm_popcnt_u32(is_lit);
    adu = _mm512_add_epi32(
        adu, _mm512_madd_epi16(_mm512_maskz_mov_epi16(is_lit, values), _mm512_set1_epi16(1)));
  }
  [[TRAINLINE_AVX512]] void add_to(Light& light) const {
    light.lit += lit;
    light.adu += add_lanes(adu);
    light.highest = std::max(light.highest, highest_lane(highest));
    light.extreme |= _mm512_movepi16_mask(distances) != 0;
  }
};

[[TRAINLINE_AVX512]] std::size_t sum_light_with_avx512(const Stretch& in, std::int16_t above,
                                                       Light& light) {
  WideSums sums;
  std::size_t i = 0;
  for (; i + 32 <= in.count; i += 32) {
    const __m512i excess = sums.excess_at(in, i);
    const __m512i adu = _mm512_packs_epi32(
        scale(_mm512_maskz_extracti64x4_epi64(0xFF, excess, 0), in.gains + i),
        scale(_mm512_maskz_extracti64x4_epi64(0xFF, excess, 1), in.gains + i + 16));
    sums.distances |= _mm512_add_epi16(adu, _mm512_set1_epi16(1));
    sums.add(adu, _mm512_cmpgt_epi16_mask(adu, _mm512_set1_epi16(above)));
  }
  sums.add_to(light);
  return i;
}

// These two take whole words.

[[TRAINLINE_AVX2]] void sum_light_with_avx2(const Stretch& in, const std::uint32_t* unit_gains,
                                            std::int16_t above, Light& light) {
  const __m256i own_bit = _mm256_setr_epi16(1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096,
                                            8192, 16384, INT16_MIN);
  NarrowSums sums;
  for (std::size_t i = 0; i < in.count; i += 16) {
    const __m256i excess = sums.excess_at(in, i);
    std::int16_t bits = 0;
    std::memcpy(&bits, reinterpret_cast<const char*>(unit_gains) + i / 8, sizeof bits);
    const __m256i is_above = _mm256_cmpgt_epi16(excess, _mm256_set1_epi16(above));
    sums.add(excess, _mm256_cmpeq_epi16(is_above & _mm256_set1_epi16(bits) & own_bit, own_bit));
  }
  sums.add_to(light);
}

[[TRAINLINE_AVX512]] void sum_light_with_avx512(const Stretch& in, const std::uint32_t* unit_gains,
                                                std::int16_t above, Light& light) {
  WideSums sums;
  for (std::size_t i = 0; i < in.count; i += kWordPixels) {
    const __m512i excess = sums.excess_at(in, i);
    sums.add(excess, _mm512_mask_cmpgt_epi16_mask(unit_gains[i / kWordPixels], excess,
                                                  _mm512_set1_epi16(above)));
  }
  sums.add_to(light);
}

}  // namespace

Light sum_light(SimdPath path, const Stretch& stretch, std::int16_t above) {
  Light light;
  for (std::size_t first = 0; first < stretch.count; first += kBlock) {
    const Stretch block = stretch.part(first, std::min(kBlock, stretch.count - first));
    std::size_t done = 0;
    if (path == SimdPath::avx512) done = sum_light_with_avx512(block, above, light);
    if (path == SimdPath::avx2) done = sum_light_with_avx2(block, above, light);
    sum_light_portably(block.part(done, block.count - done), above, light);
  }
  return light;
}

std::vector<std::uint32_t> unit_gains_in(std::span<const float> gains) {
  std::vector<std::uint32_t> words(gains.size() / kWordPixels);
  for (std::size_t word = 0; word < words.size(); ++word) {
    std::uint32_t ones = 0;
    __m128 others = _mm_setzero_ps();
    for (unsigned i = 0; i < kWordPixels; i += 4) {
      const __m128 four = _mm_loadu_ps(&gains[word * kWordPixels + i]);
      const __m128 is_one = _mm_cmpeq_ps(four, _mm_set1_ps(1));
      ones |= static_cast<std::uint32_t>(_mm_movemask_ps(is_one)) << i;
      others = _mm_or_ps(others, _mm_andnot_ps(is_one, four));
    }
    if (_mm_movemask_ps(_mm_cmpneq_ps(others, _mm_setzero_ps())) != 0) return {};
    words[word] = ones;
  }
  return words;
}

Light sum_light(SimdPath path, const Stretch& stretch, std::span<const std::uint32_t> unit_gains,
                std::int16_t above) {
  const std::size_t covered = path == SimdPath::portable ? 0 : unit_gains.size() * kWordPixels;
  check(covered <= stretch.count, "the unit gains are of this stretch");
  Light light = sum_light(path, stretch.part(covered, stretch.count - covered), above);
  for (std::size_t first = 0; first < covered; first += kBlock) {
    const Stretch block = stretch.part(first, std::min(kBlock, covered - first));
    const std::uint32_t* words = &unit_gains[first / kWordPixels];
    if (path == SimdPath::avx512) sum_light_with_avx512(block, words, above, light);
    if (path == SimdPath::avx2) sum_light_with_avx2(block, words, above, light);
  }
  return light;
}

}  // namespace trainline
