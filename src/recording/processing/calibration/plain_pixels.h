#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/shape.h"
#include "processing/avx512.h"
#include "processing/calibration/stage_pass.h"

// The inner loop of StagePass, for pixels that are in the first stage and not saturated, as nearly
// all are. It limits no value, and notes the highest instead. So the divider sets its speed.
namespace trainline {

inline constexpr std::size_t kPlainPixels = 32;  // In one call of `take`.

// Of at most a tile, in eight lanes of 32 bits.
struct PlainSums {
  __m256i lit, adu;
  __m256 highest;  // In photons.

  [[TRAINLINE_AVX2, nodiscard]] bool are_exact(const StagePass& pass) const {
    constexpr float kMostAdu = 0x1p31F / (StagePass::kTilePixels / 8.0F);
    const float most = std::min<float>(kUnknownCount - 1, kMostAdu / pass.adu_per_photon);
    return _mm256_movemask_ps(_mm256_cmp_ps(highest, _mm256_set1_ps(most), _CMP_GT_OQ)) == 0;
  }
};

// In both classes a masked pixel's value is NaN, for which the minimum and the maximum give their
// second argument.
class PlainAvx2 {
 public:
  explicit PlainAvx2(const StagePass& pass) : pass_(pass) {}

  [[TRAINLINE_AVX2]] void take(std::size_t at) {
    for (const std::size_t first : {at, at + 16}) {
      const __m256 lower = take_eight(first), upper = take_eight(first + 8);
      if (pass_.photons == nullptr) continue;
      const __m256i packed = _mm256_packus_epi32(count(lower), count(upper));
      _mm256_storeu_si256(reinterpret_cast<__m256i*>(pass_.photons + first),
                          _mm256_permute4x64_epi64(packed, 0b11011000));
    }
  }

  [[TRAINLINE_AVX2, nodiscard]] PlainSums sums() const { return sums_; }

 private:
  [[TRAINLINE_AVX2]] __m256 take_eight(std::size_t at) {
    const StageInput& in = pass_.in;
    const __m256 adc = _mm256_cvtepi32_ps(_mm256_cvtepu16_epi32(
        _mm_loadu_si128(reinterpret_cast<const __m128i*>(in.analog + 2 * at))));
    const __m256 value =
        (adc - _mm256_loadu_ps(in.pedestal[0] + at)) / _mm256_loadu_ps(in.gain[0] + at) * in.scale;
    const __m256i is_lit =
        _mm256_castps_si256(_mm256_cmp_ps(value, _mm256_set1_ps(pass_.lit_above), _CMP_GT_OQ));
    const __m256i adu = _mm256_cvttps_epi32(value * pass_.adu_per_photon + 0.5F);
    sums_ = {_mm256_sub_epi32(sums_.lit, is_lit), _mm256_add_epi32(sums_.adu, adu & is_lit),
             _mm256_max_ps(value, sums_.highest)};
    if (pass_.calibrated != nullptr) _mm256_storeu_ps(pass_.calibrated + at, value);
    return value;
  }

  [[TRAINLINE_AVX2]] static __m256i count(__m256 value) {
    return _mm256_cvtps_epi32(_mm256_min_ps(value, _mm256_set1_ps(kUnknownCount)));
  }

  const StagePass& pass_;
  PlainSums sums_{};
};

class PlainAvx512 {
 public:
  explicit PlainAvx512(const StagePass& pass) : pass_(pass) {}

  [[TRAINLINE_AVX512]] void take(std::size_t at) {
    const __m512 lower = take_sixteen(at), upper = take_sixteen(at + 16);
    if (pass_.photons == nullptr) return;
    const __m512i packed = _mm512_packus_epi32(count(lower), count(upper));
    _mm512_storeu_si512(pass_.photons + at, _mm512_permutexvar_epi64(
                                                _mm512_setr_epi64(0, 2, 4, 6, 1, 3, 5, 7), packed));
  }

  [[TRAINLINE_AVX512, nodiscard]] PlainSums sums() const {
    return {fold(lit_), fold(adu_),
            _mm256_max_ps(_mm512_castps512_ps256(highest_), _mm512_extractf32x8_ps(highest_, 1))};
  }

 private:
  [[TRAINLINE_AVX512]] __m512 take_sixteen(std::size_t at) {
    const StageInput& in = pass_.in;
    const __m512 adc = _mm512_cvtepi32_ps(_mm512_cvtepu16_epi32(
        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(in.analog + 2 * at))));
    const __m512 value =
        (adc - _mm512_loadu_ps(in.pedestal[0] + at)) / _mm512_loadu_ps(in.gain[0] + at) * in.scale;
    const __mmask16 is_lit = _mm512_cmp_ps_mask(value, _mm512_set1_ps(pass_.lit_above), _CMP_GT_OQ);
    lit_ = _mm512_mask_add_epi32(lit_, is_lit, lit_, _mm512_set1_epi32(1));
    adu_ = _mm512_mask_add_epi32(adu_, is_lit, adu_,
                                 _mm512_cvttps_epi32(value * pass_.adu_per_photon + 0.5F));
    highest_ = _mm512_max_ps(value, highest_);
    if (pass_.calibrated != nullptr) _mm512_storeu_ps(pass_.calibrated + at, value);
    return value;
  }

  [[TRAINLINE_AVX512]] static __m512i count(__m512 value) {
    return _mm512_cvtps_epi32(_mm512_min_ps(value, _mm512_set1_ps(kUnknownCount)));
  }

  [[TRAINLINE_AVX512]] static __m256i fold(__m512i lanes) {
    return _mm256_add_epi32(_mm512_castsi512_si256(lanes), _mm512_extracti64x4_epi64(lanes, 1));
  }

  const StagePass& pass_;
  __m512i lit_{}, adu_{};
  __m512 highest_{};
};

}  // namespace trainline
