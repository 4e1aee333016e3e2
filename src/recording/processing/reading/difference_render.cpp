#include "processing/reading/difference_render.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <vector>

#include "processing/calibration/ceiling.h"
#include "processing/calibration/constants.h"

namespace trainline {
namespace {

constexpr std::size_t kStep = 16;

[[TRAINLINE_AVX2]] bool render_with_avx2(const std::uint8_t* planes, PlainDifferences plain,
                                         const float* gains, float photons_per_adu,
                                         std::span<float> photons) {
  const std::size_t count = photons.size();
  float* const out = photons.data();
  const bool is_aligned = reinterpret_cast<std::uintptr_t>(out) % sizeof(__m256) == 0;
  const __m256 rounder = _mm256_set1_ps(12582912.0F);  // As in corrector.cpp.
  const __m256 scale = _mm256_set1_ps(photons_per_adu);
  const __m256 no_value = _mm256_set1_ps(std::numeric_limits<float>::quiet_NaN());
  __m128i lowest{};
  __m128i highest{};
  for (std::size_t at = 0; at < count; at += kStep) {
    const __m128i low = _mm_loadu_si128(reinterpret_cast<const __m128i*>(planes + at));
    const __m128i high = _mm_loadu_si128(reinterpret_cast<const __m128i*>(planes + count + at));
    lowest = _mm_min_epi8(lowest, high);
    highest = _mm_max_epi8(highest, high);
#pragma GCC unroll 2
    for (const std::size_t first : {std::size_t{0}, kStep / 2}) {
      const __m128i eight =
          first == 0 ? _mm_unpacklo_epi8(low, high) : _mm_unpackhi_epi8(low, high);
      const __m256 gain = _mm256_loadu_ps(gains + at + first);
      const __m256 adu =
          _mm256_cvtepi32_ps(_mm256_cvtepi16_epi32(eight)) * gain + rounder - rounder;
      // A pixel with no gain has 0 ADU, which has no bits.
      const __m256 value = _mm256_or_ps(
          adu * scale, _mm256_and_ps(_mm256_cmp_ps(gain, __m256{}, _CMP_EQ_OQ), no_value));
      is_aligned ? _mm256_stream_ps(out + at + first, value)
                 : _mm256_storeu_ps(out + at + first, value);
    }
  }
  _mm_sfence();
  const auto bytes = [](__m128i vector) {
    return std::bit_cast<std::array<std::int8_t, kStep>>(vector);
  };
  return std::ranges::min(bytes(lowest)) * 256 >= plain.lowest &&
         std::ranges::max(bytes(highest)) * 256 + 255 <= plain.highest;
}

}  // namespace

PlainDifferences plain_differences(const Shape& shape, const Bytes& constants,
                                   std::uint16_t ceiling_adu) {
  const std::span gains = pixel_maps_in(shape, constants).gain;
  // Less 32768, since every x86-64 processor compares signed words in vectors.
  std::vector<std::int16_t> least(gains.size(), INT16_MAX);
  std::vector<std::int16_t> most(gains.size(), INT16_MIN);
  for (std::span rest = offsets_in(shape, constants); !rest.empty();
       rest = rest.subspan(gains.size())) {
    for (std::size_t i = 0; i < gains.size(); ++i) {
      const auto offset = static_cast<std::int16_t>(rest[i] + INT16_MIN);
      least[i] = std::min(least[i], offset);
      most[i] = std::max(most[i], offset);
    }
  }
  PlainDifferences plain;
  for (std::size_t i = 0; i < gains.size(); ++i) {
    if (gains[i] == 0) continue;
    const int ceiling = ceiling_for(ceiling_adu, most[i] - INT16_MIN);
    plain = {std::max(plain.lowest, INT16_MIN - least[i]),
             std::min(plain.highest, ceiling - 1 - (most[i] - INT16_MIN))};
  }
  return plain;
}

bool render_differences(Planes frame, PlainDifferences plain, std::span<const float> gains,
                        float photons_per_adu, std::span<float> photons) {
  check(frame.bytes.size() == 2 * photons.size() && gains.size() == photons.size(),
        "frames are whole");
  constexpr int kLeastNoise = 256;  // With less room than this, every frame would be refused.
  return best_simd_path() != SimdPath::portable && photons.size() % kStep == 0 &&
         plain.lowest <= -kLeastNoise && plain.highest >= kLeastNoise &&
         render_with_avx2(frame.bytes.data(), plain, gains.data(), photons_per_adu, photons);
}

}  // namespace trainline
