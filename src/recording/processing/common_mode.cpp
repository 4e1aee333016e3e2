#include "processing/common_mode.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <optional>

// The loops are plain C++ that the compiler vectorises, once for each path. They work on integers,
// so the vector width changes no result.
#define TRAINLINE_INLINE [[gnu::always_inline]] inline

namespace trainline {
namespace {

// Pixels within this many photons of zero are called dim, and only they are looked at. Further up,
// small errors of gain smear the peaks out.
constexpr int kDimPhotons = 16;
// Whole ADU cannot show peaks that are closer than this.
constexpr double kLeastAduPerPhoton = 8;
// Values with no peaks pass for having some in exp(-14) of all chips (Rayleigh's test).
constexpr double kLeastPeakEvidence = 14;
// The furthest that the peak without photons is looked for, in photons from zero. Light cannot be
// negative, so a shift down is easy to believe. A shift up could be light.
constexpr int kLowestPeak = -14;
constexpr int kHighestPeak = 2;
// Fewer pixels than this in a peak may be strays.
constexpr int kFewPixels = 6;
// To move the zero up by a photon, so many pixels must be missing from the peak below it.
constexpr double kMissingPixelsPerPhoton = 12;

constexpr int kQuarterTurn = 16384;
constexpr double kWaveAmplitude = 1855;
constexpr std::size_t kRowsPerSum = 16;  // So many waves fit 16 bits.

TRAINLINE_INLINE std::int16_t wrap(int value) { return static_cast<std::int16_t>(value); }
TRAINLINE_INLINE std::int16_t magnitude(std::int16_t value) { return wrap(std::abs(value)); }
TRAINLINE_INLINE std::int16_t high_half(std::int16_t a, std::int16_t b) {
  return wrap((a * b) >> 16);
}

// kWaveAmplitude times the sine of at most a quarter turn, to within 0.6%.
TRAINLINE_INLINE std::int16_t wave(std::int16_t angle) {
  return high_half(angle, wrap(11516 - high_half(angle, angle)));
}

// The dim pixels as points on a circle on which one photon is a full turn, added up.
struct PhaseSums {
  std::int32_t sine = 0;
  std::int32_t cosine = 0;
  std::int32_t pixels = 0;
};

// `step` is the angle of one ADU, in 65536ths of a turn. Dim pixels are nearer to 0 than `limit`.
TRAINLINE_INLINE PhaseSums add_phases(const Chip& chip, std::int16_t step, std::uint16_t limit) {
  PhaseSums sums;
  for (std::size_t top = 0; top < chip.rows; top += kRowsPerSum) {
    std::array<std::int16_t, kChipSide> sines{};
    std::array<std::int16_t, kChipSide> cosines{};
    std::array<std::int16_t, kChipSide> pixels{};
    const std::size_t end = std::min(chip.rows, top + kRowsPerSum);
    const auto add_rows = [&](std::size_t cols) __attribute__((always_inline)) {
      for (std::size_t row = top; row < end; ++row) {
        const std::int16_t* values = chip.first + row * chip.stride;
#pragma GCC unroll 1
        for (std::size_t col = 0; col < cols; ++col) {
          const std::int16_t dim =
              static_cast<std::uint16_t>(magnitude(values[col])) < limit ? -1 : 0;
          const std::int16_t angle = wrap(values[col] * step);
          const std::int16_t sine =
              wave(wrap(magnitude(wrap(angle + kQuarterTurn)) - kQuarterTurn));
          const std::int16_t cosine = wave(wrap(kQuarterTurn - magnitude(angle)));
          sines[col] = wrap(sines[col] + (sine & dim));
          cosines[col] = wrap(cosines[col] + (cosine & dim));
          pixels[col] = wrap(pixels[col] - dim);
        }
      }
    };
    // A width that is known lets the sums stay in registers.
    chip.cols == kChipSide ? add_rows(kChipSide) : add_rows(chip.cols);
    for (std::size_t col = 0; col < kChipSide; ++col) {
      sums.sine += sines[col];
      sums.cosine += cosines[col];
      sums.pixels += pixels[col];
    }
  }
  return sums;
}

// The pixels that are above `low`, and at most `high`.
TRAINLINE_INLINE int count_between(const Chip& chip, std::int16_t low, std::int16_t high) {
  std::array<std::uint16_t, kChipSide> counts{};
  const auto add_rows = [&](std::size_t cols) __attribute__((always_inline)) {
    for (std::size_t row = 0; row < chip.rows; ++row) {
      const std::int16_t* values = chip.first + row * chip.stride;
#pragma GCC unroll 1
      for (std::size_t col = 0; col < cols; ++col) {
        counts[col] += static_cast<int>(values[col] > low) & static_cast<int>(values[col] <= high);
      }
    }
  };
  chip.cols == kChipSide ? add_rows(kChipSide) : add_rows(chip.cols);
  std::uint16_t total = 0;
  for (const std::uint16_t count : counts) total += count;
  return total;
}

struct Loops {
  PhaseSums (*add_phases)(const Chip&, std::int16_t step, std::uint16_t limit);
  int (*count_between)(const Chip&, std::int16_t low, std::int16_t high);
};

[[TRAINLINE_AVX2]] PhaseSums add_phases_avx2(const Chip& chip, std::int16_t step,
                                             std::uint16_t limit) {
  return add_phases(chip, step, limit);
}
[[TRAINLINE_AVX512]] PhaseSums add_phases_avx512(const Chip& chip, std::int16_t step,
                                                 std::uint16_t limit) {
  return add_phases(chip, step, limit);
}
[[TRAINLINE_AVX2]] int count_avx2(const Chip& chip, std::int16_t low, std::int16_t high) {
  return count_between(chip, low, high);
}
[[TRAINLINE_AVX512]] int count_avx512(const Chip& chip, std::int16_t low, std::int16_t high) {
  return count_between(chip, low, high);
}

Loops loops_for(SimdPath path) {
  if (path == SimdPath::avx512) return {add_phases_avx512, count_avx512};
  if (path == SimdPath::avx2) return {add_phases_avx2, count_avx2};
  return {add_phases, count_between};
}

// A chip's peaks, numbered so that peak 0 is the one nearest to zero. Each takes a pass over the
// chip to count, so it is counted only when it is asked for.
class Peaks {
 public:
  Peaks(const Loops& loops, const Chip& chip, double adu_per_photon, int limit, double shift)
      : loops_(loops), chip_(chip), adu_per_photon_(adu_per_photon), limit_(limit), shift_(shift) {}

