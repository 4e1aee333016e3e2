#pragma once

#include <cstdint>
#include <span>

#include "processing/codec/blocks.h"
#include "processing/codec/kernels.h"
#include "processing/codec/sample.h"

namespace trainline {

// Turns a frame into its two planes, a tile at a time, so that the caller can work on one tile
// while the next arrives from memory.
class FrameSplitter {
 public:
  class Samples {
   public:
    // Of at most `size` pixels, up to Sample::kFullSize. It needs no tile to have been split.
    // Each `turn` looks at the pixels that follow those of the turn before.
    Samples(const FrameSplitter& frame, std::size_t size, std::size_t turn);

    [[nodiscard]] Sample low() const { return Sample({low_.data(), size_}); }
    [[nodiscard]] Sample high() const { return Sample({high_.data(), size_}); }

   private:
    std::size_t size_;
    std::array<std::uint8_t, Sample::kFullSize> low_;
    std::array<std::uint8_t, Sample::kFullSize> high_;
  };

  // `offsets` may be empty. `planes` has room for the frame.
  FrameSplitter(const Kernels& kernels, std::span<const std::byte> frame,
                std::span<const std::uint16_t> offsets, std::uint8_t* planes);

  [[nodiscard]] bool finished() const { return done_ == pixels_; }
  // What to prefetch: the next tile, or after the last one the memory that follows, where the next
  // frame and its offsets usually lie.
  [[nodiscard]] Tile ahead() const;
  // Returns the tile's low bytes.
  Plane split_tile();

  // These three are whole once it has finished.
  [[nodiscard]] Plane low() const { return {planes_, pixels_}; }
  [[nodiscard]] Plane high() const { return {planes_ + pixels_, pixels_}; }
  [[nodiscard]] std::uint32_t adler32() const;

 private:
  [[nodiscard]] Tile tile_at(std::size_t first, std::size_t most) const;

  const Kernels& kernels_;
  const std::byte* frame_;
  std::span<const std::uint16_t> offsets_;
  std::uint8_t* planes_;
  std::size_t pixels_;
  std::size_t done_ = 0;
  PlaneSums sums_;
};

}  // namespace trainline
