#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "base/frame_words.h"
#include "base/simd.h"
#include "processing/codec/planner.h"

namespace trainline {

// A chunk is one frame as HDF5's shuffle and deflate filters store it: a zlib stream of all the
// pixels' low bytes, then all their high bytes.

// No chunk is larger, whatever its pixels.
std::size_t max_chunk_bytes(std::size_t pixels);

// Writes chunks without searching for repeats, which noise does not have. Each segment of a plane
// (blocks.h) gets the method that suits it. A new encoder is cheap. It learns its codes from
// the frames that it is given, so the same frames in the same order give the same chunks, on every
// path. Each chunk can be decoded alone.
class ChunkEncoder {
 public:
  explicit ChunkEncoder(SimdPath path = best_simd_path()) : kernels_(&kernels_for(path)) {}

  // How far past max_chunk_bytes `encode` may scribble.
  static std::size_t slack_bytes(std::size_t pixels);

  // Is called for each tile in turn, while its pixels and offsets are in L1 cache.
  using OnTile = std::function<void(std::size_t first, std::size_t count)>;

  // Stores (frame - offsets) mod 65536, or the frame itself if `offsets` is empty. Returns the
  // chunk's size.
  std::size_t encode(FrameWords frame, std::span<const std::uint16_t> offsets,
                     std::span<std::byte> out, const OnTile& on_tile = {});

 private:
  const Kernels* kernels_;
  Planner low_planner_;
  Planner high_planner_;
  std::size_t frames_ = 0;
};

// These take any zlib stream. For many chunks, ChunkDecoder is faster.
// False if the chunk does not inflate to exactly `planes`.
bool inflate_chunk(std::span<const std::byte> chunk, std::span<std::uint8_t> planes);
// False if the chunk does not decode to exactly `pixels`.
bool decode_chunk(std::span<const std::byte> chunk, std::span<std::uint16_t> pixels);

}  // namespace trainline
