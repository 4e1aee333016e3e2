#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/image_series.h"
#include "base/shape.h"
#include "base/tuning.h"
#include "processing/module/summary.h"

namespace trainline {

// What the pixels of one module's plain frames (plain_codec.h) mean. Frames may have any alignment.
// Any number of threads may use one at once.
class PlainValues {
 public:
  // A `series` adds its mask and its highest valid count.
  PlainValues(const Shape& shape, unsigned module, const std::optional<ImageSeries>& series);

  [[nodiscard]] const Shape& shape() const { return shape_; }

  // A counter's pixels are NaN where they are masked or saturated. Others are as they are.
  void render(std::span<const std::byte> frame, std::span<float> out) const;
  // The same of a chunk. False if it does not decode.
  [[nodiscard]] bool render_chunk(std::span<const std::byte> chunk, std::span<float> out) const;

  // Fills in a counter's lit pixels, their photons, the regions, and the saturated pixels.
  void measure(std::span<const std::byte> frame, const Tuning& tuning, FrameSummary& summary) const;
  // A counter's frame as find_spots takes it. A count that is too high for that becomes the
  // highest.
  void narrow(std::span<const std::byte> frame, std::span<std::uint16_t> counts) const;

 private:
  struct Stretch {
    std::size_t first = 0;
    std::size_t end = 0;
  };

  // Calls `use(first, end)` for each part of `within` that is not masked.
  template <class Use>
  void for_unmasked(Stretch within, Use use) const;

  Shape shape_;
  unsigned module_;
  std::uint32_t saturation_ = 0;  // 0 if none is known.
  std::vector<Stretch> masked_;   // Rising, and apart.
};

}  // namespace trainline
