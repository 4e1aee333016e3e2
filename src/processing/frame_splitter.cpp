#include "processing/frame_splitter.h"

#include <algorithm>
#include <cstring>

namespace trainline {
namespace {

constexpr std::uint64_t kAdlerModulus = 65521;
constexpr std::size_t kStretch = 16;  // Pixels in a row of a sample.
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

FrameSplitter::Samples FrameSplitter::sample(std::size_t size) const {
  const std::size_t stretches = std::min(size, pixels_) / kStretch;
  Samples samples;
  if (stretches == 0) return samples;
  // Each stretch lies in its own share of the frame, at a place that wanders over the columns.
  const std::size_t share = pixels_ / kStretch / stretches;
  const auto stretch = [&](std::size_t n) {
    const std::size_t place = (static_cast<std::uint32_t>(n * 0x9E3779B9) * share) >> 32U;
    return tile_at((n * share + place) * kStretch, kStretch);
  };
  for (std::size_t n = 0; n < stretches; ++n) {
    __builtin_prefetch(stretch(n).pixels);
    __builtin_prefetch(stretch(n).offsets);
  }
  unsigned low_changes = 0;
  unsigned high_changes = 0;
  for (std::size_t n = 0; n < stretches; ++n) {
    const Tile tile = stretch(n);
    std::array<std::uint16_t, kStretch> values{};
    std::memcpy(values.data(), tile.pixels, sizeof values);
    for (std::size_t i = 0; i < kStretch; ++i) values[i] -= tile.offsets[i];
    unsigned previous = values[0];
    for (const unsigned value : values) {
      ++samples.low.counts[value & 0xFFU];
      ++samples.high.counts[value >> 8U];
      low_changes += ((value ^ previous) & 0xFFU) != 0;
      high_changes += (value ^ previous) > 0xFFU;
      previous = value;
    }
  }
  samples.low.changes = low_changes;
  samples.high.changes = high_changes;
  samples.low.size = samples.high.size = stretches * kStretch;
  return samples;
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
