#include "processing/calibration/chip_sums.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "processing/calibration/lanes.h"

namespace trainline {
namespace {

constexpr std::int16_t kQuarterTurn = kFullTurn / 4;
// A cubic with this term gives kCircleRadius times the sine of up to a quarter turn, within 0.6%.
constexpr std::int16_t kLinearTerm = 11516;
constexpr std::size_t kVectorsPerSum = 16;  // So many of its values fit 16 bits.

std::int16_t wrap(int value) { return static_cast<std::int16_t>(value); }

// cos(a) is the sine of a quarter turn less |a|.
int cosine_of(std::int16_t angle) {
  const int rest = kQuarterTurn - std::abs(angle);
  return (rest * (kLinearTerm - ((rest * rest) >> 16))) >> 16;
}
[[TRAINLINE_AVX2]] __m256i cosine_of(__m256i angle) {
  const __m256i rest = _mm256_sub_epi16(_mm256_set1_epi16(kQuarterTurn), _mm256_abs_epi16(angle));
  return _mm256_mulhi_epi16(
      rest, _mm256_sub_epi16(_mm256_set1_epi16(kLinearTerm), _mm256_mulhi_epi16(rest, rest)));
}
[[TRAINLINE_AVX512]] __m512i cosine_of(__m512i angle) {
  const __m512i rest = _mm512_sub_epi16(_mm512_set1_epi16(kQuarterTurn), _mm512_abs_epi16(angle));
  return _mm512_mulhi_epi16(
      rest, _mm512_sub_epi16(_mm512_set1_epi16(kLinearTerm), _mm512_mulhi_epi16(rest, rest)));
}

// The vector loops take whole vectors of each row. This takes the columns from `first_col` on.
PhaseSums add_other_phases(PhaseSums sums, const Chip& chip, std::size_t first_col,
                           std::int16_t step, std::int16_t limit) {
  for (std::size_t row = 0; first_col < chip.cols && row < chip.rows; ++row) {
    for (std::size_t col = first_col; col < chip.cols; ++col) {
      const int value = chip.first[row * chip.stride + col];
      const int counts = std::abs(value) < limit ? 1 : 0;
      sums.sine += counts * cosine_of(wrap(value * step - kQuarterTurn));
      sums.cosine += counts * cosine_of(wrap(value * step));
      sums.pixels += counts;
    }
  }
  return sums;
}

[[TRAINLINE_AVX2]] PhaseSums add_phases_with_avx2(const Chip& chip, std::int16_t step,
                                                  std::int16_t limit) {
  const __m256i ones = _mm256_set1_epi16(1);
  const __m256i most = _mm256_set1_epi16(wrap(limit - 1));
  __m256i sines{};
  __m256i cosines{};
  __m256i pixels{};
  const std::size_t cols = chip.cols / 16 * 16;
  for (std::size_t top = 0; top < chip.rows; top += kVectorsPerSum) {
    const std::size_t end = std::min(chip.rows, top + kVectorsPerSum);
    for (std::size_t col = 0; col < cols; col += 16) {
      __m256i sine{};
      __m256i cosine{};
      for (std::size_t row = top; row < end; ++row) {
        const __m256i values = _mm256_loadu_si256(
            reinterpret_cast<const __m256i*>(chip.first + row * chip.stride + col));
        const __m256i counts =
            _mm256_cmpeq_epi16(_mm256_max_epu16(_mm256_abs_epi16(values), most), most);
        const __m256i angle = _mm256_mullo_epi16(values, _mm256_set1_epi16(step));
        const __m256i behind = _mm256_sub_epi16(angle, _mm256_set1_epi16(kQuarterTurn));
        sine = _mm256_add_epi16(sine, cosine_of(behind) & counts);
        cosine = _mm256_add_epi16(cosine, cosine_of(angle) & counts);
        pixels = _mm256_sub_epi16(pixels, counts);
      }
      sines = _mm256_add_epi32(sines, _mm256_madd_epi16(sine, ones));
      cosines = _mm256_add_epi32(cosines, _mm256_madd_epi16(cosine, ones));
    }
  }
  const PhaseSums sums{static_cast<std::int32_t>(add_lanes(sines)),
                       static_cast<std::int32_t>(add_lanes(cosines)),
                       static_cast<std::int32_t>(add_lanes(_mm256_madd_epi16(pixels, ones)))};
  return add_other_phases(sums, chip, cols, step, limit);
}

[[TRAINLINE_AVX512]] PhaseSums add_phases_with_avx512(const Chip& chip, std::int16_t step,
                                                      std::int16_t limit) {
  const __m512i ones = _mm512_set1_epi16(1);
  __m512i sines{};
  __m512i cosines{};
  __m512i pixels{};
  const std::size_t cols = chip.cols / 32 * 32;
  for (std::size_t top = 0; top < chip.rows; top += kVectorsPerSum) {
    const std::size_t end = std::min(chip.rows, top + kVectorsPerSum);
    for (std::size_t col = 0; col < cols; col += 32) {
      __m512i sine{};
      __m512i cosine{};
      for (std::size_t row = top; row < end; ++row) {
        const __m512i values = _mm512_loadu_si512(chip.first + row * chip.stride + col);
        const __mmask32 counts =
            _mm512_cmplt_epu16_mask(_mm512_abs_epi16(values), _mm512_set1_epi16(limit));
        const __m512i angle = _mm512_mullo_epi16(values, _mm512_set1_epi16(step));
        const __m512i behind = _mm512_sub_epi16(angle, _mm512_set1_epi16(kQuarterTurn));
        sine = _mm512_mask_add_epi16(sine, counts, sine, cosine_of(behind));
        cosine = _mm512_mask_add_epi16(cosine, counts, cosine, cosine_of(angle));
        pixels = _mm512_mask_add_epi16(pixels, counts, pixels, ones);
      }
      sines = _mm512_add_epi32(sines, _mm512_madd_epi16(sine, ones));
      cosines = _mm512_add_epi32(cosines, _mm512_madd_epi16(cosine, ones));
    }
  }
  const PhaseSums sums{static_cast<std::int32_t>(add_lanes(sines)),
                       static_cast<std::int32_t>(add_lanes(cosines)),
                       static_cast<std::int32_t>(add_lanes(_mm512_madd_epi16(pixels, ones)))};
  return add_other_phases(sums, chip, cols, step, limit);
}

// The compiler vectorises this well, once for each path.
[[gnu::always_inline]] inline int count_in(const Chip& chip, std::int16_t low, std::int16_t high) {
  std::array<std::uint16_t, kChipSide> counts{};
  const auto add_rows = [&](std::size_t cols) __attribute__((always_inline)) {
    for (std::size_t row = 0; row < chip.rows; ++row) {
      const std::int16_t* values = chip.first + row * chip.stride;
#pragma GCC unroll 1
      for (std::size_t col = 0; col < cols; ++col) {
        counts[col] += static_cast<int>(values[col] > low) & static_cast<int>(values[col] <= high);
      }
    }
  };
  // A width that is known lets the counts stay in registers.
  chip.cols == kChipSide ? add_rows(kChipSide) : add_rows(chip.cols);
  std::uint16_t total = 0;
  for (const std::uint16_t count : counts) total += count;
  return total;
}

[[TRAINLINE_AVX2]] int count_with_avx2(const Chip& chip, std::int16_t low, std::int16_t high) {
  return count_in(chip, low, high);
}
[[TRAINLINE_AVX512]] int count_with_avx512(const Chip& chip, std::int16_t low, std::int16_t high) {
  return count_in(chip, low, high);
}

}  // namespace

PhaseSums add_phases(SimdPath path, const Chip& chip, std::int16_t step, std::int16_t limit) {
  if (path == SimdPath::avx512) return add_phases_with_avx512(chip, step, limit);
  if (path == SimdPath::avx2) return add_phases_with_avx2(chip, step, limit);
  return add_other_phases({}, chip, 0, step, limit);
}

int count_between(SimdPath path, const Chip& chip, std::int16_t low, std::int16_t high) {
  if (path == SimdPath::avx512) return count_with_avx512(chip, low, high);
  return path == SimdPath::avx2 ? count_with_avx2(chip, low, high) : count_in(chip, low, high);
}

}  // namespace trainline
