#include "processing/corrector.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <optional>

#include "processing/constants.h"
#include "processing/glance.h"

// The loops are plain C++ that the compiler vectorises, once for each path. Their sums are of
// integers, and no multiply is fused with an add, so the vector width changes no result.
#define TRAINLINE_INLINE [[gnu::always_inline]] inline

namespace trainline {
namespace {

constexpr std::size_t kChipSide = 64;
constexpr int kLargest = 32767;
constexpr std::size_t kBlock = 32768;  // So many pixels cannot overflow a sum.
constexpr unsigned kFramesToRepayUnitGains = 8;
// Adding this leaves a float's nearest integer, ties to even, in the low bits of its mantissa.
constexpr float kRounder = 12582912.0F;
constexpr std::int32_t kRounderBits = 0x4B400000;

TRAINLINE_INLINE std::int32_t nearest(float value) {
  return std::bit_cast<std::int32_t>(value + kRounder) - kRounderBits;
}

// Returns how many values do not fit the stored type. Gains are under 64, so `nearest` has room.
template <bool kStoresCorrected>
TRAINLINE_INLINE unsigned apply_constants(const std::byte* __restrict raw,
                                          const std::uint16_t* __restrict offsets,
                                          const float* __restrict gains, std::size_t count,
                                          std::int16_t* __restrict out) {
  unsigned clipped = 0;
  for (std::size_t i = 0; i < count; ++i) {
    std::uint16_t pixel = 0;
    std::memcpy(&pixel, raw + 2 * i, 2);
    const std::int32_t difference = pixel - offsets[i];
    const std::int32_t scaled = nearest(static_cast<float>(difference) * gains[i]);
    const std::int32_t fitted = std::min(std::max(scaled, -kLargest), kLargest);
    clipped += kStoresCorrected ? fitted != scaled
                                : static_cast<std::uint32_t>(difference + 32768) > 65535U;
    out[i] = static_cast<std::int16_t>(std::bit_cast<std::int32_t>(gains[i]) == 0 ? kMaskedPixel
                                                                                  : fitted);
  }
  return clipped;
}

struct Chip {
  std::int16_t* first;
  std::size_t rows;
  std::size_t cols;
  std::size_t stride;
};

TRAINLINE_INLINE unsigned count_up_to(const Chip& chip, int bound) {
  const auto limit = static_cast<std::int16_t>(bound);
  std::array<std::uint16_t, kChipSide> counts{};
  const auto add_rows = [&](std::size_t cols) __attribute__((always_inline)) {
    for (std::size_t row = 0; row < chip.rows; ++row) {
      const std::int16_t* values = chip.first + row * chip.stride;
#pragma GCC unroll 1
      for (std::size_t col = 0; col < cols; ++col) counts[col] += values[col] <= limit;
    }
  };
  // A width that is known lets the counts stay in registers.
  chip.cols == kChipSide ? add_rows(kChipSide) : add_rows(chip.cols);
  std::uint16_t total = 0;
  for (const std::uint16_t count : counts) total += count;
  return total;
}

// The lower median of the good pixels, found by counting. It is nearly always close to zero.
TRAINLINE_INLINE int median_of(const Chip& chip) {
  const unsigned masked = count_up_to(chip, kMaskedPixel);
  const auto good = static_cast<unsigned>(chip.rows * chip.cols - masked);
  if (good == 0) return 0;
  const unsigned wanted = masked + (good + 1) / 2;
  int below = kMaskedPixel;  // Too few pixels are at or under this,
  int above = kLargest;      // and enough are at or under this.
  for (int probe = 0, step = 4; above - below > 1; step = std::min(step * 4, kLargest)) {
    if (count_up_to(chip, probe) >= wanted) {
      above = probe;
      probe = std::max(above - step, below + (above - below) / 2);
    } else {
      below = probe;
      probe = std::min(below + step, below + (above - below) / 2);
    }
  }
  return above;
}

// Returns how many values no longer fit.
TRAINLINE_INLINE unsigned subtract(const Chip& chip, int level) {
  if (level == 0) return 0;
  const auto least = static_cast<std::int16_t>(std::max(-kLargest, level - kLargest));
  const auto most = static_cast<std::int16_t>(std::min(kLargest, level + kLargest));
  std::array<std::uint16_t, kChipSide> clipped{};
  const auto do_rows = [&](std::size_t cols) __attribute__((always_inline)) {
    for (std::size_t row = 0; row < chip.rows; ++row) {
      std::int16_t* values = chip.first + row * chip.stride;
#pragma GCC unroll 1
      for (std::size_t col = 0; col < cols; ++col) {
        const std::int16_t value = values[col];
        const std::int16_t fitted = std::min(std::max(value, least), most);
        const bool good = value != kMaskedPixel;
        clipped[col] += static_cast<int>(good) & static_cast<int>(fitted != value);
        values[col] = good ? static_cast<std::int16_t>(fitted - level) : value;
      }
    }
  };
  chip.cols == kChipSide ? do_rows(kChipSide) : do_rows(chip.cols);
  std::uint16_t total = 0;
  for (const std::uint16_t count : clipped) total += count;
  return total;
}

TRAINLINE_INLINE Light measure(const std::int16_t* values, std::size_t count, std::int16_t above) {
  Light light;
  for (std::size_t first = 0; first < count; first += kBlock) {
    const std::size_t end = std::min(count, first + kBlock);
    std::uint16_t lit = 0;
    std::int32_t adu = 0;
    for (std::size_t i = first; i < end; ++i) {
      const auto is_lit = static_cast<std::int16_t>(values[i] > above);
      lit += is_lit;
      adu += values[i] * is_lit;
    }
    light.lit += lit;
    light.adu += adu;
  }
  return light;
}

TRAINLINE_INLINE void count_photons(const std::int16_t* __restrict values, std::size_t count,
                                    float photons_per_adu, std::uint16_t* __restrict out) {
  for (std::size_t i = 0; i < count; ++i) {
    out[i] = std::max(nearest(static_cast<float>(values[i]) * photons_per_adu), 0);
  }
}

struct Task {
  const Corrector::Plan& plan;
  const std::byte* raw;
  const std::uint16_t* offsets;
  const float* gains;
  std::int16_t* stripe;
  std::int16_t* corrected;
  std::uint16_t* photons;
};

TRAINLINE_INLINE FrameSums correct_frame(const Task& task) {
  const Corrector::Plan& plan = task.plan;
  const std::size_t cols = plan.shape.cols;
  std::int16_t* const stripe = task.stripe;
  FrameSums sums;
  for (std::size_t top = 0; top < plan.shape.rows; top += kChipSide) {
    const std::size_t rows = std::min(kChipSide, plan.shape.rows - top);
    const std::size_t at = top * cols;
    const std::size_t count = rows * cols;
    const std::byte* raw = task.raw + 2 * at;
    sums.clipped +=
        plan.stored == Processing::photons
            ? apply_constants<true>(raw, task.offsets + at, task.gains + at, count, stripe)
            : apply_constants<false>(raw, task.offsets + at, task.gains + at, count, stripe);
    for (std::size_t left = 0; plan.common_mode && left < cols; left += kChipSide) {
      const Chip chip{stripe + left, rows, std::min(kChipSide, cols - left), cols};
      sums.clipped += subtract(chip, median_of(chip));
    }
    const Light light = measure(stripe, count, plan.lit_above);
    sums.lit += light.lit;
    sums.adu += light.adu;
    for (std::size_t index = 0; index < plan.regions.size(); ++index) {
      const Region& region = plan.regions[index];
      const std::size_t end = std::min<std::size_t>(top + rows, region.row + region.rows);
      for (std::size_t row = std::max<std::size_t>(top, region.row); row < end; ++row) {
        sums.regions[index] +=
            measure(stripe + (row - top) * cols + region.col, region.cols, plan.lit_above).adu;
      }
    }
    if (task.corrected != nullptr) std::copy_n(stripe, count, task.corrected + at);
    if (task.photons != nullptr) {
      count_photons(stripe, count, plan.photons_per_adu, task.photons + at);
    }
  }
  if (plan.stored == Processing::raw) sums.clipped = 0;
  return sums;
}

// Nothing if some values may have to be counted as clipped.
std::optional<FrameSums> glance_at_frame(SimdPath path, const Task& task) {
  const Corrector::Plan& plan = task.plan;
  const Stretch frame{task.raw, task.offsets, task.gains, plan.shape.frame_pixels()};
  Light light = glance(path, frame, plan.unit_gains, plan.lit_above);
  if (light.extreme && plan.stored != Processing::raw) return std::nullopt;
  if (light.extreme && !plan.unit_gains.empty()) light = glance(path, frame, plan.lit_above);
  FrameSums sums{.lit = static_cast<std::uint32_t>(light.lit), .adu = light.adu};
  for (std::size_t index = 0; index < plan.regions.size(); ++index) {
    const Region& region = plan.regions[index];
    for (std::size_t row = region.row; row < region.row + region.rows; ++row) {
      const Stretch stretch = frame.part(row * plan.shape.cols + region.col, region.cols);
      sums.regions[index] += glance(path, stretch, plan.lit_above).adu;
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
            .common_mode = stored == Processing::photons && conversion.common_mode,
            .lit_above = static_cast<std::int16_t>(
                std::min<double>(tuning.lit_photons * conversion.adu_per_photon, kLargest)),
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
                  frame.data(),
                  offsets_in(shape, plan_.constants).data() + position * pixels,
                  pixel_maps_in(shape, plan_.constants).gain.data(),
                  reinterpret_cast<std::int16_t*>(stripe.data()),
                  corrected.empty() ? nullptr : corrected.data(),
                  photons.empty() ? nullptr : photons.data()};
  if (corrected.empty() && photons.empty() && plan_.stored != Processing::photons) {
    if (const auto sums = glance_at_frame(path_, task)) return *sums;
  }
  if (path_ == SimdPath::avx512) return correct_with_avx512(task);
  return path_ == SimdPath::avx2 ? correct_with_avx2(task) : correct_portably(task);
}

}  // namespace trainline
