#pragma once

#include <array>

#include "v4/gain_mode.h"
#include "v4/shape.h"

namespace trainline::v4 {

// The typical gain of each stage of a detector that has gain stages, in ADU a keV.
inline std::array<double, 3> nominal_gains(GainStages kind) {
  if (kind == GainStages::jungfrau) return {41, -1.439, -0.1145};
  constexpr double kFirst = 66 / 9.0;  // 66 ADU for a photon of 9 keV.
  return {kFirst, kFirst / 35, kFirst / 35 / 4.5};
}

// Fixed in a later stage, the amplifier works in another way, for which there are no constants.
inline bool can_be_calibrated(GainMode mode) {
  return mode.switching <= GainMode::Switching::fixed_0;
}

inline double photon_kev(double wavelength_angstrom) { return 12.398419843 / wavelength_angstrom; }

}  // namespace trainline::v4
