#include "processing/spots/spot_finder.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>

#include "base/check.h"
#include "base/shape.h"

// The loops are plain C++ that the compiler vectorises, once for each path.
#define TRAINLINE_INLINE [[gnu::always_inline]] inline

namespace trainline {
namespace {

using Index = std::ptrdiff_t;

// How far each window reaches from its middle pixel.
constexpr Index kVarianceReach = 3;
constexpr Index kErosionReach = 2;
constexpr Index kBackgroundReach = 5;
// So many rows on each side of a pixel bear on whether it is strong.
constexpr Index kHalo = kVarianceReach + kErosionReach + kBackgroundReach;
// A large frame is searched in stripes that stay in L2 cache.
constexpr Index kStripePixels = 160'000;
constexpr Index kLeastStripeRows = 8 * kHalo;
constexpr Index kLanes = 16;
constexpr Index kBandPixels = 2048;  // What is worked on at a time, in L1 cache.
// The squares of a window's counts fit an int32 if each stops here.
constexpr std::uint16_t kCap = 6000;
// One int32 sums both the counts of a window and, from this bit on, its good pixels.
constexpr int kGoodBit = 20;
// With fewer pixels for its background, a candidate cannot be judged, and borrows up to so many on
// each side from its row.
constexpr unsigned kLeastBackgroundPixels = 5;
constexpr unsigned kBorrowedPixels = 16;
constexpr double kLeastSharpPhotons = 15;

constexpr Index round_up(Index value, Index unit) { return (value + unit - 1) / unit * unit; }

// The size, if there is none from `first` on.
TRAINLINE_INLINE Index next_zero(std::span<const std::uint8_t> marks, Index first) {
  if (first >= std::ssize(marks)) return std::ssize(marks);
  if (marks[first] == 0) return first;
  const void* found = std::memchr(&marks[first], 0, marks.size() - first);
  return found == nullptr ? std::ssize(marks)
                          : static_cast<const std::uint8_t*>(found) - marks.data();
}

// A stripe of a frame within a margin of masked pixels, so that no window needs to know of an edge,
// and a loop can run on from one row into the next.
struct Canvas {
  Index rows = 0, cols = 0, stride = 0;
  Index own_first = 0, own_end = 0;  // The rest is halo, and belongs to other stripes.
  std::size_t most_candidates = 0;   // With more, the frame is surely crowded.
  std::vector<std::uint16_t> counts;
  // 1 for a good pixel whose window has only shot noise, and for some that are near no candidate.
  std::vector<std::uint8_t> even;

  [[nodiscard]] Index first() const { return kBackgroundReach * stride + 4 * kLanes; }
  [[nodiscard]] Index end() const { return first() + rows * stride; }

  void take(std::span<const std::uint16_t> frame, Index width) {
    if (width != cols || std::ssize(frame) != rows * cols) {
      cols = width;
      rows = std::ssize(frame) / cols;
      stride = round_up(cols + kBackgroundReach, kLanes);
      counts.assign(end() + first(), kUnknownCount);
      even.assign(counts.size(), 0);
    }
    for (Index row = 0; row < rows; ++row) {
      std::copy_n(&frame[row * cols], cols, &counts[first() + row * stride]);
      std::fill_n(&even[first() + row * stride], cols, 1);
    }
  }
};

// A good pixel in the middle of uneven ones.
struct Candidate {
  Index at = 0;
  std::uint16_t count = 0;
  double background = 0;

