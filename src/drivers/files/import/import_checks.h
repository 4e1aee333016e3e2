#pragma once

#include <optional>

#include "processing/calibration/stage_renewal.h"

namespace trainline {

// What is known of imported gains besides their values.
struct GainContext {
  bool is_unit_stated = false;  // By the user or by the file's format.
  std::optional<double> photon_kev;
};

// The median of a plane, from a sample of the pixels that `mask` spares. NaN counts as 0. Nothing
// if all are masked.
std::optional<float> typical_value(std::span<const float> plane, std::span<const float> mask = {});
// Only a JUNGFRAU's pedestals are this large in its later stages, and never its gains.
inline constexpr float kLeastLaterPedestal = 500;

// Throws std::runtime_error if one module's arrays cannot be this detector's constants. Single
// values that cannot be true become NaN.
void check_imported(const Shape& shape, const GainContext& context, ImportedArrays& arrays);

}  // namespace trainline
