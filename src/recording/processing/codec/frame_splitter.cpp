#include "processing/codec/frame_splitter.h"

#include <emmintrin.h>

#include <algorithm>

#include "processing/codec/sample.h"

namespace trainline {
namespace {

constexpr std::uint64_t kAdlerModulus = 65521;
constexpr std::size_t kStretch = Sample::kStretch;
constexpr std::array<std::uint16_t, Tile::kMostPixels> kNoOffsets{};
static_assert(FrameWords::kPartBytes % (2 * Tile::kMostPixels) == 0, "a tile lies in one part");

void append_reduced(ByteSums& sums, const ByteSums& next, std::size_t next_size) {
  sums.append(next, next_size);
  sums = {sums.plain % kAdlerModulus, sums.weighted % kAdlerModulus};
}

}  // namespace

// NOLINTNEXTLINE(*-member-init): only what is filled is read.
FrameSplitter::FrameSplitter(const Kernels& kernels, FrameWords frame,
                             std::span<const std::uint16_t> offsets, std::uint8_t* planes)
    : kernels_(kernels),
      frame_(frame),
      offsets_(offsets),
      planes_(planes),
      pixels_(frame.size() / 2) {}

Tile FrameSplitter::tile_at(std::size_t first, std::size_t most) const {
  return {frame_.at(2 * first), offsets_.empty() ? kNoOffsets.data() : offsets_.data() + first,
          std::min(most, pixels_ - first)};
}

void FrameSplitter::peek_low(std::size_t first, std::uint8_t* to) const {
  const Tile tile = tile_at(first, kStretch);
  const auto eight = [&tile](std::size_t half) {
    return _mm_sub_epi16(_mm_loadu_si128(reinterpret_cast<const __m128i*>(tile.pixels) + half),
                         _mm_loadu_si128(reinterpret_cast<const __m128i*>(tile.offsets) + half)) &
           _mm_set1_epi16(0xFF);
  };
  _mm_storeu_si128(reinterpret_cast<__m128i*>(to), _mm_packus_epi16(eight(0), eight(1)));
  // The next frame's sample would otherwise wait for memory.
  __builtin_prefetch(tile.offsets + offsets_.size() + kStretch, 0, 2);
}

void FrameSplitter::prefetch_pixel(std::size_t pixel) const {
  const Tile tile = tile_at(pixel, 1);
  __builtin_prefetch(tile.pixels, 0, 2);
  __builtin_prefetch(tile.offsets, 0, 2);
}

Tile FrameSplitter::ahead(std::size_t most_pixels) const {
  Tile tile = tile_at(done_, 0);
  tile.count = std::min(pixels_, most_pixels);
  return tile;
}

Plane FrameSplitter::split_tile(bool keeps_low) {
  const Tile tile = tile_at(done_, Tile::kMostPixels);
  std::uint8_t* low = keeps_low ? planes_ + done_ : tile_.data();
  const PlaneSums sums = kernels_.split(tile, low, planes_ + pixels_ + done_);
  append_reduced(sums_.low, sums.low, tile.count);
  append_reduced(sums_.high, sums.high, tile.count);
  done_ += tile.count;
  return {low, tile.count};
}

std::uint32_t FrameSplitter::adler32() const {
  ByteSums sums{.plain = 1};
  append_reduced(sums, sums_.low, pixels_);
  append_reduced(sums, sums_.high, pixels_);
  return sums.weighted << 16U | sums.plain;
}

}  // namespace trainline
