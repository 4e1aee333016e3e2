#include "processing/calibration/bad_pixels.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "processing/calibration/constants.h"

namespace trainline {
namespace {

constexpr double kSigmas = 6;
// In ADU. Without these, a detector whose pixels are nearly all alike would lose the rest.
constexpr double kLeastOffsetSigma = 10;
constexpr double kLeastNoiseSigma = 0.25;
constexpr double kSigmaPerMedianDeviation = 1.4826;  // For a normal distribution.

double lower_median(std::vector<double> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

void mask_outliers(std::span<const float> values, double least_sigma, std::uint32_t bit,
                   std::span<std::uint32_t> mask) {
  std::vector<double> deviations(values.begin(), values.end());
  const double median = lower_median(deviations);
  for (double& deviation : deviations) deviation = std::abs(deviation - median);
  const double sigma = std::max(least_sigma, kSigmaPerMedianDeviation * lower_median(deviations));
  for (std::size_t i = 0; i < values.size(); ++i) {
    if (deviations[i] > kSigmas * sigma) mask[i] |= bit;
  }
}

}  // namespace

void mask_dark_outliers(std::span<const float> levels, std::span<const float> noise,
                        std::span<std::uint32_t> mask) {
  mask_outliers(levels, kLeastOffsetSigma, kBadOffset, mask);
  mask_outliers(noise, kLeastNoiseSigma, kBadNoise, mask);
}

}  // namespace trainline
