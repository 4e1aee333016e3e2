#include "processing/spots/search_mask.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/simd.h"

namespace trainline {
namespace {

// The cell that DIALS takes for ice, in space group P6₃/mmc.
constexpr double kIceA = 4.498, kIceC = 7.338;
// Beyond this, at a third of an ångström, rings of any useful width have long run together.
constexpr double kLastRing = 9;

std::vector<bool> pixels_out_of_search(const Shape& shape, unsigned module,
                                       const SpotTuning& tuning,
                                       const std::optional<PlacedModule>& place) {
  std::vector<bool> out(shape.frame_pixels());
  for (const PixelArea& area : tuning.masked) {
    // The detector may have changed since it was tuned.
    if (area.module != module) continue;
    for (std::size_t row = area.row; row < std::min(area.row + area.rows, shape.rows); ++row) {
      for (std::size_t col = area.col; col < std::min(area.col + area.cols, shape.cols); ++col) {
        out[row * shape.cols + col] = true;
      }
    }
  }
  if (!place) return out;

  const double least = tuning.d_max_angstrom > 0 ? std::pow(tuning.d_max_angstrom, -2) : 0;
  const double most = tuning.d_min_angstrom > 0 ? std::pow(tuning.d_min_angstrom, -2) : INFINITY;
  const double reach = tuning.ice_ring_width / 2;
  const std::vector<double> rings = ice_rings(reach > 0 ? kLastRing : 0);
  place->for_each_pixel(shape.cols, [&](std::size_t pixel, const Panel&, const Panel::Vector& ray) {
    const double at = place->inverse_square_spacing(ray);
    const auto ring = std::ranges::lower_bound(rings, at - reach);
    if (at < least || at > most || (ring != rings.end() && *ring <= at + reach)) out[pixel] = true;
  });
  return out;
}

[[gnu::always_inline]] inline void mask_blocks(const auto& blocks, std::uint16_t* counts) {
  static constexpr auto kLanes = [] {
    std::array<std::uint16_t, 16> lanes{};
    for (unsigned i = 0; i < lanes.size(); ++i) lanes[i] = 1U << i;
    return lanes;
  }();
  for (const auto [first, bits] : blocks) {
    for (const unsigned half : {0U, 16U}) {
      std::uint16_t* const own = counts + first + half;
      const auto own_bits = static_cast<std::uint16_t>(bits >> half);
#pragma GCC unroll 1
      for (unsigned i = 0; i < kLanes.size(); ++i) {
        own[i] |= static_cast<std::uint16_t>(own_bits & kLanes[i]) != 0 ? kUnknownCount : 0;
      }
    }
  }
}

[[TRAINLINE_AVX2]] void mask_with_avx2(const auto& blocks, std::uint16_t* counts) {
  mask_blocks(blocks, counts);
}

}  // namespace

std::vector<double> ice_rings(double most) {
  const auto highest = static_cast<int>(std::sqrt(most) * kIceC);
  std::vector<double> rings;
  for (int h = 0; h <= highest; ++h) {
    for (int k = 0; k <= h; ++k) {
      // The glide plane and the screw axis leave only even l where h = k.
      for (int l = 0; l <= highest; l += h == k ? 2 : 1) {
        const double at =
            4 * (h * h + h * k + k * k) / (3 * kIceA * kIceA) + l * l / (kIceC * kIceC);
        if (at > 0 && at <= most) rings.push_back(at);
      }
    }
  }
  std::ranges::sort(rings);
  return rings;
}

SearchMask::SearchMask(const Shape& shape, unsigned module, const SpotTuning& tuning,
                       const std::optional<PlacedModule>& place) {
  if (tuning.masked.empty() && !place) return;
  const std::vector<bool> out = pixels_out_of_search(shape, module, tuning, place);
  for (std::size_t pixel = 0; pixel < out.size(); ++pixel) {
    if (!out[pixel]) continue;
    const auto first = static_cast<std::uint32_t>(pixel / kBlock * kBlock);
    if (first + kBlock > out.size()) {
      beyond_.push_back(pixel);
      continue;
    }
    if (blocks_.empty() || blocks_.back().first != first) blocks_.push_back({first});
    blocks_.back().bits |= 1U << (pixel - first);
  }
}

void SearchMask::apply(std::span<std::uint16_t> counts) const {
  if (best_simd_path() == SimdPath::portable) {
    mask_blocks(blocks_, counts.data());
  } else {
    mask_with_avx2(blocks_, counts.data());
  }
  for (const std::size_t pixel : beyond_) counts[pixel] = kUnknownCount;
}

}  // namespace trainline
