#include "processing/calibration/corrector.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <optional>

#include "processing/calibration/ceiling.h"
#include "processing/calibration/common_mode.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/light_sums.h"
#include "processing/calibration/narrow_values.h"
#include "processing/calibration/stage_correction.h"
#include "processing/calibration/thresholds.h"

// The loops are plain C++ that the compiler vectorises, once for each path. Their sums are of
// integers, and no multiply is fused with an add, so the vector width changes no result.
#define TRAINLINE_INLINE [[gnu::always_inline]] inline

namespace trainline {
namespace {

constexpr int kLargest = 32767;
constexpr std::size_t kBlock = 1024;  // So many pixels cannot overflow a sum.
// Adding this leaves a float's nearest integer, ties to even, in the low bits of its mantissa.
constexpr float kRounder = 12582912.0F;
constexpr std::int32_t kRounderBits = 0x4B400000;
constexpr float kNoValue = std::numeric_limits<float>::quiet_NaN();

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

TRAINLINE_INLINE void render_pixels(const Stretch& in, float photons_per_adu,
                                    float* __restrict out) {
  const auto [raw, offsets, gains, count] = in;
  for (std::size_t i = 0; i < count; ++i) {
    const std::int32_t adu = nearest(static_cast<float>(raw_at(raw, i) - offsets[i]) * gains[i]);
    out[i] = static_cast<float>(adu) * (gains[i] == 0 ? kNoValue : photons_per_adu);
  }
}

[[TRAINLINE_AVX2]] void render_pixels_avx2(const Stretch& in, float photons_per_adu, float* out) {
  render_pixels(in, photons_per_adu, out);
}

// Calls `change` on each value of a chip.
template <class Change>
TRAINLINE_INLINE void for_chip(std::int16_t* first, const Chip& chip, Change change) {
  const auto do_rows = [&](std::size_t cols) __attribute__((always_inline)) {
    for (std::size_t row = 0; row < chip.rows; ++row) {
#pragma GCC unroll 1
      for (std::size_t col = 0; col < cols; ++col) change(first[row * chip.stride + col]);
    }
  };
  // A width that is known needs no code for the rest of a vector.
  chip.cols == kChipSide ? do_rows(kChipSide) : do_rows(chip.cols);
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
    std::uint32_t clipped_for_stages = 0;
#ifndef __clang__
#pragma GCC ivdep  // The outputs overlap no input.
#endif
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
      }
      is_clipped |= static_cast<std::uint32_t>(difference + 32768) > 65535 ? stores_difference : 0;
      if constexpr (kCorrected) {
        clipped_for_stages += fit(adu) != adu ? 1 - is_clipped : 0;
        pixels.corrected[i] = static_cast<std::int16_t>(good == 0 ? kMaskedPixel : fit(adu));
      }
      clipped += is_clipped;
    }
    sums.lit += lit;
    sums.adu += lit_adu;
    sums.clipped += clipped;
    sums.clipped_for_stages += clipped_for_stages;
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

// Corrects a frame one row of chips at a time. Such a row is called a stripe.
class FrameCorrection {
 public:
  explicit FrameCorrection(const Task& task) : task_(task), plan_(task.plan) {}

  TRAINLINE_INLINE FrameSums run() {
    const std::size_t cols = plan_.shape.cols;
    for (top_ = 0; top_ < plan_.shape.rows; top_ += kChipSide) {
      rows_ = std::min(kChipSide, plan_.shape.rows - top_);
      const std::size_t at = top_ * cols;
      pixels_ = {task_.frame.part(at, rows_ * cols), task_.stripe,
                 task_.corrected == nullptr ? nullptr : task_.corrected + at,
                 task_.photons == nullptr ? nullptr : task_.photons + at};
      scale_stripe() ? finish_in_16_bits() : finish_in_32_bits();
    }
    return sums_;
  }

