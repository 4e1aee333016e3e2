#include "processing/calibration/median_gain.h"

#include <algorithm>
#include <cmath>
#include <iterator>

#include "processing/calibration/stage_maps.h"

namespace trainline {

double median_adu_per_photon(const Shape& shape, const Conversion& conversion,
                             const Bytes& constants) {
  const std::optional<StageMaps> maps = stage_maps_in(shape, constants);
  if (!maps || maps->modes[0].gain.cells == 0) return conversion.adu_per_photon;
  const auto& normal = maps->modes[0];
  std::vector<float> gains;
  std::ranges::copy_if(normal.gain.at(0, 0), std::back_inserter(gains),
                       [](float it) { return !std::isnan(it); });
  if (gains.empty()) return conversion.adu_per_photon;
  const auto median = gains.begin() + std::ssize(gains) / 2;
  std::ranges::nth_element(gains, median);
  return *median / normal.scale(shape.gain_stages, conversion);
}

}  // namespace trainline
