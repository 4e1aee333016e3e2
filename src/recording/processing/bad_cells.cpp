#include "processing/bad_cells.h"

#include <algorithm>
#include <cmath>

namespace trainline {
namespace {

constexpr std::size_t kLeastFrames = 8;
constexpr std::size_t kSampledPixels = 1024;
// With less noise than this, in ADU, a good cell can give the same value in every frame.
constexpr int kLeastSpreadForStuck = 4;

}  // namespace

std::vector<std::uint32_t> find_bad_cells(const std::uint16_t* sorted, std::size_t stride,
                                          std::size_t frames, std::size_t pixels) {
  if (frames < kLeastFrames) return {};
  const auto rank = [&](std::size_t index) { return sorted + index * stride; };
  // From the lower quartile to the median. Stray light raises only the upper values.
  const auto spread = [quartile = rank((frames - 1) / 4), median = rank(frames / 2)](
                          std::size_t i) { return median[i] - quartile[i]; };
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
    if (spread(i) > most || (can_tell_stuck && rank(0)[i] == rank(frames - 1)[i])) bad.push_back(i);
  }
  return bad;
}

}  // namespace trainline
