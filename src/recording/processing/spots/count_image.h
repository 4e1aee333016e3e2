#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "base/shape.h"

// What the steps of the spot finder share. Their loops are plain C++ that the compiler vectorises,
// once for each path.
namespace trainline::spot_finding {

using Index = std::ptrdiff_t;

// One module's photon counts. Whatever lies beyond its edges is masked.
struct CountImage {
  std::span<const std::uint16_t> counts;
  Index rows = 0, cols = 0;

  [[nodiscard]] std::span<const std::uint16_t> row(Index index) const {
    return counts.subspan(index * cols, cols);
  }
};

// A rectangle of an image. Only one that reaches over an edge is copied.
template <Index kRows, Index kCols>
class Cutout {
 public:
  // NOLINTNEXTLINE(*-member-init): `copy_` is read only once it is filled.
  [[gnu::always_inline]] Cutout(const CountImage& image, Index top, Index left) {
    if (top >= 0 && left >= 0 && top + kRows <= image.rows && left + kCols <= image.cols) {
      first_ = &image.counts[top * image.cols + left];
      stride_ = image.cols;
      return;
    }
    copy_.fill(kUnknownCount);
    const Index begin = std::max<Index>(left, 0), end = std::min(left + kCols, image.cols);
    for (Index row = std::max<Index>(top, 0); row < std::min(top + kRows, image.rows); ++row) {
      std::copy_n(&image.row(row)[begin], end - begin, &copy_[(row - top) * kCols + begin - left]);
    }
  }
  Cutout(const Cutout&) = delete;
  Cutout& operator=(const Cutout&) = delete;
  ~Cutout() = default;

  [[nodiscard]] const std::uint16_t* row(Index index) const { return first_ + index * stride_; }

 private:
  std::array<std::uint16_t, kRows * kCols> copy_;
  const std::uint16_t* first_ = copy_.data();
  Index stride_ = kCols;
};

// A bit for each pixel of an image, and of a margin around it.
class PixelSet {
 public:
  static constexpr Index kMargin = 8;

  void clear(const CountImage& image) {
    row_words_ = (image.cols + kMargin + 63) / 64;
    words_.assign((image.rows + 2 * kMargin) * row_words_, 0);
  }

  // These two take up to 32 pixels of a row, the first in the lowest bit.
  void add(Index row, Index col, std::uint32_t bits) {
    const Index at = place(row, col);
    const std::uint64_t word = word_at(at) | std::uint64_t{bits} << at % 8;
    std::memcpy(reinterpret_cast<char*>(words_.data()) + at / 8, &word, sizeof word);
  }
  [[nodiscard]] std::uint32_t from(Index row, Index col) const {
    const Index at = place(row, col);
    return word_at(at) >> at % 8;
  }

  [[nodiscard]] std::span<const std::uint64_t> words_of(Index row) const {
    return std::span(words_).subspan((row + kMargin) * row_words_, row_words_);
  }

 private:
  [[nodiscard]] Index place(Index row, Index col) const {
    return (row + kMargin) * row_words_ * 64 + col;
  }
  [[nodiscard]] std::uint64_t word_at(std::size_t place) const {
    std::uint64_t word = 0;
    std::memcpy(&word, reinterpret_cast<const char*>(words_.data()) + place / 8, sizeof word);
    return word;
  }

  Index row_words_ = 0;
  std::vector<std::uint64_t> words_;
};

}  // namespace trainline::spot_finding
