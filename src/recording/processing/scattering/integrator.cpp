// Down a column, a bin's pixels are the difference of two running sums. Those sums take one vector
// addition for each row, and need to be looked up only where a column passes from one bin to
// another.

#include "processing/scattering/integrator.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <map>
#include <numbers>
#include <type_traits>
#include <utility>

#include "base/check.h"
#include "base/ids.h"

namespace trainline {

struct IntegrationPlan {
  // A tile's running sums stay in the first cache.
  static constexpr std::size_t kTileRows = 64, kTileCols = 128;
  static constexpr std::size_t kLanes = 16;
  static constexpr std::uint16_t kZero = kTileRows * kTileCols;  // The place of a sum that is 0.

  // Some places in a tile, below each of which its column passes from one bin to another.
  struct Edge {
    std::uint16_t above = 0, below = 0;
    std::array<std::uint16_t, 14> places{};
  };
  struct Tile {
    std::size_t row = 0, col = 0, rows = 0, cols = 0;
    std::vector<std::uint16_t> counts;  // A bit for each place, which is set if its pixel counts.
    std::vector<Edge> edges;

    [[nodiscard]] bool has(std::size_t place) const {
      return (counts[place / kLanes] >> place % kLanes & 1U) != 0;
    }
  };

  std::size_t cols = 0;
  std::vector<Tile> tiles;  // Each strip of columns from top to bottom.
  // By pixel. The bin after the last has those that are out of range.
  std::vector<std::uint16_t> bins;
  std::vector<double> weights;
  RadialSums blank{0};  // Of a frame of zeros.
};

namespace {

using Plan = IntegrationPlan;

double weight_of(const Panel& panel, const Panel::Vector& ray, double distance,
                 std::optional<double> polarisation) {
  const auto& [x, y, z] = ray;
  const Panel::Vector &a = panel.col_step, &b = panel.row_step;
  const double facing = x * (a[1] * b[2] - a[2] * b[1]) + y * (a[2] * b[0] - a[0] * b[2]) +
                        z * (a[0] * b[1] - a[1] * b[0]);
  const double square = x * x + y * y + z * z;
  const double solid_angle = distance * distance * std::abs(facing) / (square * std::sqrt(square));
  if (!polarisation) return solid_angle;
  return solid_angle *
         (1 - ((1 + *polarisation) * x * x + (1 - *polarisation) * y * y) / (2 * square));
}

void fill_in(Plan::Tile& tile, const Plan& plan, const std::vector<bool>& counts) {
  const auto none = static_cast<std::uint16_t>(plan.blank.signal.size());
  std::map<std::pair<std::uint16_t, std::uint16_t>, std::vector<std::uint16_t>> edges;
  tile.counts.resize(tile.rows * Plan::kTileCols / Plan::kLanes);
  for (std::size_t row = 0; row < tile.rows; ++row) {
    for (std::size_t col = 0; col < tile.cols; ++col) {
      const std::size_t pixel = (tile.row + row) * plan.cols + tile.col + col;
      const auto place = static_cast<std::uint16_t>(row * Plan::kTileCols + col);
      if (counts[pixel]) tile.counts[place / Plan::kLanes] |= 1U << place % Plan::kLanes;
      const std::size_t next = pixel + plan.cols;
      const std::uint16_t below = next < plan.bins.size() ? plan.bins[next] : none;
      if (below != plan.bins[pixel]) edges[{plan.bins[pixel], below}].push_back(place);
    }
  }
  for (const auto& [bins, places] : edges) {
    for (std::size_t done = 0; done < places.size();) {
      Plan::Edge& edge = tile.edges.emplace_back(Plan::Edge{bins.first, bins.second});
      for (std::uint16_t& place : edge.places) {
        place = done < places.size() ? places[done++] : Plan::kZero;
      }
    }
  }
}

template <class Pixel>
constexpr Pixel kNoValue = std::is_signed_v<Pixel> ? Pixel(kMaskedPixel) : Pixel(kUnknownCount);

template <class Pixel>
void take_back_unknown(const Plan& plan, const Plan::Tile& tile, const Pixel* frame,
                       RadialSums& sums) {
  for (std::size_t row = 0; row < tile.rows; ++row) {
    for (std::size_t col = 0; col < tile.cols; ++col) {
      const std::size_t pixel = (tile.row + row) * plan.cols + tile.col + col;
      if (frame[pixel] != kNoValue<Pixel> || !tile.has(row * Plan::kTileCols + col)) continue;
      const std::uint16_t bin = plan.bins[pixel];
      sums.signal[bin] -= kNoValue<Pixel>;
      sums.weight[bin] -= plan.weights[pixel];
      --sums.pixels[bin];
    }
  }
}

// One tile's pixels, and where its running sums go. `columns` has the sums of the rows above.
template <class Pixel>
struct Pass {
  const Plan::Tile& tile;
  const Pixel* first;
  std::size_t stride;
  std::int32_t* columns;
  std::int32_t* running;
};

using Words [[gnu::vector_size(16)]] = std::uint16_t;
using SignedWords [[gnu::vector_size(16)]] = std::int16_t;
using Sums [[gnu::vector_size(32)]] = std::int32_t;

// These give whether a pixel that counts has no value.
template <class Pixel>
[[gnu::always_inline]] inline bool sum_columns(const Pass<Pixel> pass) {
  using Pixels = std::conditional_t<std::is_signed_v<Pixel>, SignedWords, Words>;
  constexpr std::size_t kWidth = sizeof(Pixels) / sizeof(Pixel);
  constexpr Words kBits{1, 2, 4, 8, 16, 32, 64, 128};
  const auto* const counts = reinterpret_cast<const std::uint8_t*>(pass.tile.counts.data());
  const std::size_t rows = pass.tile.rows, cols = pass.tile.cols;
  SignedWords unknown{};
  for (std::size_t row = 0; row < rows; ++row) {
    const auto sum = [&](std::size_t col, std::size_t width) __attribute__((always_inline)) {
      const std::size_t place = row * Plan::kTileCols + col;
      Pixels values{};
      std::memcpy(&values, pass.first + row * pass.stride + col, width * sizeof(Pixel));
      values &= std::bit_cast<Pixels>((kBits & counts[place / kWidth]) == kBits);
      unknown |= values == kNoValue<Pixel>;
      Sums sums;
      std::memcpy(&sums, pass.columns + col, sizeof sums);
      sums += __builtin_convertvector(values, Sums);
      std::memcpy(pass.columns + col, &sums, sizeof sums);
      std::memcpy(pass.running + place, &sums, sizeof sums);
    };
    std::size_t col = 0;
    for (; col + kWidth <= cols; col += kWidth) sum(col, kWidth);
    if (col < cols) sum(col, cols - col);
  }
  return std::bit_cast<std::array<std::uint64_t, 2>>(unknown) != std::array<std::uint64_t, 2>{};
}
template <class Pixel>
bool sum_portably(const Pass<Pixel>& pass) {
  return sum_columns(pass);
}
template <class Pixel>
[[TRAINLINE_AVX2]] bool sum_with_avx2(const Pass<Pixel>& pass) {
  return sum_columns(pass);
}

// A masked load reads nothing beyond the last column.
template <class Pixel>
[[TRAINLINE_AVX512]] bool sum_with_avx512(const Pass<Pixel>& pass) {
  constexpr std::size_t kVectors = Plan::kTileCols / Plan::kLanes;
  __m512i columns[kVectors];  // NOLINT(*-c-arrays): a template would drop the type's attributes.
  for (std::size_t at = 0; at < kVectors; ++at) {
    columns[at] = _mm512_load_si512(pass.columns + at * Plan::kLanes);
  }
  __m256i extreme = _mm256_setzero_si256();
  const std::size_t cols = pass.tile.cols;
  const Pixel* pixels = pass.first;
  const std::uint16_t* counts = pass.tile.counts.data();
  std::int32_t* running = pass.running;
  for (std::size_t left = pass.tile.rows; left > 0; --left, pixels += pass.stride) {
    const Pixel* const ahead = pixels + std::min<std::size_t>(4, left - 1) * pass.stride;
#pragma GCC unroll 8
    for (std::size_t at = 0; at < kVectors; ++at, ++counts, running += Plan::kLanes) {
      const std::size_t col = std::min(at * Plan::kLanes, cols);
      if (at % 2 == 0) __builtin_prefetch(ahead + col);
      const __m256i values = _mm256_maskz_loadu_epi16(*counts, pixels + col);
      constexpr bool kIsSigned = std::is_signed_v<Pixel>;
      extreme = kIsSigned ? _mm256_min_epi16(extreme, values) : _mm256_max_epu16(extreme, values);
      columns[at] =
          _mm512_add_epi32(columns[at], kIsSigned ? _mm512_maskz_cvtepi16_epi32(0xFFFF, values)
                                                  : _mm512_maskz_cvtepu16_epi32(0xFFFF, values));
      _mm512_store_si512(running, columns[at]);
    }
  }
  for (std::size_t at = 0; at < kVectors; ++at) {
    _mm512_store_si512(pass.columns + at * Plan::kLanes, columns[at]);
  }
  return _mm256_cmpeq_epi16_mask(
             extreme, _mm256_set1_epi16(static_cast<std::int16_t>(kNoValue<Pixel>))) != 0;
}

template <class Pixel>
RadialSums sums_of(const Plan& plan, std::span<const Pixel> frame, SimdPath path) {
  check(frame.size() == plan.bins.size(), "a frame is whole");
  constexpr std::array kPaths{sum_portably<Pixel>, sum_with_avx2<Pixel>, sum_with_avx512<Pixel>};
  RadialSums sums = plan.blank;
  sums.signal.push_back(0);  // For the pixels that are out of range.
  std::int64_t* const signal = sums.signal.data();
  // NOLINTNEXTLINE(*-member-init): only the places that a tile has filled are looked up.
  alignas(64) std::array<std::int32_t, Plan::kZero + 1> running;
  running[Plan::kZero] = 0;
  alignas(64) std::array<std::int32_t, Plan::kTileCols> columns{};
  for (const Plan::Tile& tile : plan.tiles) {
    if (tile.row == 0) columns = {};
    const Pixel* const first = &frame[tile.row * plan.cols + tile.col];
    if (kPaths.at(raw(path))({tile, first, plan.cols, columns.data(), running.data()})) {
      take_back_unknown(plan, tile, frame.data(), sums);
    }
    for (const Plan::Edge& edge : tile.edges) {
      std::int64_t sum = 0;
      for (const std::uint16_t place : edge.places) sum += running[place];
      signal[edge.above] += sum;
      signal[edge.below] -= sum;
    }
  }
  sums.signal.pop_back();
  return sums;
}

ModuleCurve curve_from(const auto& photons, const RadialSums& sums) {
  const auto is_empty = [](std::uint32_t pixels) { return pixels == 0; };
  const auto first = std::ranges::find_if_not(sums.pixels, is_empty);
  const auto end = std::find_if_not(sums.pixels.rbegin(), std::reverse_iterator(first), is_empty);
  ModuleCurve curve{static_cast<std::uint32_t>(first - sums.pixels.begin())};
  curve.photons.resize(end.base() - first);
  curve.weights.resize(curve.photons.size());
  for (std::size_t at = 0, bin = curve.first_bin; at < curve.photons.size(); ++at, ++bin) {
    curve.photons[at] = static_cast<float>(photons[bin]);
    curve.weights[at] = is_empty(sums.pixels[bin]) ? 0 : static_cast<float>(sums.weight[bin]);
  }
  return curve;
}

}  // namespace

RadialSums& RadialSums::operator+=(const RadialSums& other) {
  check(other.signal.size() == signal.size(), "only sums of the same bins are added");
  for (std::size_t bin = 0; bin < signal.size(); ++bin) {
    signal[bin] += other.signal[bin];
    weight[bin] += other.weight[bin];
    pixels[bin] += other.pixels[bin];
  }
  return *this;
}

std::vector<double> RadialSums::intensity() const {
  std::vector<double> means(signal.size(), std::numeric_limits<double>::quiet_NaN());
  for (std::size_t bin = 0; bin < signal.size(); ++bin) {
    if (pixels[bin] != 0) means[bin] = static_cast<double>(signal[bin]) / weight[bin];
  }
  return means;
}

Integrator::Integrator(const Shape& shape, const PlacedModule& place, const Binning& binning,
                       std::span<const std::size_t> masked) {
  check(binning.bins > 0 && binning.bins <= Binning::kMostBins && binning.q_min < binning.q_max,
        "the bins are usable");
  check(shape.rows <= INT32_MAX / UINT16_MAX, "a column's sum fits 32 bits");
  Plan plan{.cols = shape.cols, .blank = RadialSums(binning.bins)};
  plan.bins.assign(shape.frame_pixels(), binning.bins);
  plan.weights.resize(shape.frame_pixels());
  const double bins_per_q = binning.bins / (binning.q_max - binning.q_min);
  place.for_each_pixel(
      shape.cols, [&](std::size_t pixel, const Panel& panel, const Panel::Vector& ray) {
        const double q = 2 * std::numbers::pi * std::sqrt(place.inverse_square_spacing(ray));
        const double bin = (q - binning.q_min) * bins_per_q;
        if (bin >= 0 && bin < binning.bins) plan.bins[pixel] = static_cast<std::uint16_t>(bin);
        plan.weights[pixel] = weight_of(panel, ray, place.distance, binning.polarisation);
      });

  std::vector<bool> counts(plan.bins.size(), true);
  for (const std::size_t pixel : masked) counts.at(pixel) = false;
  for (std::size_t pixel = 0; pixel < counts.size(); ++pixel) {
    const std::uint16_t bin = plan.bins[pixel];
    counts[pixel] = counts[pixel] && bin != binning.bins;
    if (!counts[pixel]) continue;
    plan.blank.weight[bin] += plan.weights[pixel];
    ++plan.blank.pixels[bin];
  }
  for (std::size_t col = 0; col < shape.cols; col += Plan::kTileCols) {
    for (std::size_t row = 0; row < shape.rows; row += Plan::kTileRows) {
      Plan::Tile tile{row, col, std::min(Plan::kTileRows, shape.rows - row),
                      std::min(Plan::kTileCols, shape.cols - col)};
      fill_in(tile, plan, counts);
      plan.tiles.push_back(std::move(tile));
    }
  }
  for (const std::size_t pixel : masked) plan.bins[pixel] = binning.bins;  // For floats.
  plan_ = std::make_shared<const Plan>(std::move(plan));
}

RadialSums Integrator::integrate(std::span<const std::int16_t> frame, SimdPath path) const {
  return sums_of(*plan_, frame, path);
}

RadialSums Integrator::integrate(std::span<const std::uint16_t> frame, SimdPath path) const {
  return sums_of(*plan_, frame, path);
}

ModuleCurve Integrator::curve_of(std::span<const std::uint16_t> frame) const {
  const RadialSums sums = integrate(frame);
  return curve_from(sums.signal, sums);
}

ModuleCurve Integrator::curve_of(std::span<const float> frame) const {
  const Plan& plan = *plan_;
  check(frame.size() == plan.bins.size(), "a frame is whole");
  RadialSums sums = plan.blank;
  std::vector<double> photons(sums.signal.size());
  for (std::size_t pixel = 0; pixel < frame.size(); ++pixel) {
    const std::size_t bin = plan.bins[pixel];
    if (bin == photons.size()) continue;
    if (std::isnan(frame[pixel])) {
      sums.weight[bin] -= plan.weights[pixel];
      --sums.pixels[bin];
    } else {
      photons[bin] += frame[pixel];
    }
  }
  return curve_from(photons, sums);
}

}  // namespace trainline
