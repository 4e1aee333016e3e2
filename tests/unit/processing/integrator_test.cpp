#include "processing/scattering/integrator.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <random>

namespace trainline {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

// The numbers are from pyFAI 2026.9.0, for one detector of 200 × 150 pixels, with the method
// ("no", "histogram", "python"). Its Cython methods add pixels below the range to the first bin.
TEST(Integrator, TwoModulesAddUpToWhatPyFaiGivesForTheWholeDetector) {
  const Shape shape{.modules = 2, .frames = 1, .rows = 100, .cols = 150};
  const Geometry geometry{.distance_mm = 40,
                          .wavelength_angstrom = 1.3,
                          .pixel_mm = 0.2,
                          .modules = {{.corner = {40.7, 130.3}}, {.corner = {40.7, 30.3}}}};
  const auto intensity = [&](std::optional<double> polarisation) {
    const Binning binning{0.5, 3.2, 6, polarisation};
    RadialSums sums(binning.bins);
    for (unsigned module = 0; module < shape.modules; ++module) {
      std::vector<std::int16_t> frame;
      std::vector<std::size_t> masked;
      for (unsigned row = 100 * module; row < 100 * (module + 1); ++row) {
        for (unsigned col = 0; col < shape.cols; ++col) {
          if ((row * 150 + col) % 97 == 0) masked.push_back(frame.size());
          frame.push_back(static_cast<std::int16_t>((row * 7 + col * 13) % 101 + row));
        }
      }
      sums += Integrator(shape, place_module(geometry, shape, module), binning, masked)
                  .integrate(frame);
    }
    return sums.intensity();
  };
  EXPECT_THAT(intensity({}),
              Pointwise(DoubleNear(0.01), {186.921, 196.886, 204.695, 193.371, 167.833, 121.365}));
  EXPECT_THAT(intensity(0.9),
              Pointwise(DoubleNear(0.01), {189.238, 201.927, 215.077, 212.762, 186.304, 137.543}));
}

template <class Pixel>
void expect_the_sums_of_a_plain_loop(const Shape& shape, const Binning& binning, Pixel no_value) {
  const Geometry geometry{.distance_mm = 300,
                          .wavelength_angstrom = 1,
                          .pixel_mm = 1,
                          .modules = {{{20, 9}, {-0.6, 0.8}, {-0.8, -0.6}}}};
  const PlacedModule place = place_module(geometry, shape, 0);
  std::mt19937 dice(shape.rows);
  std::vector<Pixel> frame(shape.frame_pixels());
  std::vector<std::size_t> masked;
  RadialSums wanted(binning.bins);
  place.for_each_pixel(shape.cols, [&](std::size_t pixel, const Panel&, const Panel::Vector& ray) {
    const bool is_masked = dice() % 20 == 0;
    frame[pixel] = dice() % (is_masked ? 2 : 9000) == 0 ? no_value : static_cast<Pixel>(dice());
    const double angle = std::atan2(std::hypot(ray[0], ray[1]), ray[2]);
    const double q = 4 * std::numbers::pi * std::sin(angle / 2);
    if (is_masked) masked.push_back(pixel);
    if (is_masked || frame[pixel] == no_value || q < binning.q_min || q >= binning.q_max) return;
    const auto bin = static_cast<std::size_t>((q - binning.q_min) /
                                              (binning.q_max - binning.q_min) * binning.bins);
    wanted.signal[bin] += frame[pixel];
    wanted.weight[bin] += std::pow(std::cos(angle), 3);
    ++wanted.pixels[bin];
  });
  const Integrator integrator(shape, place, binning, masked);
  for (const SimdPath path : simd_paths()) {
    const RadialSums sums = integrator.integrate(frame, path);
    EXPECT_EQ(sums.signal, wanted.signal) << simd_path_name(path);
    EXPECT_EQ(sums.pixels, wanted.pixels) << simd_path_name(path);
    EXPECT_THAT(sums.weight, Pointwise(DoubleNear(1e-6), wanted.weight));
  }
}

TEST(Integrator, GivesTheSumsOfAPlainLoopWhateverTheSizeBinsAndMask) {
  for (const Shape& shape : {Shape{1, 1, 1, 1}, Shape{1, 1, 64, 128}, Shape{1, 1, 131, 277}}) {
    for (const Binning& binning : {Binning{0, 9, 1}, Binning{0.3, 2, 40}, Binning{0, 5, 3000}}) {
      expect_the_sums_of_a_plain_loop(shape, binning, kMaskedPixel);
      expect_the_sums_of_a_plain_loop(shape, binning, kUnknownCount);
    }
  }
}

TEST(Integrator, ABinWithNoPixelsIsUnknown) {
  EXPECT_TRUE(std::isnan(RadialSums(1).intensity()[0]));
}

}  // namespace
}  // namespace trainline