 private:
  // Fills the stripe with ADU. True if no pixel is clipped, and each will fit 16 bits to the end.
  TRAINLINE_INLINE bool scale_stripe() {
    const Stretch& in = pixels_.in;
    if (!has_narrow_loops(task_.path, in.count)) {
      if (plan_.common_mode) apply_constants(in.raw, in.offsets, in.gains, in.count, task_.stripe);
      return false;
    }
    const Extent extent = scale_to_narrow(task_.path, in, task_.stripe);
    const double most_common_mode = kMostCommonMode * plan_.conversion.adu_per_photon;
    return extent.largest_adu + (plan_.common_mode ? most_common_mode : 0) < kLargest &&
           (extent.highest_raw < ceiling_for(plan_.conversion.ceiling_adu, 0) ||
            extent.highest_raw < ceiling());
  }

  // Calls `change` on each value of the stripe, with the common mode of its chip.
  template <class Change>
  TRAINLINE_INLINE void with_common_mode(Change change) {
    const std::size_t cols = plan_.shape.cols;
    for (std::size_t left = 0; left < cols; left += kChipSide) {
      const Chip chip{task_.stripe + left, rows_, std::min(kChipSide, cols - left), cols};
      const CommonMode found =
          plan_.common_mode ? common_mode_of(task_.path, chip, plan_.conversion.adu_per_photon)
                            : CommonMode{};
      sums_.doubtful_chips += found.is_doubtful ? 1 : 0;
      const auto level = static_cast<std::int16_t>(found.adu);
      for_chip(task_.stripe + left, chip, [=](std::int16_t& value) { change(value, level); });
    }
  }

  TRAINLINE_INLINE void finish_in_16_bits() {
    if (plan_.common_mode) {
      with_common_mode([](std::int16_t& value, std::int16_t level) {
        value = value == kMaskedPixel ? value : static_cast<std::int16_t>(value - level);
      });
    }
    const std::span<const std::int16_t> adu(task_.stripe, pixels_.in.count);
    const auto above = static_cast<std::int16_t>(std::min(plan_.lit_above, kLargest));
    const Light light =
        count_narrow(task_.path, adu, above, plan_.photons_per_adu, pixels_.photons);
    sums_.lit += light.lit;
    sums_.adu += light.adu;
    if (pixels_.corrected != nullptr) std::ranges::copy(adu, pixels_.corrected);
    add_regions([&](std::size_t first, std::size_t count) __attribute__((always_inline)) {
      std::uint32_t sum = 0;
      for (const std::int16_t value : adu.subspan(first, count)) sum += value > above ? value : 0;
      return sum;
    });
  }

  TRAINLINE_INLINE void finish_in_32_bits() {
    with_common_mode([](std::int16_t& value, std::int16_t level) { value = level; });
    const FrameSums part = correct_into_outputs(plan_, ceiling(), pixels_);
    sums_.lit += part.lit;
    sums_.adu += part.adu;
    sums_.clipped += part.clipped;
    sums_.clipped_for_stages += part.clipped_for_stages;
    add_regions([&](std::size_t first, std::size_t count) __attribute__((always_inline)) {
      const Pixels line{pixels_.in.part(first, count), task_.stripe + first};
      return correct_pixels<false, false>(plan_, ceiling(), line).adu;
    });
  }

  // `lit_adu` sums the lit pixels in a part of one of the stripe's rows.
  template <class LitAdu>
  TRAINLINE_INLINE void add_regions(LitAdu lit_adu) {
    for (std::size_t index = 0; index < plan_.regions.size(); ++index) {
      const Region& region = plan_.regions[index];
      const std::size_t end = std::min<std::size_t>(top_ + rows_, region.row + region.rows);
      for (std::size_t row = std::max<std::size_t>(top_, region.row); row < end; ++row) {
        sums_.regions[index] += lit_adu((row - top_) * plan_.shape.cols + region.col, region.cols);
      }
    }
  }

