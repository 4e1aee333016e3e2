#include "base/spots.h"

#include <fmt/core.h>

namespace trainline {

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
  return {};
}

}  // namespace trainline
