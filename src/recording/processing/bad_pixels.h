#pragma once

#include <cstdint>
#include <span>

namespace trainline {

// Sets `bit` in the mask of each pixel whose value is more than six standard deviations from the
// module's median. The deviation is estimated robustly, and taken to be at least `least_sigma`.
void mask_outliers(std::span<const float> values, double least_sigma, std::uint32_t bit,
                   std::span<std::uint32_t> mask);

}  // namespace trainline
