#include "processing/corrector.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <optional>

#include "processing/ceiling.h"
#include "processing/common_mode.h"
#include "processing/constants.h"
#include "processing/glance.h"

// The loops are plain C++ that the compiler vectorises, once for each path. Their sums are of
// integers, and no multiply is fused with an add, so the vector width changes no result.
#define TRAINLINE_INLINE [[gnu::always_inline]] inline

namespace trainline {
namespace {

constexpr int kLargest = 32767;
constexpr std::size_t kBlock = 1024;  // So many pixels cannot overflow a sum.
constexpr unsigned kFramesToRepayUnitGains = 8;
// Adding this leaves a float's nearest integer, ties to even, in the low bits of its mantissa.
constexpr float kRounder = 12582912.0F;
constexpr std::int32_t kRounderBits = 0x4B400000;

TRAINLINE_INLINE std::int32_t nearest(float value) {
  return std::bit_cast<std::int32_t>(value + kRounder) - kRounderBits;
}

// A stretch of a frame on its way through the correction.
struct Pixels {
  Stretch in;
  const std::int16_t* common_modes = nullptr;  // Of each pixel's chip.
  std::int16_t* corrected = nullptr;
  std::uint16_t* photons = nullptr;
};

TRAINLINE_INLINE std::int32_t raw_at(const std::byte* raw, std::size_t index) {
  std::uint16_t pixel = 0;
  std::memcpy(&pixel, raw + 2 * index, 2);
  return pixel;
}

TRAINLINE_INLINE std::int32_t fit(std::int32_t adu) {
  return std::min(std::max(adu, -kLargest), kLargest);
}

// In 16 bits, which is enough for the dim pixels that show the common mode.
TRAINLINE_INLINE void apply_constants(const std::byte* __restrict raw,
                                      const std::uint16_t* __restrict offsets,
                                      const float* __restrict gains, std::size_t count,
                                      std::int16_t* __restrict out) {
  for (std::size_t i = 0; i < count; ++i) {
    const std::int32_t adu = nearest(static_cast<float>(raw_at(raw, i) - offsets[i]) * gains[i]);
    out[i] = static_cast<std::int16_t>(std::bit_cast<std::int32_t>(gains[i]) == 0 ? kMaskedPixel
                                                                                  : fit(adu));
  }
}

// Leaves in `stripe`, for each pixel of this row of chips, the common mode of its chip.
TRAINLINE_INLINE void find_common_modes(SimdPath path, const Corrector::Plan& plan,
                                        const Stretch& in, std::int16_t* stripe) {
  apply_constants(in.raw, in.offsets, in.gains, in.count, stripe);
  const std::size_t cols = plan.shape.cols;
  const std::size_t rows = in.count / cols;
  for (std::size_t left = 0; left < cols; left += kChipSide) {
    const Chip chip{stripe + left, rows, std::min(kChipSide, cols - left), cols};
    const auto level =
        static_cast<std::int16_t>(common_mode_of(path, chip, plan.conversion.adu_per_photon));
    const auto fill = [&](std::size_t width) __attribute__((always_inline)) {
      for (std::size_t row = 0; row < rows; ++row) {
        std::fill_n(stripe + row * cols + left, width, level);
      }
    };
    chip.cols == kChipSide ? fill(kChipSide) : fill(chip.cols);
  }
}

// The whole correction, in 32 bits. Gains are at most 50, so no step can overflow.
template <bool kCorrected, bool kPhotons>
TRAINLINE_INLINE FrameSums correct_pixels(const Corrector::Plan& plan, std::int32_t ceiling,
                                          const Pixels& pixels) {
  const auto [raw, offsets, gains, count] = pixels.in;
  const std::int32_t lit_above = plan.lit_above;
  const float photons_per_adu = plan.photons_per_adu;
  const std::int32_t stores_difference = plan.stored == Processing::offset ? 1 : 0;
  FrameSums sums;
  for (std::size_t first = 0; first < count; first += kBlock) {
    const std::size_t end = std::min(count, first + kBlock);
    std::uint32_t lit = 0;
    std::uint32_t lit_adu = 0;
    std::uint32_t clipped = 0;
#pragma GCC ivdep
    for (std::size_t i = first; i < end; ++i) {
      const std::int32_t pixel = raw_at(raw, i);
      const std::int32_t difference = pixel - offsets[i];
      const std::int32_t good = std::bit_cast<std::int32_t>(gains[i]) == 0 ? 0 : -1;
      const std::int32_t adu =
          (nearest(static_cast<float>(difference) * gains[i]) - pixels.common_modes[i]) & good;
      lit += adu > lit_above ? 1 : 0;
      lit_adu += adu > lit_above ? adu : 0;
      std::int32_t is_clipped = (pixel & good) >= ceiling ? 1 : 0;
      if constexpr (kPhotons) {
        const std::int32_t photons = nearest(static_cast<float>(adu) * photons_per_adu);
        is_clipped |= photons >= kUnknownCount ? 1 : 0;
        pixels.photons[i] = is_clipped != 0 ? kUnknownCount : std::max(photons, 0);
      } else {
        is_clipped |=
            static_cast<std::uint32_t>(difference + 32768) > 65535 ? stores_difference : 0;
      }
      if constexpr (kCorrected) {
        is_clipped |= fit(adu) != adu ? 1 : 0;
        pixels.corrected[i] = static_cast<std::int16_t>(good == 0 ? kMaskedPixel : fit(adu));
      }
      clipped += is_clipped;
    }
    sums.lit += lit;
    sums.adu += lit_adu;
    sums.clipped += clipped;
  }
  return sums;
}

TRAINLINE_INLINE FrameSums correct_into_outputs(const Corrector::Plan& plan, std::int32_t ceiling,
                                                const Pixels& pixels) {
  if (pixels.photons != nullptr) {
    return pixels.corrected != nullptr ? correct_pixels<true, true>(plan, ceiling, pixels)
                                       : correct_pixels<false, true>(plan, ceiling, pixels);
  }
  return pixels.corrected != nullptr ? correct_pixels<true, false>(plan, ceiling, pixels)
                                     : correct_pixels<false, false>(plan, ceiling, pixels);
}

struct Task {
  const Corrector::Plan& plan;
  SimdPath path;
  Stretch frame;
  std::int16_t* stripe;
  std::int16_t* corrected;
  std::uint16_t* photons;

