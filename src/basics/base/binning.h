#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/shape.h"

namespace trainline {

// Equal bins of q = 4π sin θ / λ, in 1/Å.
struct Binning {
  static constexpr std::uint32_t kMostBins = 16384;

  double q_min = 0;
  double q_max = 0;
  std::uint32_t bins = 0;
  // 1 if the beam is polarised along x, -1 along y, and 0 if not at all. None: no correction.
  std::optional<double> polarisation;

  // With more, a module's sums could be larger than its frame.
  static std::uint32_t most_bins(const Shape& shape) {
    return std::clamp<std::size_t>(shape.frame_pixels() / 4, 1, kMostBins);
  }
  [[nodiscard]] bool fits(const Shape& shape) const {
    return bins > 0 && bins <= most_bins(shape) && 0 <= q_min && q_min < q_max;
  }
  [[nodiscard]] std::vector<double> middles() const {
    std::vector<double> all(bins);
    for (std::uint32_t bin = 0; bin < bins; ++bin)
      all[bin] = q_min + (q_max - q_min) * (bin + 0.5) / bins;
    return all;
  }
  bool operator==(const Binning&) const = default;
};

}  // namespace trainline
