#include "processing/scattering/module_curve.h"

#include <algorithm>
#include <limits>

namespace trainline {

void join_curves(std::span<const ModuleCurve* const> modules, std::span<float> intensity) {
  thread_local std::vector<float> weights;
  weights.assign(intensity.size(), 0);
  std::ranges::fill(intensity, 0.0F);
  for (const ModuleCurve* curve : modules) {
    const std::size_t first = std::min<std::size_t>(curve->first_bin, intensity.size());
    const std::size_t count =
        std::min({curve->photons.size(), curve->weights.size(), intensity.size() - first});
    for (std::size_t at = 0; at < count; ++at) {
      intensity[first + at] += curve->photons[at];
      weights[first + at] += curve->weights[at];
    }
  }
  for (std::size_t bin = 0; bin < intensity.size(); ++bin) {
    intensity[bin] =
        weights[bin] > 0 ? intensity[bin] / weights[bin] : std::numeric_limits<float>::quiet_NaN();
  }
}

}  // namespace trainline
