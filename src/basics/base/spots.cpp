#include "base/spots.h"

#include <fmt/format.h>

namespace trainline {

std::string SpotTuning::left_out() const {
  std::vector<std::string> parts;
  if (d_min_angstrom != 0) parts.push_back(fmt::format("spacings under {:g} Å", d_min_angstrom));
  if (d_max_angstrom != 0) parts.push_back(fmt::format("spacings over {:g} Å", d_max_angstrom));
  if (ice_ring_width != 0) parts.push_back(fmt::format("ice rings {:g} wide", ice_ring_width));
  for (const PixelArea& it : masked) {
    parts.push_back(fmt::format("{},{}:{},{}:{}", it.module, it.row, it.row + it.rows, it.col,
                                it.col + it.cols));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

std::string SpotTuning::flaw() const {
  const auto within = [](double value, double most) { return value >= 1 && value <= most; };
  if (!within(min_spots, kMostSpots)) {
    return fmt::format("a hit must need from 1 to {} spots", kMostSpots);
  }
  if (!within(min_pixels, kMostPixels)) {
    return fmt::format("a spot must need from 1 to {} pixels", kMostPixels);
  }
  if (!within(sigma, 1000)) return "the spots' sigma must be from 1 to 1000";
  if (!within(dispersion, 1000)) return "the spots' dispersion must be from 1 to 1000";
  const auto is_spacing = [](double d) { return d == 0 || (d >= 0.1 && d <= 100'000); };
  if (!is_spacing(d_min_angstrom) || !is_spacing(d_max_angstrom)) {
    return "a limit of resolution must be from 0.1 to 100000 Å, or 0 for none";
  }
  if (d_max_angstrom != 0 && d_min_angstrom >= d_max_angstrom) {
    return fmt::format("the least spacing, {:g} Å, must be less than the greatest, {:g} Å",
                       d_min_angstrom, d_max_angstrom);
  }
  if (!(ice_ring_width >= 0 && ice_ring_width <= 0.02)) {
    return "the width of ice rings is in 1/d², and must be at most 0.02 per square ångström";
  }
  if (masked.size() > kMostAreas) {
    return fmt::format("the search can leave out at most {} rectangles", kMostAreas);
  }
  return {};
}

}  // namespace trainline