  [[nodiscard]] double signal() const { return count - background; }
  [[nodiscard]] bool exceeds(double sigma) const {
    return signal() > 0 && signal() * signal() >= sigma * sigma * background;
  }
};

TRAINLINE_INLINE std::int16_t capped(std::uint16_t count) {
  return static_cast<std::int16_t>(count == kUnknownCount ? 0 : count < kCap ? count : kCap);
}

// Sums each pixel with those above and below it.
TRAINLINE_INLINE void sum_columns(const std::uint16_t* __restrict counts, Index stride, Index count,
                                  std::int32_t* __restrict sums, std::int32_t* __restrict squares) {
  for (Index i = 0; i < count; ++i) {
    std::uint16_t photons = 0, masked = 0;
    std::int32_t square = 0;
#pragma GCC unroll 7
    for (Index by = -kVarianceReach; by <= kVarianceReach; ++by) {
      const std::uint16_t value = counts[i + by * stride];
      const std::int16_t fitted = capped(value);
      masked += value == kUnknownCount ? 1 : 0;
      photons += fitted;
      square += fitted * fitted;
    }
    sums[i] = photons + (int{2 * kVarianceReach + 1} - masked) * (1 << kGoodBit);
    squares[i] = square;
  }
}

// Shot noise gives n pixels a variance over mean of 1, give or take sqrt(2 / (n - 1)). A window
// that nears the cap cannot show its variance.
TRAINLINE_INLINE void mark_even(const std::int32_t* __restrict sums,
                                const std::int32_t* __restrict squares, Index count,
                                double dispersion, std::uint8_t* __restrict even) {
  const double factor = 2 * (dispersion * dispersion);
  for (Index i = 0; i < count; ++i) {
    std::int32_t sum = 0, square = 0;
#pragma GCC unroll 7
    for (Index by = -kVarianceReach; by <= kVarianceReach; ++by) {
      sum += sums[i + by];
      square += squares[i + by];
    }
    const std::int32_t good = sum >> kGoodBit;
    const std::int32_t photons = sum & ((1 << kGoodBit) - 1);
    const double n = good, total = photons;
    const double excess = n * square - total * (total + (n - 1));
    const auto beyond =
        static_cast<float>(excess * __builtin_fabs(excess) - factor * (n - 1) * (total * total));
    even[i] = (beyond <= 0 ? 1 : 0) & (photons < good * (kCap / 2) ? 1 : 0);
  }
}

// The last vector overlaps the one before, so there must be a whole one.
TRAINLINE_INLINE void copy_unless_masked(const std::uint8_t* __restrict marks,
                                         const std::uint16_t* __restrict counts, Index count,
                                         std::uint8_t* __restrict to) {
  const auto copy = [&](Index first, Index size) __attribute__((always_inline)) {
#pragma GCC unroll 1
    for (Index i = first; i < first + size; ++i)
      to[i] = marks[i] & (counts[i] != kUnknownCount ? 1 : 0);
  };
  copy(0, count / kLanes * kLanes);
  copy(count - kLanes, kLanes);
}

// Finds out which pixels of a rectangle are even. With the window's reach on both sides, it is
// `kWidth` wide.
template <Index kMostRows, Index kWidth>
class Tile {
 public:
  static constexpr Index kCols = kWidth - 2 * kVarianceReach;

  TRAINLINE_INLINE void mark(Canvas& canvas, Index corner, Index rows, Index width,
                             double dispersion) {
    const std::uint16_t* const counts = &canvas.counts[corner];
    std::uint8_t* const even = &canvas.even[corner];
    const Index stride = canvas.stride;
    for (Index row = 0; row < rows; ++row) {
      sum_columns(counts + row * stride - kVarianceReach, stride, width, &sums_[row * width],
                  &squares_[row * width]);
    }
    mark_even(&sums_[kVarianceReach], &squares_[kVarianceReach], rows * width, dispersion,
              marks_.data());
    for (Index row = 0; row < rows; ++row) {
      copy_unless_masked(&marks_[row * width], counts + row * stride, width - 2 * kVarianceReach,
                         even + row * stride);
    }
  }