  // It takes a pass over the frame, which few frames need.
  std::uint16_t ceiling() {
    if (ceiling_ == 0) {
      ceiling_ = ceiling_for(plan_.conversion.ceiling_adu, highest_in(task_.path, task_.raw()));
    }
    return ceiling_;
  }

  const Task& task_;
  const Corrector::Plan& plan_;
  std::size_t top_ = 0;  // Of the present stripe, as are the next two.
  std::size_t rows_ = 0;
  Pixels pixels_;
  std::uint16_t ceiling_ = 0;
  FrameSums sums_;
};

Stretch stretch_of(const Corrector::Plan& plan, std::span<const std::byte> frame,
                   unsigned position) {
  const std::size_t pixels = plan.shape.frame_pixels();
  return {frame.data(), offsets_in(plan.shape, plan.constants).data() + position * pixels,
          pixel_maps_in(plan.shape, plan.constants).gain.data(), pixels};
}

std::int16_t narrow_lit_above(const Corrector::Plan& plan) {
  return static_cast<std::int16_t>(std::min(plan.lit_above, kLargest));
}

// Nothing if the frame has values that need more than 16 bits.
std::optional<FrameSums> sums_from(const Light& light, const Task& task) {
  const Corrector::Plan& plan = task.plan;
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
      sums.regions[index] += sum_light(task.path, stretch, narrow_lit_above(plan)).adu;
    }
  }
  return sums;
}

FrameSums correct_portably(const Task& task) { return FrameCorrection(task).run(); }
[[TRAINLINE_AVX2]] FrameSums correct_with_avx2(const Task& task) {
  return FrameCorrection(task).run();
}
[[TRAINLINE_AVX512]] FrameSums correct_with_avx512(const Task& task) {
  return FrameCorrection(task).run();
}

}  // namespace

Corrector::Corrector(const Shape& shape, unsigned module, Bytes constants, Processing stored,
                     const Conversion& conversion, const Tuning& tuning, SimdPath path,
                     OldThresholds old_thresholds)
    : plan_{.shape = shape,
            .constants = std::move(constants),
            .stored = stored,
            .conversion = conversion,
            .common_mode = conversion.common_mode,
            .lit_above = static_cast<std::int32_t>(tuning.lit_photons * conversion.adu_per_photon),
            .photons_per_adu = static_cast<float>(1 / conversion.adu_per_photon),
            .regions = tuning.regions,
            .lit_photons = static_cast<float>(tuning.lit_photons)},
      path_(path) {
  check(plan_.regions.size() <= Tuning::kMostRegions, "a tuning has few regions");
  plan_.exposure = exposure_in(shape, plan_.constants);
  plan_.stage_maps = stage_maps_in(shape, plan_.constants);
  check(plan_.stage_maps || shape.stages() == 1, "gain stages have stage maps");
  if (plan_.stage_maps && old_thresholds == OldThresholds::checked) {
    unsound_cells_ = cells_with_baseless_thresholds(*plan_.stage_maps);
  }
  if (needs_only_light()) {
    plan_.unit_gains = unit_gains_in(pixel_maps_in(shape, plan_.constants).gain);
  }
  const std::span gain = pixel_maps_in(shape, plan_.constants).gain;
  for (std::uint32_t pixel = 0; !plan_.stage_maps && pixel < gain.size(); ++pixel) {
    if (gain[pixel] == 0) bad_pixels_.push_back(pixel);
  }
  // A region may date from a larger detector.
  for (Region& region : plan_.regions) {
    if (region.module != module || !region.fits(shape)) region = {};
  }
}

bool Corrector::fits(unsigned cell, GainMode mode) const {
  if (!plan_.stage_maps) return exposures_fit(plan_.exposure, mode.exposure);
  return plan_.stage_maps->for_frame(plan_.shape, cell, mode) != nullptr &&
         !(unsound_cells_.covers(cell) && unsound_cells_.at(cell, 0).front() != 0);
}

