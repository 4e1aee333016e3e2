#include "processing/spots/candidates.h"

#include <emmintrin.h>

#include <bit>
#include <cmath>

#include "base/ids.h"
#include "processing/spots/column_sums.h"

#define TRAINLINE_INLINE [[gnu::always_inline]] inline

// An image is taken in bands of five rows. Each pixel of a band has five of the middle row among
// those around it, so one even pixel there rules out five columns. A quick test of every second
// pixel of that row clears nearly all of a frame, and only patches around what is left are worked
// out exactly.
namespace trainline::spot_finding {
namespace {

constexpr Index kErosionReach = 2;  // How far the window of a candidate's uneven pixels reaches.
constexpr Index kBandRows = 2 * kErosionReach + 1;
static_assert(kBandRows == kVarianceSide - 2, "a band is the inner rows of PairSums");
constexpr Index kLanes = 64;

// Shot noise gives n pixels a variance over mean of 1, give or take sqrt(2 / (n - 1)). A window
// that nears the cap cannot show its variance. The sums are of raised counts.
template <class Real>
struct Evenness {
  Real factor = 0;
  Real slack = 1;

  [[nodiscard]] TRAINLINE_INLINE std::int32_t holds(std::int32_t sum, std::int32_t squares) const {
    const std::int32_t good = sum >> kGoodBit;
    const std::int32_t photons = (sum & ((1 << kGoodBit) - 1)) - good;
    const auto n = static_cast<Real>(good), total = static_cast<Real>(photons);
    const auto square = static_cast<Real>(squares - 2 * photons - good);
    const Real excess = n * slack * square - total * (total + (n - 1));
    const auto beyond =
        static_cast<float>(excess * std::abs(excess) - factor * (n - 1) * (total * total));
    return (beyond <= 0 ? 1 : 0) & (photons < good * (kCap / 2) ? 1 : 0);
  }
};

Evenness<double> exact_test(double dispersion) { return {2 * (dispersion * dispersion)}; }

// It holds only where the exact test does, since it leaves room for all that floats round off.
Evenness<float> quick_test(double dispersion) {
  return {static_cast<float>(0.999 * exact_test(dispersion).factor), 1.000001F};
}

TRAINLINE_INLINE std::int32_t sum_across(const std::int32_t* first) {
  static_assert(kVarianceSide == 7);
  return first[0] + first[1] + first[2] + first[3] + first[4] + first[5] + first[6];
}

// Rules out the pairs of a band's columns in which no pixel can be a candidate.
class BandScreen {
 public:
  void prepare(const CountImage& image, SimdPath path) {
    path_ = path;
    pairs_ = (image.cols + 1) / 2;
    width_ = (pairs_ + kLanes - 1) / kLanes * kLanes;
    // Each array lies between margins of zeros, and begins on a cache line.
    const Index apart = width_ + 16;
    arrays_.assign(7 * apart + 32, 0);
    std::int32_t* const first =
        arrays_.data() + 16 + -reinterpret_cast<std::uintptr_t>(arrays_.data()) % 64 / 4;
    sums_ = {first,
             first + apart,
             first + 2 * apart,
             first + 3 * apart,
             first + 4 * apart,
             first + 5 * apart};
    even_ = first + 6 * apart;
    ruled_out_.resize(width_);
    masked_row_.assign(image.cols, kUnknownCount);
  }

  // Returns the number of the band's good pixels.
  TRAINLINE_INLINE std::size_t take(const CountImage& image, Index top, Evenness<float> test) {
    WindowRows rows{};
    for (Index i = 0; i < kVarianceSide; ++i) {
      const Index row = top + kErosionReach - kVarianceReach + i;
      rows[i] = row >= 0 && row < image.rows ? image.row(row).data() : masked_row_.data();
    }
    sum_pairs(path_, rows, image.cols, sums_);
    mark_even(sums_, width_, test, even_);
    return rule_out(even_, sums_.inner_good, width_, ruled_out_.data());
  }

  // The first that is not ruled out from the even `col` on, or one past the image's edge.
  [[nodiscard]] Index next_open_column(Index col) const {
    const Index pair = col / 2;
    const void* found = pair < pairs_ ? std::memchr(&ruled_out_[pair], 0, pairs_ - pair) : nullptr;
    return 2 * (found == nullptr ? pairs_
                                 : static_cast<const std::uint8_t*>(found) - ruled_out_.data());
  }

 private:
  // Of each pair's first pixel in the middle row.
  TRAINLINE_INLINE static void mark_even(const PairSums in, Index count, Evenness<float> test,
                                         std::int32_t* __restrict even) {
    static_assert(kVarianceReach == 3);
    for (Index i = 0; i < count; ++i) {
      even[i] =
          in.middle_good[i] &
          test.holds(in.odd_sums[i - 2] + in.sums[i - 1] + in.sums[i] + in.sums[i + 1],
                     in.odd_squares[i - 2] + in.squares[i - 1] + in.squares[i] + in.squares[i + 1]);
    }
  }

  // Returns the sum of `good`.
  TRAINLINE_INLINE static std::uint32_t rule_out(const std::int32_t* __restrict even,
                                                 const std::int32_t* __restrict good, Index count,
                                                 std::uint8_t* __restrict out) {
    std::uint32_t all_good = 0;
    for (Index i = 0; i < count; ++i) {
      out[i] = even[i] | even[i + 1] | (good[i] == 0 ? 1 : 0);
      all_good += good[i];
    }
    return all_good;
  }