  [[nodiscard]] std::span<const std::byte> raw() const { return {frame.raw, 2 * frame.count}; }
};

TRAINLINE_INLINE FrameSums correct_frame(const Task& task) {
  const Corrector::Plan& plan = task.plan;
  const std::size_t cols = plan.shape.cols;
  const std::int32_t ceiling =
      ceiling_for(plan.conversion.ceiling_adu, highest_in(task.path, task.raw()));
  if (!plan.common_mode) std::fill_n(task.stripe, kChipSide * cols, 0);
  FrameSums sums;
  for (std::size_t top = 0; top < plan.shape.rows; top += kChipSide) {
    const std::size_t rows = std::min(kChipSide, plan.shape.rows - top);
    const std::size_t at = top * cols;
    const Stretch in = task.frame.part(at, rows * cols);
    if (plan.common_mode) find_common_modes(task.path, plan, in, task.stripe);
    const FrameSums part = correct_into_outputs(
        plan, ceiling,
        {in, task.stripe, task.corrected == nullptr ? nullptr : task.corrected + at,
         task.photons == nullptr ? nullptr : task.photons + at});
    sums.lit += part.lit;
    sums.adu += part.adu;
    sums.clipped += part.clipped;
    for (std::size_t index = 0; index < plan.regions.size(); ++index) {
      const Region& region = plan.regions[index];
      const std::size_t end = std::min<std::size_t>(top + rows, region.row + region.rows);
      for (std::size_t row = std::max<std::size_t>(top, region.row); row < end; ++row) {
        const std::size_t first = (row - top) * cols + region.col;
        const Pixels line{in.part(first, region.cols), task.stripe + first};
        sums.regions[index] += correct_pixels<false, false>(plan, ceiling, line).adu;
      }
    }
  }
  return sums;
}

// Nothing if the frame has values that need more than 16 bits.
std::optional<FrameSums> glance_at_frame(const Task& task) {
  const Corrector::Plan& plan = task.plan;
  const auto lit_above = static_cast<std::int16_t>(std::min(plan.lit_above, kLargest));
  const Light light = glance(task.path, task.frame, plan.unit_gains, lit_above);
  if (light.extreme) return std::nullopt;
  FrameSums sums{.lit = static_cast<std::uint32_t>(light.lit), .adu = light.adu};
  const std::uint16_t ceiling = ceiling_for(plan.conversion.ceiling_adu, light.highest);
  if (light.highest >= ceiling) {
    sums.clipped =
        count_at_ceiling(task.path, task.raw(), ceiling, {task.frame.gains, task.frame.count});
  }
  for (std::size_t index = 0; index < plan.regions.size(); ++index) {
    const Region& region = plan.regions[index];
    for (std::size_t row = region.row; row < region.row + region.rows; ++row) {
      const Stretch stretch = task.frame.part(row * plan.shape.cols + region.col, region.cols);
      sums.regions[index] += glance(task.path, stretch, lit_above).adu;
    }
  }
  return sums;
}

FrameSums correct_portably(const Task& task) { return correct_frame(task); }
[[TRAINLINE_AVX2]] FrameSums correct_with_avx2(const Task& task) { return correct_frame(task); }
[[TRAINLINE_AVX512]] FrameSums correct_with_avx512(const Task& task) { return correct_frame(task); }

}  // namespace

Corrector::Corrector(const Shape& shape, unsigned module, Bytes constants, Processing stored,
                     const Conversion& conversion, const Tuning& tuning, SimdPath path)
    : plan_{.shape = shape,
            .constants = std::move(constants),
            .stored = stored,
            .conversion = conversion,
            .common_mode = stored == Processing::photons && conversion.common_mode,
            .lit_above = static_cast<std::int32_t>(tuning.lit_photons * conversion.adu_per_photon),
            .photons_per_adu = static_cast<float>(1 / conversion.adu_per_photon),
            .regions = tuning.regions},
      path_(path) {
  check(plan_.regions.size() <= Tuning::kMostRegions, "a tuning has few regions");
  if (shape.frames >= kFramesToRepayUnitGains && stored != Processing::photons) {
    plan_.unit_gains = unit_gains_in(pixel_maps_in(shape, plan_.constants).gain);
  }
  // A region may date from a larger detector.
  for (Region& region : plan_.regions) {
    if (region.module != module || !region.fits(shape)) region = {};
  }
}

FrameSums Corrector::correct(std::span<const std::byte> frame, unsigned position,
                             std::span<std::int16_t> corrected,
                             std::span<std::uint16_t> photons) const {
  const Shape& shape = plan_.shape;
  const std::size_t pixels = shape.frame_pixels();
  check(frame.size() == 2 * pixels && position < shape.frames &&
            (corrected.empty() || corrected.size() == pixels) &&
            (photons.empty() || photons.size() == pixels),
        "frames are whole");
  thread_local Bytes stripe;
  if (const std::size_t size = kChipSide * shape.cols * 2; stripe.size() < size) {
    stripe = Bytes::allocate(size);
  }
  const Task task{plan_,
                  path_,
                  {frame.data(), offsets_in(shape, plan_.constants).data() + position * pixels,
                   pixel_maps_in(shape, plan_.constants).gain.data(), pixels},
                  reinterpret_cast<std::int16_t*>(stripe.data()),
                  corrected.empty() ? nullptr : corrected.data(),
                  photons.empty() ? nullptr : photons.data()};
  if (corrected.empty() && photons.empty() && plan_.stored != Processing::photons) {
    if (const auto sums = glance_at_frame(task)) return *sums;
  }
  if (path_ == SimdPath::avx512) return correct_with_avx512(task);
  return path_ == SimdPath::avx2 ? correct_with_avx2(task) : correct_portably(task);
}

}  // namespace trainline
