#pragma once

#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "processing/piece.h"

namespace trainline {

using Pixels = std::vector<std::uint16_t>;

inline Pixels uniform_pixels(std::size_t count, unsigned seed) {
  std::mt19937 random(seed);
  Pixels pixels(count);
  for (auto& pixel : pixels) pixel = random();
  return pixels;
}

inline Pixels gaussian_pixels(std::size_t count, double mean, double sigma, unsigned seed) {
  std::mt19937 random(seed);
  std::normal_distribution<double> normal(mean, sigma);
  Pixels pixels(count);
  for (auto& pixel : pixels) pixel = std::lround(normal(random));
  return pixels;
}

inline Bytes bytes_of(const Pixels& pixels) {
  return Bytes::copy_of(std::as_bytes(std::span(pixels)));
}

inline Bytes piece_of(const Shape& shape, const Pixels& pixels, const Bytes& constants = {}) {
  PieceWriter writer(shape, constants, 77);
  for (std::size_t at = 0; at < pixels.size(); at += shape.frame_pixels()) {
    writer.add_frame(std::as_bytes(std::span(pixels).subspan(at, shape.frame_pixels())));
  }
  writer.finish();
  return writer.bytes();
}

}  // namespace trainline