FrameSums Corrector::unmeasured() const {
  // A module that has no pedestals at all is left out of the results instead.
  if (!has_dark_frames(plan_.shape, plan_.constants)) return {};
  const auto pixels = static_cast<std::uint32_t>(plan_.shape.frame_pixels());
  return {.clipped = pixels, .uncalibrated = pixels};
}

FrameSums Corrector::correct(FrameWords frame, unsigned position, std::span<std::int16_t> corrected,
                             std::span<std::uint16_t> photons, std::optional<unsigned> cell,
                             GainMode mode) const {
  const RawFrame one{frame, position, cell, mode, corrected, photons};
  return correct_together({&one, 1}).front();
}

std::vector<FrameSums> Corrector::correct_together(std::span<const RawFrame> frames) const {
  const Shape& shape = plan_.shape;
  const std::size_t pixels = shape.frame_pixels();
  std::vector<FrameSums> sums(frames.size());
  std::vector<StageFrame> by_stage;
  std::vector<std::size_t> places;  // Of those.
  for (std::size_t i = 0; i < frames.size(); ++i) {
    const auto& [words, position, cell, mode, corrected, photons, light] = frames[i];
    check(words.size() == shape.frame_bytes() && position < shape.frames &&
              (corrected.empty() || corrected.size() == pixels) &&
              (photons.empty() || photons.size() == pixels),
          "frames are whole");
    if (!fits(cell.value_or(position), mode)) {
      std::ranges::fill(corrected, kMaskedPixel);
      std::ranges::fill(photons, kUnknownCount);
      sums[i] = unmeasured();
    } else if (plan_.stage_maps) {
      by_stage.push_back({words, cell.value_or(position), mode, {corrected, photons}});
      places.push_back(i);
    } else {
      sums[i] = correct_with_bad_cells(frames[i]);
    }
  }
  const std::vector<FrameSums> found = correct_by_stage(plan_, path_, by_stage);
  for (std::size_t i = 0; i < found.size(); ++i) sums[places[i]] = found[i];
  return sums;
}

bool Corrector::takes_parts() const { return plan_.stage_maps && goes_by_parts(plan_); }

bool Corrector::needs_only_light() const {
  return !plan_.stage_maps && plan_.stored != Processing::photons && !plan_.common_mode;
}

bool Corrector::goes_by_light(unsigned position) const {
  return needs_only_light() && bad_cells_in(plan_.shape, plan_.constants, position).empty();
}

Light Corrector::light_in(std::span<const std::byte> frame, unsigned position, std::size_t first,
                          std::size_t count) const {
  const Stretch all = stretch_of(plan_, frame, position);
  // The words of a further plane are no pixels.
  const Stretch tile = all.part(first, std::min(count, all.count - std::min(first, all.count)));
  if (tile.count == 0) return {};
  std::span unit_gains(plan_.unit_gains);
  if (!unit_gains.empty()) {
    unit_gains = unit_gains.subspan(first / kWordPixels, tile.count / kWordPixels);
  }
  return sum_light(path_, tile, unit_gains, narrow_lit_above(plan_));
}

FrameSums Corrector::correct_with_bad_cells(const RawFrame& given) const {
  const auto& [frame, position, cell, mode, corrected, photons, light] = given;
  const Shape& shape = plan_.shape;
  const std::size_t pixels = shape.frame_pixels();
  const std::span<const std::uint32_t> bad_cells = bad_cells_in(shape, plan_.constants, position);
  if (bad_cells.empty()) return correct_one_stage(given);

  // In a copy of the frame, the bad cells read as dark.
  thread_local std::vector<std::uint16_t> mended;
  mended.resize(pixels);
  std::memcpy(mended.data(), frame.whole().data(), frame.size());
  const std::span<const std::uint16_t> offsets = offsets_in(shape, plan_.constants);
  for (const std::uint32_t at : bad_cells) mended[at % pixels] = offsets[at];
  const FrameSums sums = correct_one_stage(
      {std::as_bytes(std::span(mended)), position, cell, mode, corrected, photons});
  for (const std::uint32_t at : bad_cells) {
    if (!corrected.empty()) corrected[at % pixels] = kMaskedPixel;
    if (!photons.empty()) photons[at % pixels] = kUnknownCount;
  }
  return sums;
}

