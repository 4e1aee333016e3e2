#pragma once

#include "base/tuning.h"

namespace trainline {

// Common mode shows in the peaks of whole photons, and whole ADU cannot show closer ones than this.
inline constexpr double kLeastAduForCommonMode = 8;

// So a detector that counts photons has none subtracted, and its runs do not say otherwise.
inline Conversion with_feasible_common_mode(Conversion conversion) {
  conversion.common_mode =
      conversion.common_mode && conversion.adu_per_photon >= kLeastAduForCommonMode;
  return conversion;
}

}  // namespace trainline
