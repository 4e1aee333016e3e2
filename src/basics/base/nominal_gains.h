#pragma once

#include <array>

#include "base/gain_mode.h"
#include "base/shape.h"

namespace trainline {

// The typical gain of each stage of a detector that has gain stages, in ADU a keV.
inline std::array<double, 3> nominal_gains(GainStages kind) {
  if (kind == GainStages::jungfrau) return {41, -1.439, -0.1145};
  constexpr double kFirst = 66 / 9.0;  // 66 ADU for a photon of 9 keV.
  return {kFirst, kFirst / 35, kFirst / 35 / 4.5};
}

// Light that takes a detector into a later gain stage has more shot noise than this.
inline constexpr double kSuspectLaterNoiseAdu = 25;

// Fixed in a later stage, the amplifier works in another way, for which there are no constants.
inline bool can_be_calibrated(GainMode mode) {
  return mode.switching <= GainMode::Switching::fixed_0;
}

inline double photon_kev(double wavelength_angstrom) { return 12.398419843 / wavelength_angstrom; }

}  // namespace trainline
