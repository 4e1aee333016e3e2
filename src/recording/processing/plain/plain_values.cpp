#include "processing/plain/plain_values.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>

#include "base/pixel_type.h"
#include "processing/plain/plain_codec.h"

// The loops are plain C++ that the compiler vectorises.
namespace trainline {
namespace {

constexpr float kNotCounted = std::numeric_limits<float>::quiet_NaN();
constexpr float kMostFloatPhotons = 1e9F;  // So that their sums fit.
constexpr float kFloatSteps = 1024;        // Floats are summed in whole steps, in any order.

template <class Pixel>
Pixel value_at(const std::byte* frame, std::size_t index) {
  Pixel value{};
  std::memcpy(&value, frame + index * sizeof value, sizeof value);
  return value;
}

// The highest count that is not saturated.
template <class Pixel>
Pixel highest_valid(std::uint32_t saturation) {
  constexpr Pixel kMost = std::numeric_limits<Pixel>::max();
  const bool is_lower =
      saturation != 0 && static_cast<double>(saturation) < static_cast<double>(kMost);
  return is_lower ? static_cast<Pixel>(saturation) : kMost;
}

bool lies_in(const PixelArea& area, const Shape& shape) {
  return std::uint64_t{area.row} + area.rows <= shape.rows &&
         std::uint64_t{area.col} + area.cols <= shape.cols;
}

struct CountedLight {
  std::uint32_t lit = 0;
  std::uint32_t saturated = 0;
  double photons = 0;  // In lit pixels.
};

template <class Pixel>
void add_light(const std::byte* frame, std::size_t first, std::size_t end, double lit_photons,
               Pixel highest, CountedLight& light) {
  constexpr bool kIsFloat = std::is_floating_point_v<Pixel>;
  const auto above =
      static_cast<Pixel>(std::min<double>(lit_photons, std::numeric_limits<Pixel>::max()));
  std::uint32_t lit = 0;
  std::uint32_t saturated = 0;
  std::uint64_t sum = 0;
  for (std::size_t i = first; i < end; ++i) {
    const auto value = value_at<Pixel>(frame, i);
    const Pixel count = is_count(value) ? value : Pixel{};
    const Pixel lit_count = count > above ? count : Pixel{};
    lit += count > above ? 1 : 0;
    saturated += count > highest ? 1 : 0;
    if constexpr (kIsFloat) {
      sum += static_cast<std::int64_t>(std::min(lit_count, kMostFloatPhotons) * kFloatSteps);
    } else {
      sum += lit_count;
    }
  }
  light.lit += lit;
  light.saturated += saturated;
  light.photons += static_cast<double>(sum) / (kIsFloat ? kFloatSteps : 1);
}

}  // namespace

PlainValues::PlainValues(const Shape& shape, unsigned module,
                         const std::optional<ImageSeries>& series)
    : shape_(shape), module_(module) {
  if (!series) return;
  saturation_ = series->saturation;
  std::vector<Stretch> lines;
  for (const PixelArea& area : series->masked) {
    if (area.module != module || !lies_in(area, shape)) continue;
    for (std::size_t row = area.row; row < area.row + area.rows; ++row) {
      const std::size_t first = row * shape.cols + area.col;
      lines.push_back({first, first + area.cols});
    }
  }
  std::ranges::sort(lines, {}, &Stretch::first);
  for (const Stretch& line : lines) {
    if (masked_.empty() || line.first > masked_.back().end) masked_.push_back(line);
    masked_.back().end = std::max(masked_.back().end, line.end);
  }
}

template <class Use>
void PlainValues::for_unmasked(Stretch within, Use use) const {
  auto next = std::ranges::upper_bound(masked_, within.first, {}, &Stretch::end);
  for (; next != masked_.end() && next->first < within.end; ++next) {
    if (within.first < next->first) use(within.first, next->first);
    within.first = next->end;
  }
  if (within.first < within.end) use(within.first, within.end);
}

void PlainValues::render(std::span<const std::byte> frame, std::span<float> out) const {
  check(frame.size() == shape_.frame_bytes() && out.size() == shape_.frame_pixels(),
        "frames are whole");
  with_pixel_type(shape_.pixel, [&]<class Pixel>(Pixel) {
    const Pixel highest = highest_valid<Pixel>(saturation_);
    const bool takes_any = !shape_.counts_photons;
    const std::byte* const pixels = frame.data();
    for (std::size_t i = 0; i < out.size(); ++i) {
      const auto value = value_at<Pixel>(pixels, i);
      out[i] = takes_any || (is_count(value) && value <= highest) ? static_cast<float>(value)
                                                                  : kNotCounted;
    }
  });
  for (const auto& [first, end] : masked_)
    std::ranges::fill(out.subspan(first, end - first), kNotCounted);
}

bool PlainValues::render_chunk(std::span<const std::byte> chunk, std::span<float> out) const {
  const std::span frame = decode_plain(shape_, chunk);
  if (!frame.empty()) render(frame, out);
  return !frame.empty();
}

void PlainValues::measure(std::span<const std::byte> frame, const Tuning& tuning,
                          FrameSummary& summary) const {
  check(frame.size() == shape_.frame_bytes(), "frames are whole");
  const auto add = [&](Stretch stretch, CountedLight& light) {
    with_pixel_type(shape_.pixel, [&]<class Pixel>(Pixel) {
      for_unmasked(stretch, [&](std::size_t first, std::size_t end) {
        add_light(frame.data(), first, end, tuning.lit_photons, highest_valid<Pixel>(saturation_),
                  light);
      });
    });
  };
  CountedLight whole;
  add({0, shape_.frame_pixels()}, whole);
  summary.lit = whole.lit;
  summary.adu = std::llround(whole.photons);
  summary.clipped = whole.saturated;
  for (const Region& region : tuning.regions) {
    CountedLight part;
    const std::size_t rows = region.module == module_ && region.fits(shape_) ? region.rows : 0;
    for (std::size_t row = region.row; row < region.row + rows; ++row) {
      const std::size_t first = row * shape_.cols + region.col;
      add({first, first + region.cols}, part);
    }
    summary.regions.push_back(std::llround(part.photons));
  }
}

void PlainValues::narrow(std::span<const std::byte> frame, std::span<std::uint16_t> counts) const {
  check(frame.size() == shape_.frame_bytes() && counts.size() == shape_.frame_pixels(),
        "frames are whole");
  with_pixel_type(shape_.pixel, [&]<class Pixel>(Pixel) {
    constexpr auto kHighest =
        static_cast<Pixel>(std::min<double>(kUnknownCount - 1, std::numeric_limits<Pixel>::max()));
    const std::byte* const pixels = frame.data();
    for (std::size_t i = 0; i < counts.size(); ++i) {
      const auto value = value_at<Pixel>(pixels, i);
      Pixel count = is_count(value) ? std::min(value, kHighest) : Pixel{};
      if constexpr (std::is_floating_point_v<Pixel>) count = std::nearbyint(count);
      counts[i] = is_count(value) ? static_cast<std::uint16_t>(count) : kUnknownCount;
    }
  });
  for (const auto& [first, end] : masked_) {
    std::ranges::fill(counts.subspan(first, end - first), kUnknownCount);
  }
}

}  // namespace trainline
