#include "console/picture.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/check.h"

namespace trainline::console {
namespace {

constexpr unsigned kStack = 4;
constexpr unsigned kQuadrants = 4;
constexpr unsigned kGap = 3;  // Between modules, in the picture's pixels.
constexpr float kNoValue = std::numeric_limits<float>::quiet_NaN();

struct Seat {
  bool left = false;
  bool below = false;
  unsigned layer = 0;  // Counted from the beam.
};

Seat seat_of(unsigned module) {
  const unsigned stack = module / kStack;
  const unsigned quadrant = stack % kQuadrants;
  return {quadrant == 1 || quadrant == 2, quadrant >= 2,
          stack / kQuadrants * kStack + module % kStack};
}

unsigned bins(unsigned pixels, unsigned bin) { return (pixels + bin - 1) / bin; }

float mean_of_bin(const Shape& shape, const float* module, unsigned row, unsigned col,
                  unsigned bin) {
  double sum = 0;
  unsigned count = 0;
  for (std::size_t r = row; r < std::min(row + bin, shape.rows); ++r) {
    for (std::size_t c = col; c < std::min(col + bin, shape.cols); ++c) {
      const float value = module[r * shape.cols + c];
      if (std::isnan(value)) continue;
      sum += value;
      ++count;
    }
  }
  return count == 0 ? kNoValue : static_cast<float>(sum / count);
}

}  // namespace

Picture assemble(const Shape& shape, std::span<const float> frame, unsigned longest_side) {
  check(frame.size() == shape.modules * shape.frame_pixels(), "a frame has all modules");
  unsigned above = 0;
  unsigned below = 0;
  unsigned columns = 1;
  for (unsigned module = 0; module < shape.modules; ++module) {
    const Seat seat = seat_of(module);
    unsigned& layers = seat.below ? below : above;
    layers = std::max(layers, seat.layer + 1);
    if (seat.left) columns = 2;
  }

  Picture picture;
  unsigned length = 0;
  unsigned thickness = 0;
  for (;; ++picture.bin) {
    length = bins(shape.rows, picture.bin);
    thickness = bins(shape.cols, picture.bin);
    picture.width = columns * (length + kGap) - kGap;
    picture.height = (above + below) * (thickness + kGap) - kGap;
    if (std::max(picture.width, picture.height) <= longest_side || length * thickness == 1) break;
  }

  picture.pixels.assign(std::size_t{picture.width} * picture.height, kNoValue);
  for (unsigned module = 0; module < shape.modules; ++module) {
    const Seat seat = seat_of(module);
    const unsigned top =
        (seat.below ? above + seat.layer : above - 1 - seat.layer) * (thickness + kGap);
    const float* const source = frame.data() + module * shape.frame_pixels();
    for (unsigned along = 0; along < length; ++along) {
      const unsigned x = seat.left ? length - 1 - along : picture.width - length + along;
      for (unsigned across = 0; across < thickness; ++across) {
        const unsigned y = top + (seat.below ? across : thickness - 1 - across);
        picture.pixels[std::size_t{y} * picture.width + x] =
            mean_of_bin(shape, source, along * picture.bin, across * picture.bin, picture.bin);
      }
    }
  }
  return picture;
}

}  // namespace trainline::console
