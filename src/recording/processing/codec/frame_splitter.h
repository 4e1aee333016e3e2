#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/frame_words.h"
#include "processing/codec/blocks.h"
#include "processing/codec/kernels.h"

namespace trainline {

// Turns a frame into its two planes, a tile at a time, so that the caller can work on one tile
// while the next arrives from memory.
class FrameSplitter {
 public:
  // `offsets` may be empty. `planes` has room for the frame.
  FrameSplitter(const Kernels& kernels, FrameWords frame, std::span<const std::uint16_t> offsets,
                std::uint8_t* planes);

  // The low bytes of Sample::kStretch pixels, which need not have been split.
  void peek_low(std::size_t first, std::uint8_t* to) const;
  void prefetch_pixel(std::size_t pixel) const;
  // What to prefetch: the next pixels, or after the last tile the memory that follows, where the
  // next frame and its offsets usually lie.
  [[nodiscard]] Tile ahead(std::size_t most_pixels) const;
  // Returns the tile's low bytes. Unless it keeps them in `low()`, the next tile's replace them,
  // which spares the cache.
  Plane split_tile(bool keeps_low);

  // These three are whole once all tiles are split.
  [[nodiscard]] Plane low() const { return {planes_, pixels_}; }
  [[nodiscard]] Plane high() const { return {planes_ + pixels_, pixels_}; }
  [[nodiscard]] std::uint32_t adler32() const;

 private:
  [[nodiscard]] Tile tile_at(std::size_t first, std::size_t most) const;

  const Kernels& kernels_;
  FrameWords frame_;
  std::span<const std::uint16_t> offsets_;
  std::uint8_t* planes_;
  std::size_t pixels_;
  std::size_t done_ = 0;
  PlaneSums sums_;
  alignas(64) std::array<std::uint8_t, Tile::kMostPixels> tile_;
};

}  // namespace trainline