 private:
  alignas(64) std::array<std::int32_t, kMostRows * kWidth + kLanes> sums_{}, squares_{};
  std::array<std::uint8_t, kMostRows * kWidth> marks_{};
};

// Whether any of five values, `step` apart, is set.
TRAINLINE_INLINE void spread(const std::uint8_t* __restrict in, Index step, Index count,
                             std::uint8_t* __restrict out) {
  static_assert(kErosionReach == 2);
  for (Index i = 0; i < count; ++i) {
    out[i] = in[i - 2 * step] | in[i - step] | in[i] | in[i + step] | in[i + 2 * step];
  }
}

TRAINLINE_INLINE bool is_masked_column(const std::uint16_t* middle, Index stride) {
  std::uint16_t all = kUnknownCount;
  for (Index by = -kErosionReach; by <= kErosionReach; ++by) all &= middle[by * stride];
  return all == kUnknownCount;
}

// Every fifth row is tested first. A candidate has five pixels side by side in one of those that
// are not even, and only around such places are the other rows tested.
TRAINLINE_INLINE void find_even(Canvas& canvas, double dispersion) {
  constexpr Index kStep = 2 * kErosionReach + 1;
  constexpr Index kLineWidth = 1152, kPatchWidth = 32;
  Tile<1, kLineWidth> line;
  Tile<2 * kStep - 1, kPatchWidth> patch;
  std::vector<std::uint8_t> is_calm(canvas.cols);
  const Index cols = canvas.cols;
  for (Index top = 0; top < canvas.rows; top += kStep) {
    const Index row = std::min(top + kErosionReach, canvas.rows - 1);
    const Index at = canvas.first() + row * canvas.stride;
    for (Index col = 0; col < cols; col += decltype(line)::kCols) {
      const Index width = round_up(cols - col + 2 * kVarianceReach, kPatchWidth);
      line.mark(canvas, at + col, 1, std::min(width, kLineWidth), dispersion);
    }
    spread(&canvas.even[at], 1, cols, is_calm.data());
    const Index above = std::min(kStep - 1, row), below = std::min(kStep, canvas.rows - row);
    for (Index col = next_zero(is_calm, 0); col < cols; col = next_zero(is_calm, col + 1)) {
      if (is_masked_column(&canvas.counts[at + col], canvas.stride)) continue;
      patch.mark(canvas, at - above * canvas.stride + col - kErosionReach, above + below,
                 kPatchWidth, dispersion);
      col += decltype(patch)::kCols - kStep;
    }
  }
}

// Sets the marks of masked pixels, and counts the others.
TRAINLINE_INLINE unsigned mark_masked(const std::uint16_t* __restrict counts, Index count,
                                      std::uint8_t* __restrict marks) {
  std::uint16_t masked = 0;
  for (Index i = 0; i < count; ++i) {
    const std::uint16_t is_masked = counts[i] == kUnknownCount ? 1 : 0;
    marks[i] |= is_masked;
    masked += is_masked;
  }
  return count - masked;
}

// Returns the number of good pixels.
TRAINLINE_INLINE std::size_t list_candidates(const Canvas& canvas, Index begin, Index end,
                                             std::vector<Candidate>& found) {
  std::array<std::uint8_t, kBandPixels + 2 * kErosionReach> columns{};
  std::array<std::uint8_t, kBandPixels> ruled_out{};
  std::size_t good = 0;
  for (Index first = begin; first < end; first += kBandPixels) {
    const Index count = std::min(kBandPixels, end - first);
    spread(&canvas.even[first - kErosionReach], canvas.stride, count + 2 * kErosionReach,
           columns.data());
    spread(&columns[kErosionReach], 1, count, ruled_out.data());
    good += mark_masked(&canvas.counts[first], count, ruled_out.data());
    const std::span marks = std::span(ruled_out).first(count);
    for (Index i = next_zero(marks, 0); i < count; i = next_zero(marks, i + 1)) {
      found.push_back({first + i, canvas.counts[first + i]});
    }
  }
  return good;
}

// The means of the good pixels around rising places. Neighbours share the sums of their columns.
class Backgrounds {
 public:
  explicit Backgrounds(const Canvas& canvas) : canvas_(canvas) {}

