#include "processing/calibration/common_mode.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <optional>

#include "base/common_mode_limit.h"
#include "base/shape.h"

namespace trainline {
namespace {

// Pixels within this many photons of zero are called dim, and only they are looked at. Further up,
// small errors of gain smear the peaks out.
constexpr int kDimPhotons = 16;
// Values with no peaks pass for having some in exp(-14) of all chips (Rayleigh's test).
constexpr double kLeastPeakEvidence = 14;
// The furthest that the peak without photons is looked for, in photons from zero. Light cannot be
// negative, so a shift down is easy to believe. A shift up could be light.
constexpr int kLowestPeak = 1 - kMostCommonMode;
constexpr int kHighestPeak = 2;
// Fewer pixels than this in a peak may be strays.
constexpr int kFewPixels = 6;
// To move the zero up by a photon, so many pixels must be missing from the peak below it.
constexpr double kMissingPixelsPerPhoton = 12;

std::int16_t fit(double adu) {
  return static_cast<std::int16_t>(std::clamp(adu, -32767.0, 32767.0));
}

// A chip's peaks, numbered so that peak 0 is the one nearest to zero. Each takes a pass over the
// chip to count, so it is counted only when it is asked for.
class Peaks {
 public:
  Peaks(SimdPath path, const Chip& chip, double adu_per_photon, double limit, double shift)
      : path_(path), chip_(chip), adu_per_photon_(adu_per_photon), limit_(limit), shift_(shift) {}

  // The peak of the pixels without a photon, or peak 0 if the chip does not show it.
  CommonMode find_zero(int dim_pixels) {
    // Begin in the bulk of the pixels, so that a few wild ones below it count for nothing.
    const int bulk = std::max(dim_pixels / 16, kFewPixels);
    int peak = 0;
    while (peak > kLowestPeak && up_to(peak - 1) >= bulk) --peak;
    while (up_to(peak) < bulk) {
      if (++peak > kHighestPeak + 2) return {adu_of(0), true};
    }
    while (peak > kLowestPeak && is_occupied(peak - 1)) --peak;
    if (peak < 0 && !is_floor(peak)) peak = 0;
    if (peak > 0 && (peak > kHighestPeak || !cannot_be_light(peak))) return {adu_of(0), true};
    return {adu_of(peak), !is_surely_unlit(peak, dim_pixels)};
  }

 private:
  static constexpr int kFirstCounted = kLowestPeak - 2;

  [[nodiscard]] int adu_of(int peak) const {
    return fit(std::rint((shift_ + peak) * adu_per_photon_));
  }

  int up_to(int peak) {
    std::optional<int>& count = counts_.at(peak - kFirstCounted);
    if (!count) {
      const double edge = std::floor((shift_ + peak + 0.5) * adu_per_photon_);
      count = count_between(path_, chip_, fit(-limit_), fit(edge));
    }
    return *count;
  }
  int pixels_in(int peak) { return up_to(peak) - up_to(peak - 1); }

  // The fewest pixels that this peak holds on average, if the next one up is made of photons. Shot
  // noise guarantees them, whatever the pattern of the light: in any mixture of Poisson
  // distributions, p(n - 1) p(n + 1) is at least p(n)^2 / 2.
  double due_in(int peak) {
    const double next = pixels_in(peak + 1);
    return next * next / (2 * (pixels_in(peak + 2) + 1));
  }

  // It holds more than strays, and more than the noise of the next peak.
  bool is_occupied(int peak) {
    return up_to(peak) >= kFewPixels && pixels_in(peak) >= kFewPixels &&
           4 * pixels_in(peak) >= due_in(peak);
  }

  // A broad spread of negative values is a fault of those pixels, and has no such edge.
  bool is_floor(int peak) { return pixels_in(peak) >= std::max(kFewPixels, up_to(peak - 1)); }

  // If this peak were made of photons, the one below would hold many more pixels than it does. Most
  // chips show that without another pass.
  bool is_surely_unlit(int peak, int dim_pixels) {
    const double own = pixels_in(peak);
    const double least_due = own * own / (2 * (dim_pixels - up_to(peak) + 1));
    return least_due - 4 * up_to(peak - 1) >= kMissingPixelsPerPhoton ||
           due_in(peak - 1) - 4 * pixels_in(peak - 1) >= kMissingPixelsPerPhoton;
  }

  // Whether the lowest occupied peak, which is above peak 0, has no photons all the same.
  bool cannot_be_light(int peak) {
    // One lone peak at a whole number of photons is what a test pulse gives, and is kept.
    const bool is_lone = pixels_in(peak + 1) <= 2 * (pixels_in(peak - 1) + kFewPixels);
    if (is_lone && std::abs(shift_) < 0.25) return false;
    const double further_from_zero = shift_ + peak - std::abs(shift_);
    return due_in(peak - 1) - 4 * pixels_in(peak - 1) >=
           kMissingPixelsPerPhoton * further_from_zero;
  }

  SimdPath path_;
  const Chip& chip_;
  double adu_per_photon_;
  double limit_;
  double shift_;  // Of peak 0, in photons.
  std::array<std::optional<int>, kHighestPeak + 6 - kFirstCounted> counts_;
};

}  // namespace

CommonMode common_mode_of(SimdPath path, const Chip& chip, double adu_per_photon) {
  if (adu_per_photon < kLeastAduForCommonMode) return {};
  const double limit = kDimPhotons * adu_per_photon;
  const auto step = static_cast<std::int16_t>(std::lrint(kFullTurn / adu_per_photon));
  // One photon is a full turn, so pixels with any number of photons point the same way.
  const PhaseSums sums = add_phases(path, chip, step, fit(limit));
  const double sine = sums.sine / kCircleRadius;
  const double cosine = sums.cosine / kCircleRadius;
  if (sine * sine + cosine * cosine <= kLeastPeakEvidence * sums.pixels) {
    return {.is_doubtful =
                sums.pixels != 0 || count_between(path, chip, kMaskedPixel, INT16_MAX) != 0};
  }

  const double shift = std::atan2(sine, cosine) / (2 * std::numbers::pi);
  return Peaks(path, chip, adu_per_photon, limit, shift).find_zero(sums.pixels);
}

}  // namespace trainline