void Corrector::remove_masked(std::vector<std::size_t>& pixels, FrameWords frame, unsigned position,
                              std::optional<unsigned> cell, GainMode mode) const {
  if (!fits(cell.value_or(position), mode)) return pixels.clear();
  if (plan_.stage_maps)
    return remove_masked_by_stage(plan_, {frame, cell.value_or(position), mode}, pixels);
  const std::span gain = pixel_maps_in(plan_.shape, plan_.constants).gain;
  const std::span bad_cells = bad_cells_in(plan_.shape, plan_.constants, position);
  std::erase_if(pixels, [&](std::size_t pixel) {
    return gain[pixel] == 0 ||
           std::ranges::binary_search(bad_cells, position * gain.size() + pixel);
  });
}

void Corrector::render(std::span<const std::byte> frame, unsigned position, std::span<float> out,
                       std::optional<unsigned> cell, GainMode mode) const {
  const Shape& shape = plan_.shape;
  check(frame.size() == shape.frame_bytes() && position < shape.frames &&
            out.size() == shape.frame_pixels(),
        "frames are whole");
  if (!fits(cell.value_or(position), mode)) {
    std::ranges::fill(out, kNoValue);
    return;
  }
  if (plan_.stage_maps) {
    Plan plain = plan_;
    plain.common_mode = false;
    const StageFrame one{frame, cell.value_or(position), mode, {.calibrated = out}};
    correct_by_stage(plain, path_, {&one, 1});
    return;
  }
  const std::span offsets = offsets_in(shape, plan_.constants).subspan(position * out.size());
  const std::span gain = pixel_maps_in(shape, plan_.constants).gain;
  const Stretch in{frame.data(), offsets.data(), gain.data(), out.size()};
  path_ == SimdPath::portable ? render_pixels(in, plan_.photons_per_adu, out.data())
                              : render_pixels_avx2(in, plan_.photons_per_adu, out.data());
  for (const std::uint32_t at : bad_cells_in(shape, plan_.constants, position)) {
    out[at % out.size()] = kNoValue;
  }
  const std::uint16_t highest = highest_in(path_, frame);
  const std::uint16_t ceiling = ceiling_for(plan_.conversion.ceiling_adu, highest);
  for (std::size_t i = 0; highest >= ceiling && i < out.size(); ++i) {
    if (raw_at(frame.data(), i) >= ceiling) out[i] = kNoValue;
  }
}

FrameSums Corrector::correct_one_stage(const RawFrame& given) const {
  const auto& [frame, position, cell, mode, corrected, photons, light] = given;
  const Shape& shape = plan_.shape;
  const std::size_t pixels = shape.frame_pixels();
  thread_local Bytes stripe;
  if (const std::size_t size = kChipSide * shape.cols * 2; stripe.size() < size) {
    stripe = Bytes::allocate(size);
  }
  const Task task{plan_,
                  path_,
                  stretch_of(plan_, frame.whole(), position),
                  reinterpret_cast<std::int16_t*>(stripe.data()),
                  corrected.empty() ? nullptr : corrected.data(),
                  photons.empty() ? nullptr : photons.data()};
  if (corrected.empty() && photons.empty() && needs_only_light()) {
    const Light all = light != nullptr ? *light : light_in(frame.whole(), position, 0, pixels);
    if (const auto sums = sums_from(all, task)) return *sums;
  }
  const FrameSums sums = path_ == SimdPath::avx512 ? correct_with_avx512(task)
                         : path_ == SimdPath::avx2 ? correct_with_avx2(task)
                                                   : correct_portably(task);
  if (photons.empty()) return sums;
  for (const std::uint32_t pixel : bad_pixels_) photons[pixel] = kUnknownCount;
  return sums;
}

}  // namespace trainline
