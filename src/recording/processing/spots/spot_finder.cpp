#include "processing/spots/spot_finder.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/check.h"
#include "processing/spots/candidates.h"

#define TRAINLINE_INLINE [[gnu::always_inline]] inline

namespace trainline {
namespace {

using namespace spot_finding;

constexpr Index kBackgroundReach = 5;  // From the window's middle pixel.
constexpr Index kBackgroundSide = 2 * kBackgroundReach + 1;
// With fewer pixels for its background, a candidate cannot be judged, and borrows up to so many on
// each side from its row.
constexpr unsigned kLeastBackgroundPixels = 5;
constexpr unsigned kBorrowedPixels = 16;
constexpr double kLeastSharpPhotons = 15;

struct StrongPixel {
  Index row = 0, col = 0;
  double signal = 0;
};

// The means of the good pixels that are no candidates, around places in rising order. They are
// summed for a strip of columns at once, whose window then slides down from row to row.
class Backgrounds {
 public:
  Backgrounds(const CountImage& image, const PixelSet& candidates)
      : image_(image), candidates_(candidates), strips_(image.cols / kStripCols + 1) {}

  TRAINLINE_INLINE double around(Index row, Index col) {
    Strip& strip = strips_[col / kStripCols];
    if (strip.row != row) slide(strip, row, col / kStripCols * kStripCols - kBackgroundReach);
    const std::uint32_t sum = windows_[col % kStripCols];
    if (sum / kOnePixel >= kLeastBackgroundPixels) return mean_of(sum);
    if (row != borrowed_row_ || col >= borrowed_until_) borrow(row, col);
    return mean_of(borrowed_);
  }

  [[nodiscard]] bool has_borrowed() const { return borrowed_row_ >= 0; }

 private:
  static constexpr Index kStripCols = 16, kWidth = 32;
  static constexpr std::uint32_t kOnePixel = 1 << 24;  // Sums count their pixels in the top byte.
  static constexpr auto kLaneBits = [] {
    std::array<std::uint32_t, kWidth> bits{};
    for (unsigned i = 0; i < kWidth; ++i) bits[i] = 1U << i;
    return bits;
  }();

  using Columns = std::array<std::uint32_t, kWidth>;
  struct Strip {
    alignas(64) Columns columns{};
    Index row = -kBackgroundSide;  // The middle one of those that are summed.
  };

  static double mean_of(std::uint32_t sum) {
    return static_cast<double>(sum % kOnePixel) / std::max(sum / kOnePixel, 1U);
  }

  void borrow(Index row, Index col) {
    const std::span counts = image_.row(row);
    borrowed_ = 0;
    borrowed_row_ = row;
    borrowed_until_ = image_.cols;
    for (const Index step : {-1, 1}) {
      unsigned taken = 0;
      for (Index at = col; at >= 0 && at < image_.cols && taken < kBorrowedPixels; at += step) {
        if (counts[at] == kUnknownCount || candidates_.from(row, at) % 2 != 0) continue;
        if (step > 0) borrowed_until_ = std::min(borrowed_until_, at);
        borrowed_ += counts[at] + kOnePixel;
        ++taken;
      }
    }
  }

  template <int kSign>
  TRAINLINE_INLINE void add_row(std::uint32_t* __restrict columns, Index row, Index left) const {
    static_assert(kBackgroundReach < PixelSet::kMargin);
    const Cutout<1, kWidth> cutout(image_, row, left);
    const std::uint16_t* const counts = cutout.row(0);
    const std::uint32_t left_out = candidates_.from(row, left);
#pragma GCC unroll 1
    for (Index i = 0; i < kWidth; ++i) {
      const std::uint32_t count = counts[i];
      const std::uint32_t term = (count + kOnePixel) & (count == kUnknownCount ? 0U : ~0U) &
                                 ((left_out & kLaneBits[i]) != 0 ? 0U : ~0U);
      columns[i] += kSign > 0 ? term : -term;
    }
  }

  TRAINLINE_INLINE void slide(Strip& strip, Index row, Index left) {
    std::uint32_t* const columns = strip.columns.data();
    if (row - strip.row > kBackgroundReach) {
      strip = {.row = row};
      for (Index by = -kBackgroundReach; by <= kBackgroundReach; ++by)
        add_row<1>(columns, row + by, left);
    }
    for (; strip.row < row; ++strip.row) {
      add_row<-1>(columns, strip.row - kBackgroundReach, left);
      add_row<1>(columns, strip.row + kBackgroundReach + 1, left);
    }
    sum_windows(columns, windows_.data());
  }

  TRAINLINE_INLINE static void sum_windows(const std::uint32_t* __restrict columns,
                                           std::uint32_t* __restrict windows) {
#pragma GCC unroll 1
    for (Index i = 0; i < kStripCols; ++i) {
      std::uint32_t sum = 0;
#pragma GCC unroll 11
      for (Index by = 0; by < kBackgroundSide; ++by) sum += columns[i + by];
      windows[i] = sum;
    }
  }