  TRAINLINE_INLINE double around(Index at) {
    if (at + kBackgroundReach >= first_ + kWidth) sum_from(at - kBackgroundReach);
    const Index middle = at - first_;
    const std::uint32_t sum =
        before_[middle + kBackgroundReach + 1] - before_[middle - kBackgroundReach];
    if (sum / kOnePixel >= kLeastBackgroundPixels) return mean_of(sum);
    if (at >= borrowed_until_) borrow(at);
    return mean_of(borrowed_);
  }

  [[nodiscard]] bool has_borrowed() const { return borrowed_until_ != 0; }

 private:
  static constexpr Index kWidth = 32;
  static constexpr std::uint32_t kOnePixel = 1 << 24;  // Sums count their pixels in the top byte.

  static double mean_of(std::uint32_t sum) {
    return static_cast<double>(sum % kOnePixel) / std::max(sum / kOnePixel, 1U);
  }

  void borrow(Index at) {
    const Index col = (at - canvas_.first()) % canvas_.stride;
    const auto row = std::span(canvas_.counts).subspan(at - col, canvas_.cols);
    const auto is_good = [](std::uint16_t count) { return count != kUnknownCount; };
    const auto add_nearest = [&](auto next, auto end) {
      for (unsigned taken = 0; next != end && taken < kBorrowedPixels; ++next) {
        if (!is_good(*next)) continue;
        borrowed_ += *next + kOnePixel;
        ++taken;
      }
    };
    const auto before = row.first(col), after = row.subspan(col);
    borrowed_ = 0;
    add_nearest(before.rbegin(), before.rend());
    add_nearest(after.begin(), after.end());
    borrowed_until_ = at + (std::ranges::find_if(after, is_good) - after.begin());
  }

  TRAINLINE_INLINE void sum_from(Index first) {
    first_ = first;
    std::array<std::uint32_t, kWidth> columns{};
    for (Index row = -kBackgroundReach; row <= kBackgroundReach; ++row) {
      const std::uint16_t* const counts = &canvas_.counts[first + row * canvas_.stride];
#pragma GCC unroll 1
      for (Index i = 0; i < kWidth; ++i) {
        const std::uint32_t count = counts[i];
        columns[i] += (count + kOnePixel) & (count == kUnknownCount ? 0U : ~0U);
      }
    }
    std::partial_sum(columns.begin(), columns.end(), before_.begin() + 1);
  }