  SimdPath path_{};
  Index pairs_ = 0, width_ = 0;
  std::vector<std::int32_t> arrays_;  // The next two point into it.
  PairSums sums_{};
  std::int32_t* even_ = nullptr;
  std::vector<std::uint8_t> ruled_out_;
  std::vector<std::uint16_t> masked_row_;
};

// A patch tests so many columns and rows, and the innermost of those can then be candidates.
constexpr Index kTestedCols = 16, kTestedRows = kBandRows + 2 * kErosionReach;
constexpr Index kPatchCols = kTestedCols - 2 * kErosionReach;

// A bit for each of 16 pixels. Every x86-64 CPU has SSE2.
TRAINLINE_INLINE unsigned good_among(const std::uint16_t* counts) {
  const auto masked = [](const std::uint16_t* eight) {
    return _mm_cmpeq_epi16(_mm_loadu_si128(reinterpret_cast<const __m128i*>(eight)),
                           _mm_set1_epi16(-1));
  };
  return ~_mm_movemask_epi8(_mm_packs_epi16(masked(counts), masked(counts + 8))) & 0xFFFFU;
}

TRAINLINE_INLINE unsigned bits_of(const std::uint8_t* marks) {
  return _mm_movemask_epi8(
      _mm_slli_epi16(_mm_loadu_si128(reinterpret_cast<const __m128i*>(marks)), 7));
}

// Adds the candidates in a band's kPatchCols from `left` on, and returns their number.
TRAINLINE_INLINE std::size_t search_patch(const CountImage& image, Index top, Index left,
                                          Evenness<double> test, PixelSet& found) {
  constexpr Index kReach = kVarianceReach + kErosionReach;
  constexpr Index kRows = kBandRows + 2 * kReach, kCols = 32;
  const Cutout<kRows, kCols> cutout(image, top - kReach, left - kReach);
  // NOLINTBEGIN(*-member-init): only what is filled is read.
  alignas(64) std::array<std::int32_t, kTestedRows * kCols> column_sums, column_squares;
  alignas(64) std::array<std::int32_t, kTestedRows * kTestedCols> window_sums, window_squares;
  alignas(64) std::array<std::uint8_t, kTestedRows * kTestedCols> is_even;
  // NOLINTEND(*-member-init)
#pragma GCC unroll 1
  for (Index i = 0; i < kCols; ++i) {
    std::int32_t sum = 0, square = 0;
    std::array<std::int32_t, kRows + 1> sums_above{}, squares_above{};
#pragma GCC unroll 15
    for (Index row = 0; row < kRows; ++row) {
      const std::int16_t value = raised(cutout.row(row)[i]);
      sums_above[row + 1] = sum += value + (value != 0 ? 1 << kGoodBit : 0);
      squares_above[row + 1] = square += value * value;
      if (const Index first = row + 1 - kVarianceSide; first >= 0) {
        column_sums[first * kCols + i] = sum - sums_above[first];
        column_squares[first * kCols + i] = square - squares_above[first];
      }
    }
  }
  for (Index row = 0; row < kTestedRows; ++row) {
#pragma GCC unroll 1
    for (Index i = 0; i < kTestedCols; ++i) {
      window_sums[row * kTestedCols + i] = sum_across(&column_sums[row * kCols + i]);
      window_squares[row * kTestedCols + i] = sum_across(&column_squares[row * kCols + i]);
    }
  }
  for (Index at = 0; at < std::ssize(window_sums); ++at) {
    window_sums[at] = test.holds(window_sums[at], window_squares[at]);
  }
  std::ranges::copy(window_sums, is_even.begin());

  std::array<unsigned, kTestedRows> good{}, near_even{};
  for (Index row = 0; row < kTestedRows; ++row) {
    good[row] = good_among(cutout.row(row + kVarianceReach) + kVarianceReach);
    const unsigned even = good[row] & bits_of(&is_even[row * kTestedCols]);
    near_even[row] = even | even >> 1U | even >> 2U | even >> 3U | even >> 4U;
  }
  std::size_t count = 0;
  for (Index row = 0; row < kBandRows; ++row) {
    unsigned bits = good[row + kErosionReach] >> kErosionReach & ((1U << kPatchCols) - 1);
    for (Index i = 0; i < kBandRows; ++i) bits &= ~near_even[row + i];
    found.add(top + row, left, bits);
    count += std::popcount(bits);
  }
  return count;
}

TRAINLINE_INLINE bool search(const CountImage& image, double dispersion, BandScreen& screen,
                             PixelSet& found) {
  std::size_t good = 0, candidates = 0;
  for (Index top = 0; top < image.rows && 2 * candidates <= image.counts.size(); top += kBandRows) {
    good += screen.take(image, top, quick_test(dispersion));
    for (Index col = screen.next_open_column(0); col < image.cols;
         col = screen.next_open_column(col + kPatchCols)) {
      candidates += search_patch(image, top, col, exact_test(dispersion), found);
    }
  }
  return 2 * candidates <= good;
}

bool search_portably(const CountImage& image, double dispersion, BandScreen& screen,
                     PixelSet& found) {
  return search(image, dispersion, screen, found);
}
[[TRAINLINE_AVX2]] bool search_with_avx2(const CountImage& image, double dispersion,
                                         BandScreen& screen, PixelSet& found) {
  return search(image, dispersion, screen, found);
}
[[TRAINLINE_AVX512]] bool search_with_avx512(const CountImage& image, double dispersion,
                                             BandScreen& screen, PixelSet& found) {
  return search(image, dispersion, screen, found);
}

}  // namespace

bool find_candidates(const CountImage& image, double dispersion, SimdPath path, PixelSet& found) {
  constexpr std::array kPaths{search_portably, search_with_avx2, search_with_avx512};
  thread_local BandScreen screen;
  screen.prepare(image, path);
  found.clear(image);
  return kPaths.at(raw(path))(image, dispersion, screen, found);
}

}  // namespace trainline::spot_finding
