#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/shape.h"
#include "base/simd.h"
#include "processing/scattering/placed_module.h"

namespace trainline {

// Equal bins of q = 4π sin θ / λ, in 1/Å.
struct Binning {
  static constexpr std::uint32_t kMostBins = 16384;

  double q_min = 0;
  double q_max = 0;
  std::uint32_t bins = 0;
  // 1 if the beam is polarised along x, -1 along y, and 0 if not at all. None: no correction.
  std::optional<double> polarisation;
};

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

 private:
  std::shared_ptr<const IntegrationPlan> plan_;
};

}  // namespace trainline
