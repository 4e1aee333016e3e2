#include "processing/codec/frame_splitter.h"

#include <emmintrin.h>

#include <algorithm>

#include "base/check.h"

namespace trainline {
namespace {

constexpr std::uint64_t kAdlerModulus = 65521;
constexpr std::size_t kStretch = Sample::kStretch;
constexpr std::array<std::uint16_t, Tile::kMostPixels> kNoOffsets{};

void append_reduced(ByteSums& sums, const ByteSums& next, std::size_t next_size) {
  sums.append(next, next_size);
  sums = {sums.plain % kAdlerModulus, sums.weighted % kAdlerModulus};
}

}  // namespace

FrameSplitter::FrameSplitter(const Kernels& kernels, std::span<const std::byte> frame,
                             std::span<const std::uint16_t> offsets, std::uint8_t* planes)
    : kernels_(kernels),
      frame_(frame.data()),
      offsets_(offsets),
      planes_(planes),
      pixels_(frame.size() / 2) {}

Tile FrameSplitter::tile_at(std::size_t first, std::size_t most) const {
  return {frame_ + 2 * first, offsets_.empty() ? kNoOffsets.data() : offsets_.data() + first,
          std::min(most, pixels_ - first)};
}

// NOLINTNEXTLINE(*-member-init): only what is filled is read.
FrameSplitter::Samples::Samples(const FrameSplitter& frame, std::size_t size, std::size_t turn)
    : size_(std::min(size, frame.pixels_) / kStretch * kStretch) {
  check(size <= Sample::kFullSize, "a sample is small");
  if (size_ == 0) return;
  // Each stretch lies in its own share of the frame, at a place that wanders over the columns.
  const std::size_t share = frame.pixels_ / size_;
  turn %= share;
  for (std::size_t n = 0; n < size_ / kStretch; ++n) {
    std::size_t place = turn + ((static_cast<std::uint32_t>(n * 0x9E3779B9) * share) >> 32U);
    if (place >= share) place -= share;
    const Tile tile = frame.tile_at((n * share + place) * kStretch, kStretch);
    const auto eight = [&tile](std::size_t first) {
      return _mm_sub_epi16(_mm_loadu_si128(reinterpret_cast<const __m128i*>(tile.pixels) + first),
                           _mm_loadu_si128(reinterpret_cast<const __m128i*>(tile.offsets) + first));
    };
    const __m128i a = eight(0);
    const __m128i b = eight(1);
    const __m128i low_byte = _mm_set1_epi16(0xFF);
    _mm_storeu_si128(reinterpret_cast<__m128i*>(low_.data()) + n,
                     _mm_packus_epi16(a & low_byte, b & low_byte));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(high_.data()) + n,
                     _mm_packus_epi16(_mm_srli_epi16(a, 8), _mm_srli_epi16(b, 8)));
    // The next frame's sample would otherwise wait for memory.
    __builtin_prefetch(tile.offsets + frame.offsets_.size() + kStretch, 0, 2);
  }
}

Tile FrameSplitter::ahead() const {
  Tile tile = tile_at(done_, 0);
  tile.count = std::min(pixels_, Tile::kMostPixels);
  return tile;
}

Plane FrameSplitter::split_tile() {
  const Tile tile = tile_at(done_, Tile::kMostPixels);
  std::uint8_t* low = planes_ + done_;
  const PlaneSums sums = kernels_.split(tile, low, low + pixels_);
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