  // The peak of the pixels without a photon, or 0 if the chip does not show it.
  int find_zero(int dim_pixels) {
    // Begin in the bulk of the pixels, so that a few wild ones below it count for nothing.
    const int bulk = std::max(dim_pixels / 16, kFewPixels);
    int peak = 0;
    while (peak > kLowestPeak && up_to(peak - 1) >= bulk) --peak;
    while (up_to(peak) < bulk) {
      if (++peak > kHighestPeak + 2) return 0;
    }
    while (peak > kLowestPeak && is_occupied(peak - 1)) --peak;
    return peak <= 0 || (peak <= kHighestPeak && cannot_be_light(peak)) ? peak : 0;
  }

 private:
  static constexpr int kFirstCounted = kLowestPeak - 2;

  int up_to(int peak) {
    std::optional<int>& count = counts_.at(peak - kFirstCounted);
    if (!count) {
      const double edge = std::floor((shift_ + peak + 0.5) * adu_per_photon_);
      count = loops_.count_between(chip_, wrap(-limit_),
                                   wrap(static_cast<int>(std::clamp(edge, -32767.0, 32767.0))));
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

  // Whether the lowest occupied peak, which is above peak 0, has no photons all the same.
  bool cannot_be_light(int peak) {
    // One lone peak at a whole number of photons is what a test pulse gives, and is kept.
    const bool is_lone = pixels_in(peak + 1) <= 2 * (pixels_in(peak - 1) + kFewPixels);
    if (is_lone && std::abs(shift_) < 0.25) return false;
    const double further_from_zero = shift_ + peak - std::abs(shift_);
    return due_in(peak - 1) - 4 * pixels_in(peak - 1) >=
           kMissingPixelsPerPhoton * further_from_zero;
  }

  const Loops& loops_;
  const Chip& chip_;
  double adu_per_photon_;
  int limit_;
  double shift_;  // Of peak 0, in photons.
  std::array<std::optional<int>, kHighestPeak + 6 - kFirstCounted> counts_;
};

}  // namespace

int common_mode_of(SimdPath path, const Chip& chip, double adu_per_photon) {
  if (adu_per_photon < kLeastAduPerPhoton) return 0;
  const Loops loops = loops_for(path);
  const auto limit = static_cast<int>(std::min(kDimPhotons * adu_per_photon, 32767.0));
  const auto step = static_cast<std::int16_t>(std::lrint(4 * kQuarterTurn / adu_per_photon));
  const PhaseSums sums = loops.add_phases(chip, step, limit);
  const double sine = sums.sine / kWaveAmplitude;
  const double cosine = sums.cosine / kWaveAmplitude;
  if (sine * sine + cosine * cosine <= kLeastPeakEvidence * sums.pixels) return 0;

  const double shift = std::atan2(sine, cosine) / (2 * std::numbers::pi);
  const int zero = Peaks(loops, chip, adu_per_photon, limit, shift).find_zero(sums.pixels);
  return static_cast<int>(
      std::lrint(std::clamp((shift + zero) * adu_per_photon, -32767.0, 32767.0)));
}

}  // namespace trainline