  const Canvas& canvas_;
  Index first_ = -kWidth;
  std::array<std::uint32_t, kWidth + 1> before_{};  // The sum of the columns before each.
  std::uint32_t borrowed_ = 0;
  Index borrowed_until_ = 0;  // The places before this have the same nearest pixels.
};

struct Census {
  std::size_t good = 0, candidates = 0;  // Pixels.
  bool lacks_background = false;         // Some candidate does.
};

// Of the stripe's own pixels.
TRAINLINE_INLINE Census find_strong(Canvas& canvas, const SpotTuning& tuning,
                                    std::vector<Candidate>& pixels) {
  find_even(canvas, tuning.dispersion);
  pixels.clear();
  Census census{list_candidates(canvas, canvas.own_first, canvas.own_end, pixels), pixels.size()};
  list_candidates(canvas, canvas.first(), canvas.own_first, pixels);
  list_candidates(canvas, canvas.own_end, canvas.end(), pixels);
  for (const Candidate& pixel : pixels) canvas.counts[pixel.at] = kUnknownCount;
  std::size_t strong = 0;
  Backgrounds backgrounds(canvas);
  for (Candidate pixel : std::span(pixels).first(census.candidates)) {
    if (census.candidates > canvas.most_candidates) break;
    if (pixel.count == 0) continue;
    pixel.background = backgrounds.around(pixel.at);
    pixels[strong] = pixel;
    strong += pixel.exceeds(tuning.sigma) ? 1 : 0;
  }
  pixels.resize(strong);
  census.lacks_background = backgrounds.has_borrowed();
  return census;
}

Census find_portably(Canvas& canvas, const SpotTuning& tuning, std::vector<Candidate>& pixels) {
  return find_strong(canvas, tuning, pixels);
}
[[TRAINLINE_AVX2]] Census find_with_avx2(Canvas& canvas, const SpotTuning& tuning,
                                         std::vector<Candidate>& pixels) {
  return find_strong(canvas, tuning, pixels);
}
[[TRAINLINE_AVX512]] Census find_with_avx512(Canvas& canvas, const SpotTuning& tuning,
                                             std::vector<Candidate>& pixels) {
  return find_strong(canvas, tuning, pixels);
}

// For each pixel, the first of those that it is joined to by shared sides.
std::vector<std::size_t> leaders_of(std::span<const Candidate> pixels, Index stride) {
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
    if (pixels[i - 1].at == pixels[i].at - 1) join(i - 1, i);
    while (pixels[above].at < pixels[i].at - stride) ++above;
    if (pixels[above].at == pixels[i].at - stride) join(above, i);
  }
  for (std::size_t& it : leaders) it = leaders[it];
  return leaders;
}

std::vector<Spot> spots_of(std::span<const Candidate> pixels, Index stride, Index cols,
                           const SpotTuning& tuning, std::span<const std::size_t> uncounted) {
  struct Group {
    unsigned pixels = 0;
    bool is_uncounted = false;
    double photons = 0, rows = 0, cols = 0, weakest = kUnknownCount;
  };
  const std::vector<std::size_t> leaders = leaders_of(pixels, stride);
  std::vector<Group> groups(pixels.size());
  for (std::size_t i = 0; i < pixels.size(); ++i) {
    const Candidate& pixel = pixels[i];
    const auto place = std::div(pixel.at, stride);
    Group& group = groups[leaders[i]];
    ++group.pixels;
    group.is_uncounted |= std::ranges::binary_search(
        uncounted, static_cast<std::size_t>(place.quot * cols + place.rem));
    group.weakest = std::min(group.weakest, pixel.signal());
    group.photons += pixel.signal();
    group.rows += pixel.signal() * static_cast<double>(place.quot);
    group.cols += pixel.signal() * static_cast<double>(place.rem);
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
  thread_local Canvas canvas;
  thread_local std::vector<Candidate> pixels, strong;
  constexpr std::array kPaths{find_portably, find_with_avx2, find_with_avx512};
  const auto width = static_cast<Index>(cols);
  const Index rows = std::ssize(counts) / width;
  const Index stripes = rows / std::max(kLeastStripeRows, kStripePixels / width) + 1;
  const Index step = round_up(rows, stripes) / stripes, height = std::min(step + 2 * kHalo, rows);
  Census all;
  strong.clear();
  for (Index own = 0; own < rows && 2 * all.candidates <= counts.size(); own += step) {
    const Index top = std::clamp<Index>(own - kHalo, 0, rows - height);
    canvas.take(counts.subspan(top * cols, height * cols), width);
    const Index origin = canvas.first() - top * canvas.stride;  // Of the frame.
    canvas.own_first = origin + own * canvas.stride;
    canvas.own_end = origin + std::min(own + step, rows) * canvas.stride;
    canvas.most_candidates = counts.size() / 2 - all.candidates;
    const Census census = kPaths.at(raw(path))(canvas, tuning, pixels);
    all = {all.good + census.good, all.candidates + census.candidates,
           all.lacks_background || census.lacks_background};
    for (const Candidate& pixel : pixels) strong.emplace_back(pixel).at -= origin;
  }
  if (2 * all.candidates > all.good) return {.doubt = FrameReason::crowded};
  return {spots_of(strong, canvas.stride, width, tuning, uncounted),
          all.lacks_background ? std::optional(FrameReason::crowded) : std::nullopt};
}

void keep_strongest(std::vector<Spot>& spots, std::size_t most) {
  if (spots.size() <= most) return;
  std::ranges::stable_sort(spots, std::greater{}, [](const Spot& it) {
    return std::isnan(it.photons) ? std::numeric_limits<float>::infinity() : it.photons;
  });
  spots.resize(most);
}

}  // namespace trainline
