#include "processing/constants.h"

#include <emmintrin.h>

#include <algorithm>
#include <stdexcept>
#include <vector>

#include "processing/piece.h"

namespace trainline {
namespace {

constexpr std::size_t kTilePixels = 256;  // So that a tile of every train stays in L1 cache.

// In SSE2, which every x86-64 CPU has, because GCC turns the plain loop into branches.
void order_tiles(std::uint16_t* lower, std::uint16_t* upper) {
#pragma GCC unroll 8
  for (std::size_t i = 0; i < kTilePixels; i += sizeof(__m128i) / 2) {
    auto* const lowers = reinterpret_cast<__m128i*>(lower + i);
    auto* const uppers = reinterpret_cast<__m128i*>(upper + i);
    const __m128i a = _mm_loadu_si128(lowers);
    const __m128i b = _mm_loadu_si128(uppers);
    const __m128i excess = _mm_subs_epu16(a, b);
    _mm_storeu_si128(lowers, _mm_sub_epi16(a, excess));
    _mm_storeu_si128(uppers, _mm_add_epi16(b, excess));
  }
}

// Sorts each pixel of a tile across `frames` frames with Batcher's odd-even merge sort, whose
// comparisons do not depend on the data and so run on many pixels at once.
void sort_across(std::uint16_t* first, std::size_t stride, std::size_t frames) {
  for (std::size_t run = 1; run < frames; run *= 2) {
    for (std::size_t gap = run; gap > 0; gap /= 2) {
      for (std::size_t start = gap % run; start + gap < frames; start += 2 * gap) {
        for (std::size_t a = start; a < start + gap && a + gap < frames; ++a) {
          if ((a ^ (a + gap)) >= 2 * run) continue;
          order_tiles(first + a * stride, first + (a + gap) * stride);
        }
      }
    }
  }
}

void take_medians(std::uint16_t* samples, std::size_t stride, std::size_t frames,
                  std::span<std::uint16_t> medians) {
  for (std::size_t tile = 0; tile < medians.size(); tile += kTilePixels) {
    const std::size_t count = std::min(kTilePixels, medians.size() - tile);
    sort_across(samples + tile, stride, frames);
    const std::uint16_t* below = samples + (frames - 1) / 2 * stride + tile;
    const std::uint16_t* above = samples + frames / 2 * stride + tile;
    for (std::size_t i = 0; i < count; ++i) {
      const unsigned sum = below[i] + above[i];
      medians[tile + i] = (sum + (sum >> 1U & 1U)) / 2;
    }
  }
}

// For each frame position, its chunk in each piece that has one.
std::vector<std::vector<Bytes>> chunks_by_position(const Shape& shape,
                                                   std::span<const Bytes> pieces) {
  std::vector<std::vector<Bytes>> chunks(shape.frames);
  for (const Bytes& piece : pieces) {
    const auto index = read_piece_index(piece.span(), piece.size());
    if (!index) throw std::runtime_error("a piece of the dark run has no valid index");
    if (index->constants_crc != 0) throw std::runtime_error("a piece of the dark run is not raw");
    for (const Chunk& chunk : index->chunks) {
      if (chunk.position >= shape.frames) {
        throw std::runtime_error("a piece of the dark run has too many frames");
      }
      chunks[chunk.position].push_back(piece.slice(chunk.offset, chunk.size));
    }
  }
  return chunks;
}

}  // namespace

std::size_t constants_bytes(const Shape& shape) { return shape.fragment_bytes(); }

Bytes compute_constants(const Shape& shape, std::span<const Bytes> dark_pieces) {
  const auto chunks = chunks_by_position(shape, dark_pieces);
  const std::size_t pixels = shape.frame_pixels();
  // The padding completes the last tile, and keeps frames out of each other's cache sets.
  const std::size_t stride = pixels + kTilePixels;
  std::vector<std::uint16_t> samples(dark_pieces.size() * stride);
  Bytes constants = Bytes::allocate(constants_bytes(shape));
  auto* offsets = reinterpret_cast<std::uint16_t*>(constants.data());

  for (const std::vector<Bytes>& frames : chunks) {
    for (std::size_t i = 0; i < frames.size(); ++i) {
      if (!decode_chunk(frames[i].span(), std::span(samples).subspan(i * stride, pixels))) {
        throw std::runtime_error("a frame of the dark run does not decode");
      }
    }
    if (frames.empty()) {
      std::fill_n(offsets, pixels, 0);
    } else {
      take_medians(samples.data(), stride, frames.size(), {offsets, pixels});
    }
    offsets += pixels;
  }
  return constants;
}

std::span<const std::uint16_t> offsets_in(const Shape& shape, const Bytes& constants) {
  check(constants.size() >= shape.fragment_bytes(), "constants hold every offset");
  return {reinterpret_cast<const std::uint16_t*>(constants.data()),
          shape.frames * shape.frame_pixels()};
}

}  // namespace trainline
