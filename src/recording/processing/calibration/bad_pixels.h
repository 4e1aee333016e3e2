#pragma once

#include <cstdint>
#include <span>

namespace trainline {

// Sets kBadOffset or kBadNoise for each pixel whose dark level or noise is more than six sigmas
// from the module's median. Sigma is estimated from the median deviation, which bad pixels do not
// move.
void mask_dark_outliers(std::span<const float> levels, std::span<const float> noise,
                        std::span<std::uint32_t> mask);

}  // namespace trainline
