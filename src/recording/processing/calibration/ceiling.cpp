#include "processing/calibration/ceiling.h"

#include <algorithm>
#include <cstring>

// The loops are plain C++ that the compiler vectorises. AVX2 already reads as fast as the cache
// delivers, so there is no AVX-512 variant.
namespace trainline {
namespace {

[[gnu::always_inline]] inline std::uint16_t pixel_at(std::span<const std::byte> frame,
                                                     std::size_t index) {
  std::uint16_t pixel = 0;
  std::memcpy(&pixel, frame.data() + 2 * index, 2);
  return pixel;
}

[[gnu::always_inline]] inline std::uint16_t find_highest(std::span<const std::byte> frame) {
  std::uint16_t highest = 0;
  for (std::size_t i = 0; i < frame.size() / 2; ++i) {
    highest = std::max(highest, pixel_at(frame, i));
  }
  return highest;
}

[[TRAINLINE_AVX2]] std::uint16_t find_highest_with_avx2(std::span<const std::byte> frame) {
  return find_highest(frame);
}

}  // namespace

std::uint16_t highest_in(SimdPath path, std::span<const std::byte> frame) {
  return path == SimdPath::portable ? find_highest(frame) : find_highest_with_avx2(frame);
}

std::uint32_t count_at_ceiling(SimdPath path, std::span<const std::byte> frame,
                               std::uint16_t ceiling, std::span<const float> gains) {
  constexpr std::size_t kBlockPixels = 512;  // Most blocks have no such pixel.
  const std::size_t pixels = frame.size() / 2;
  std::uint32_t count = 0;
  for (std::size_t first = 0; first < pixels; first += kBlockPixels) {
    const std::size_t end = std::min(pixels, first + kBlockPixels);
    if (highest_in(path, frame.subspan(2 * first, 2 * (end - first))) < ceiling) continue;
    if (gains.empty()) {
      for (std::size_t i = first; i < end; ++i) count += pixel_at(frame, i) >= ceiling ? 1 : 0;
      continue;
    }
    for (std::size_t i = first; i < end; ++i) {
      count += static_cast<int>(pixel_at(frame, i) >= ceiling) & static_cast<int>(gains[i] != 0);
    }
  }
  return count;
}

}  // namespace trainline
