#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/binning.h"
#include "base/shape.h"
#include "base/simd.h"
#include "processing/scattering/module_curve.h"
#include "processing/scattering/placed_module.h"

namespace trainline {

// What some pixels add to a frame's I(q). The sums of its modules add up to the frame's.
struct RadialSums {
  explicit RadialSums(std::size_t bins) : signal(bins), weight(bins), pixels(bins) {}

  std::vector<std::int64_t> signal;  // In the units of the pixels.
  // Solid angle times polarisation. A pixel of the detector's plane in the beam would have 1.
  std::vector<double> weight;
  std::vector<std::uint32_t> pixels;

  RadialSums& operator+=(const RadialSums& other);
  // NaN in a bin that has no pixels.
  [[nodiscard]] std::vector<double> intensity() const;
  bool operator==(const RadialSums&) const = default;
};

struct IntegrationPlan;

// Integrates one module's corrected frames over the azimuth. Each pixel counts wholly for the bin
// of its middle, as in pyFAI without pixel splitting (journal/radial-sums.md).
// Any number of threads may use one at once.
class Integrator {
 public:
  // `masked` are pixels that never count. A frame is slower for each other one that has no value.
  Integrator(const Shape& shape, const PlacedModule& place, const Binning& binning,
             std::span<const std::size_t> masked);

  // Of ADU, without kMaskedPixel, or of photons, without kUnknownCount.
  [[nodiscard]] RadialSums integrate(std::span<const std::int16_t> frame,
                                     SimdPath path = best_simd_path()) const;
  [[nodiscard]] RadialSums integrate(std::span<const std::uint16_t> frame,
                                     SimdPath path = best_simd_path()) const;

  // Of photons, without kUnknownCount or NaN. Floats are summed one by one, which is slower.
  [[nodiscard]] ModuleCurve curve_of(std::span<const std::uint16_t> frame) const;
  [[nodiscard]] ModuleCurve curve_of(std::span<const float> frame) const;

 private:
  std::shared_ptr<const IntegrationPlan> plan_;
};

}  // namespace trainline