  const CountImage& image_;
  const PixelSet& candidates_;
  std::vector<Strip> strips_;
  std::array<std::uint32_t, kStripCols> windows_{};  // Of the strip that slid last.
  std::uint32_t borrowed_ = 0;
  Index borrowed_row_ = -1;
  Index borrowed_until_ = 0;  // The columns before this have the same nearest pixels.
};

// False if some candidate lacks a background.
TRAINLINE_INLINE bool find_strong(const CountImage& image, const PixelSet& candidates, double sigma,
                                  std::vector<StrongPixel>& strong) {
  Backgrounds backgrounds(image, candidates);
  for (Index row = 0; row < image.rows; ++row) {
    const std::span counts = image.row(row);
    Index first = 0;
    for (std::uint64_t bits : candidates.words_of(row)) {
      for (; bits != 0; bits &= bits - 1) {
        const Index col = first + std::countr_zero(bits);
        if (counts[col] == 0) continue;
        const double background = backgrounds.around(row, col);
        const double signal = counts[col] - background;
        if (signal > 0 && signal * signal >= sigma * sigma * background)
          strong.push_back({row, col, signal});
      }
      first += 64;
    }
  }
  return !backgrounds.has_borrowed();
}

bool find_portably(const CountImage& image, const PixelSet& candidates, double sigma,
                   std::vector<StrongPixel>& strong) {
  return find_strong(image, candidates, sigma, strong);
}
[[TRAINLINE_AVX2]] bool find_with_avx2(const CountImage& image, const PixelSet& candidates,
                                       double sigma, std::vector<StrongPixel>& strong) {
  return find_strong(image, candidates, sigma, strong);
}
[[TRAINLINE_AVX512]] bool find_with_avx512(const CountImage& image, const PixelSet& candidates,
                                           double sigma, std::vector<StrongPixel>& strong) {
  return find_strong(image, candidates, sigma, strong);
}

// For each pixel, the first of those that it is joined to by shared sides.
std::vector<std::size_t> leaders_of(std::span<const StrongPixel> pixels, Index cols) {
  const Index stride = cols + 1;  // So that no row's last pixel is beside the next one's first.
  const auto place = [&](std::size_t of) { return pixels[of].row * stride + pixels[of].col; };
  std::vector<std::size_t> leaders(pixels.size());
  std::iota(leaders.begin(), leaders.end(), 0);
  const auto leader = [&](std::size_t of) {
    while (leaders[of] != of) of = leaders[of] = leaders[leaders[of]];
    return of;
  };
  const auto join = [&](std::size_t one, std::size_t other) {
    const std::size_t a = leader(one), b = leader(other);
    leaders[std::max(a, b)] = std::min(a, b);
  };
  for (std::size_t i = 1, above = 0; i < pixels.size(); ++i) {
    if (place(i - 1) == place(i) - 1) join(i - 1, i);
    while (place(above) < place(i) - stride) ++above;
    if (place(above) == place(i) - stride) join(above, i);
  }
  for (std::size_t& it : leaders) it = leaders[it];
  return leaders;
}

std::vector<Spot> spots_of(std::span<const StrongPixel> pixels, Index cols,
                           const SpotTuning& tuning, std::span<const std::size_t> uncounted) {
  struct Group {
    unsigned pixels = 0;
    bool is_uncounted = false;
    double photons = 0, rows = 0, cols = 0, weakest = kUnknownCount;
  };
  const std::vector<std::size_t> leaders = leaders_of(pixels, cols);
  std::vector<Group> groups(pixels.size());
  for (std::size_t i = 0; i < pixels.size(); ++i) {
    const StrongPixel& pixel = pixels[i];
    Group& group = groups[leaders[i]];
    ++group.pixels;
    group.is_uncounted |= std::ranges::binary_search(
        uncounted, static_cast<std::size_t>(pixel.row * cols + pixel.col));
    group.weakest = std::min(group.weakest, pixel.signal);
    group.photons += pixel.signal;
    group.rows += pixel.signal * static_cast<double>(pixel.row);
    group.cols += pixel.signal * static_cast<double>(pixel.col);
  }
  std::vector<Spot> spots;
  for (const Group& group : groups) {
    // A sharp spot may have a pixel fewer. A hot pixel with a chance neighbour is none.
    const bool is_sharp = group.pixels > 1 && 100 * group.weakest >= group.photons &&
                          group.photons >= kLeastSharpPhotons;
    if (group.pixels + (is_sharp ? 1 : 0) < std::max(tuning.min_pixels, 1U)) continue;
    spots.push_back(
        {.row = static_cast<float>(group.rows / group.photons),
         .col = static_cast<float>(group.cols / group.photons),
         .photons = group.is_uncounted ? std::numeric_limits<float>::quiet_NaN()
                                       : static_cast<float>(group.photons),
         .pixels = static_cast<std::uint16_t>(std::min<unsigned>(group.pixels, UINT16_MAX))});
  }
  return spots;
}

}  // namespace

FoundSpots find_spots(std::span<const std::uint16_t> counts, std::size_t cols,
                      const SpotTuning& tuning, SimdPath path,
                      std::span<const std::size_t> uncounted) {
  check(cols != 0 && counts.size() % cols == 0, "rows are whole");
  constexpr std::array kPaths{find_portably, find_with_avx2, find_with_avx512};
  const auto width = static_cast<Index>(cols);
  const CountImage image{counts, std::ssize(counts) / width, width};
  thread_local PixelSet candidates;
  if (!find_candidates(image, tuning.dispersion, path, candidates))
    return {.doubt = FrameReason::crowded};
  thread_local std::vector<StrongPixel> strong;
  strong.clear();
  const bool is_judged = kPaths.at(raw(path))(image, candidates, tuning.sigma, strong);
  return {spots_of(strong, width, tuning, uncounted),
          is_judged ? std::nullopt : std::optional(FrameReason::crowded)};
}

void keep_strongest(std::vector<Spot>& spots, std::size_t most) {
  if (spots.size() <= most) return;
  std::ranges::stable_sort(spots, std::greater{}, [](const Spot& it) {
    return std::isnan(it.photons) ? std::numeric_limits<float>::infinity() : it.photons;
  });
  spots.resize(most);
}

}  // namespace trainline
