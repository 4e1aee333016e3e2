#include "processing/spots/column_sums.h"

#include "processing/avx512.h"

namespace trainline::spot_finding {
namespace {

constexpr Index kSharedRows = 2;  // With the next call, whose other rows are prefetched.

constexpr bool is_inner(Index row) { return row != 0 && row != kVarianceSide - 1; }

template <class Vector>
[[gnu::always_inline]] inline void store(std::int32_t* pairs, Index col, const Vector& values) {
  std::memcpy(pairs + col / 2, &values, sizeof values);
}

// These two do whole vectors, and return how many columns that was.
[[TRAINLINE_AVX2]] Index sum_with_avx2(const WindowRows rows, Index cols, const PairSums out) {
  const __m256i one = _mm256_set1_epi16(1), first_half = _mm256_set1_epi32(0xFFFF);
  Index col = 0;
  for (; col + 16 <= cols; col += 16) {
    __m256i sums{}, squares{}, odd_squares{}, inner_good{}, outer_good{};
#pragma GCC unroll 7
    for (Index row = 0; row < kVarianceSide; ++row) {
      const __m256i counts = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(rows[row] + col));
      const __m256i values =
          _mm256_min_epu16(_mm256_add_epi16(counts, one), _mm256_set1_epi16(kCap + 1));
      const __m256i good = _mm256_min_epu16(values, one);
      __m256i& its_good = is_inner(row) ? inner_good : outer_good;
      its_good = _mm256_add_epi16(its_good, good);
      sums = _mm256_add_epi16(sums, values);
      squares = _mm256_add_epi32(squares, _mm256_madd_epi16(values, values));
      odd_squares = _mm256_add_epi32(odd_squares, _mm256_madd_epi16(values, values & ~first_half));
      if (row == kVarianceReach) store(out.middle_good, col, good & first_half);
      if (row >= kSharedRows)
        __builtin_prefetch(rows[row] + col + (kVarianceSide - kSharedRows) * cols, 0, 2);
    }
    const __m256i good = _mm256_add_epi16(inner_good, outer_good);
    const __m256i even_sums = (sums & first_half) | _mm256_slli_epi32(good, kGoodBit);
    const __m256i odd_sums =
        _mm256_srli_epi32(sums, 16) | _mm256_slli_epi32(good & ~first_half, kGoodBit - 16);
    store(out.sums, col, _mm256_add_epi32(even_sums, odd_sums));
    store(out.squares, col, squares);
    store(out.odd_sums, col, odd_sums);
    store(out.odd_squares, col, odd_squares);
    store(out.inner_good, col, _mm256_madd_epi16(inner_good, one));
  }
  return col;
}

[[TRAINLINE_AVX512]] Index sum_with_avx512(const WindowRows rows, Index cols, const PairSums out) {
  const __m512i one = _mm512_set1_epi16(1), first_half = _mm512_set1_epi32(0xFFFF);
  Index col = 0;
  for (; col + 32 <= cols; col += 32) {
    __m512i sums{}, squares{}, odd_squares{}, inner_good{}, outer_good{};
#pragma GCC unroll 7
    for (Index row = 0; row < kVarianceSide; ++row) {
      const __m512i counts = _mm512_loadu_si512(reinterpret_cast<const __m512i*>(rows[row] + col));
      const __m512i values =
          _mm512_min_epu16(_mm512_add_epi16(counts, one), _mm512_set1_epi16(kCap + 1));
      const __m512i good = _mm512_min_epu16(values, one);
      __m512i& its_good = is_inner(row) ? inner_good : outer_good;
      its_good = _mm512_add_epi16(its_good, good);
      sums = _mm512_add_epi16(sums, values);
      squares = _mm512_add_epi32(squares, _mm512_madd_epi16(values, values));
      odd_squares = _mm512_add_epi32(odd_squares, _mm512_madd_epi16(values, values & ~first_half));
      if (row == kVarianceReach) store(out.middle_good, col, good & first_half);
      if (row >= kSharedRows)
        __builtin_prefetch(rows[row] + col + (kVarianceSide - kSharedRows) * cols, 0, 2);
    }
    const __m512i good = _mm512_add_epi16(inner_good, outer_good);
    const __m512i even_sums = (sums & first_half) | _mm512_slli_epi32(good, kGoodBit);
    const __m512i odd_sums =
        _mm512_srli_epi32(sums, 16) | _mm512_slli_epi32(good & ~first_half, kGoodBit - 16);
    store(out.sums, col, _mm512_add_epi32(even_sums, odd_sums));
    store(out.squares, col, squares);
    store(out.odd_sums, col, odd_sums);
    store(out.odd_squares, col, odd_squares);
    store(out.inner_good, col, _mm512_madd_epi16(inner_good, one));
  }
  return col;
}

void sum_singly(const WindowRows& rows, Index first, Index cols, const PairSums& out) {
  for (Index col = first; col < cols; col += 2) {
    std::array<std::int32_t, 2> sums{}, squares{};
    std::int32_t inner_good = 0;
    for (Index half = 0; half < 2 && col + half < cols; ++half) {
      for (Index row = 0; row < kVarianceSide; ++row) {
        const std::int32_t value = raised(rows[row][col + half]), good = value != 0 ? 1 : 0;
        sums[half] += value + (good << kGoodBit);
        squares[half] += value * value;
        inner_good += is_inner(row) ? good : 0;
      }
    }
    const Index pair = col / 2;
    out.sums[pair] = sums[0] + sums[1];
    out.squares[pair] = squares[0] + squares[1];
    out.odd_sums[pair] = sums[1];
    out.odd_squares[pair] = squares[1];
    out.inner_good[pair] = inner_good;
    out.middle_good[pair] = rows[kVarianceReach][col] != kUnknownCount ? 1 : 0;
  }
}

}  // namespace

void sum_pairs(SimdPath path, const WindowRows& rows, Index cols, const PairSums& out) {
  const Index done = path == SimdPath::avx512 ? sum_with_avx512(rows, cols, out)
                     : path == SimdPath::avx2 ? sum_with_avx2(rows, cols, out)
                                              : 0;
  sum_singly(rows, done, cols, out);
}

}  // namespace trainline::spot_finding
