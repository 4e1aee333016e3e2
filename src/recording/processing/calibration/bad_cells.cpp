#include "processing/calibration/bad_cells.h"

#include <algorithm>
#include <cmath>

namespace trainline {
namespace {

constexpr std::size_t kLeastFrames = 8;
constexpr std::size_t kSampledPixels = 1024;
// With less noise than this, in ADU, a good cell can give the same value in every frame.
constexpr int kLeastSpreadForStuck = 4;

template <class Spread, class IsStuck>
std::vector<std::uint32_t> find_unusual(std::size_t frames, std::size_t pixels, Spread spread,
                                        IsStuck is_stuck) {
  if (frames < kLeastFrames) return {};
  std::vector<int> some;
  for (std::size_t i = 0; i < pixels; i += (pixels / kSampledPixels) | 1U)
    some.push_back(spread(i));
  const auto usual = some.begin() + std::ssize(some) / 2;
  std::ranges::nth_element(some, usual);
  // The fewer the frames, the more a good cell's spread varies.
  const auto most = static_cast<int>((*usual + 1) * (1 + 16 / std::sqrt(frames)));
  const bool can_tell_stuck = *usual >= kLeastSpreadForStuck;

  std::vector<std::uint32_t> bad;
  for (std::size_t i = 0; i < pixels; ++i) {
    if (spread(i) > most || (can_tell_stuck && is_stuck(i))) bad.push_back(i);
  }
  return bad;
}

}  // namespace

std::vector<std::uint32_t> find_bad_cells(const std::uint16_t* sorted, std::size_t stride,
                                          std::size_t frames, std::size_t pixels) {
  const auto rank = [&](std::size_t index) { return sorted + index * stride; };
  // From the lower quartile to the median. Stray light raises only the upper values.
  return find_unusual(
      frames, pixels,
      [&](std::size_t i) { return rank(frames / 2)[i] - rank((frames - 1) / 4)[i]; },
      [&](std::size_t i) { return rank(0)[i] == rank(frames - 1)[i]; });
}

std::vector<std::uint32_t> find_bad_cells(std::span<const float> noise, std::size_t frames) {
  return find_unusual(
      frames, noise.size(), [&](std::size_t i) { return static_cast<int>(noise[i]); },
      [&](std::size_t i) { return noise[i] == 0; });
}

}  // namespace trainline
