// The values themselves are checked against NumPy, in tests/system/processing/test_processing.py.

#include "processing/calibration/corrector.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "processing/calibration/constants.h"
#include "processing/reading/calibrator.h"
#include "samples.h"

namespace trainline {
namespace {

struct Output {
  FrameSums sums;
  std::vector<std::int16_t> corrected;
  Pixels photons;
  bool operator==(const Output&) const = default;
};

// What does not fit the 16 bits that stages get is counted only if there is that output.
bool agree(FrameSums without_output, const FrameSums& with_output) {
  if (without_output.clipped_for_stages != 0) return false;
  without_output.clipped_for_stages = with_output.clipped_for_stages;
  return without_output == with_output;
}

Bytes constants_for(const Shape& shape, double pedestal) {
  std::vector<Bytes> darks;
  for (unsigned seed = 0; seed < 8; ++seed) {
    darks.push_back(piece_of(shape, gaussian_pixels(shape.frame_pixels(), pedestal, 10, seed)));
  }
  std::vector<float> gain;
  for (const unsigned bits : uniform_pixels(shape.frame_pixels(), 9)) {
    gain.push_back(static_cast<float>(bits % 64) / 32);  // Some are 0, and many give ties.
  }
  return compute_constants(shape, darks, gain);
}

TEST(Corrector, GivesTheSameOnEveryPathWithOrWithoutOutput) {
  for (const Shape shape : {Shape{1, 1, 512, 128}, Shape{1, 1, 67, 131}, Shape{1, 1, 1, 1}}) {
    const std::size_t count = shape.frame_pixels();
    const Tuning tuning{.regions = {{"a", 0, shape.rows / 2, shape.cols / 3, (shape.rows + 1) / 2,
                                     (shape.cols + 1) / 2}}};
    for (const double pedestal : {5000, 40000}) {
      const Bytes constants = constants_for(shape, pedestal);
      for (const Pixels& frame :
           {gaussian_pixels(count, pedestal + 7, 40, 20), uniform_pixels(count, 21),
            Pixels(count, 37000), Pixels(count, 0)}) {
        for (const auto& [stored, common_mode] : {std::pair(Processing::raw, false),
                                                  {Processing::raw, true},
                                                  {Processing::offset, false},
                                                  {Processing::offset, true},
                                                  {Processing::photons, true}}) {
          std::optional<Output> first;
          std::optional<FrameSums> first_without_output;
          for (const SimdPath path : simd_paths()) {
            const Corrector corrector(shape, 0, constants, stored, {.common_mode = common_mode},
                                      tuning, path);
            const auto bytes = std::as_bytes(std::span(frame));
            Output out{{},
                       std::vector<std::int16_t>(count),
                       Pixels(stored == Processing::photons ? count : 0)};
            out.sums = corrector.correct(bytes, 0, out.corrected, out.photons);
            if (!first) first = out;
            ASSERT_TRUE(out == first) << simd_path_name(path);
            const FrameSums sums = corrector.correct(bytes, 0);
            if (!first_without_output) first_without_output = sums;
            ASSERT_TRUE(sums == first_without_output) << simd_path_name(path);
            ASSERT_TRUE(agree(sums, out.sums)) << simd_path_name(path);
          }
        }
      }
    }
  }
}

TEST(Corrector, GainsOfOnlyOneAndZeroGiveTheSameAsTheFullCorrection) {
  for (const Shape shape : {Shape{1, 8, 300, 128}, Shape{1, 8, 67, 131}, Shape{1, 8, 3, 5}}) {
    const std::size_t count = shape.frame_pixels();
    for (const float last_gain : {1.0F, 1.5F}) {
      std::vector<float> gain;
      for (const unsigned bits : uniform_pixels(count, 9)) gain.push_back(bits % 7 == 0 ? 0 : 1);
      gain[(count - 1) / 64 * 64] = last_gain;
      const std::vector darks{piece_of(shape, gaussian_pixels(8 * count, 5000, 10, 1))};
      const Bytes constants = compute_constants(shape, darks, gain);
      for (const Pixels& frame : {gaussian_pixels(count, 5020, 40, 20), uniform_pixels(count, 21),
                                  Pixels(count, 37000)}) {
        const auto bytes = std::as_bytes(std::span(frame));
        std::vector<std::int16_t> corrected(count);
        for (const auto stored : {Processing::raw, Processing::offset}) {
          for (const SimdPath path : simd_paths()) {
            const Corrector corrector(shape, 0, constants, stored, {.common_mode = false}, {},
                                      path);
            const FrameSums sums = corrector.correct(bytes, 5);
            EXPECT_GT(sums.lit, 0U);
            EXPECT_TRUE(agree(sums, corrector.correct(bytes, 5, corrected)))
                << simd_path_name(path);
          }
        }
      }
    }
  }
}

TEST(Corrector, CountsGoodPixelsAtTheCeilingInEveryMode) {
  const Shape shape{1, 8, 70, 66};
  const std::size_t count = shape.frame_pixels();
  std::vector<float> gain(count, 1);
  gain[7] = 0;
  const std::vector darks{piece_of(shape, Pixels(8 * count, 5000))};
  const Bytes constants = compute_constants(shape, darks, gain);
  struct Case {
    std::uint16_t configured, highest;
    unsigned clipped;
  };
  for (const Case it : {Case{0, 16382, 0}, Case{0, 16383, 3}, Case{0, 30000, 0}, Case{0, 65535, 3},
                        Case{12000, 12001, 3}, Case{20000, 16383, 0}}) {
    Pixels frame(count, 5000);
    frame[0] = frame[7] = frame[600] = frame[count - 1] = it.highest;
    const auto bytes = std::as_bytes(std::span(frame));
    for (const SimdPath path : simd_paths()) {
      const auto corrector = [&](Processing stored) {
        return Corrector(
            shape, 0, constants, stored,
            {.common_mode = stored == Processing::photons, .ceiling_adu = it.configured}, {}, path);
      };
      EXPECT_EQ(corrector(Processing::raw).correct(bytes, 0).clipped, it.clipped);
      // The bad pixel is stored too, and wraps around.
      EXPECT_EQ(corrector(Processing::offset).correct(bytes, 0).clipped,
                it.clipped + (it.highest == 65535 ? 1 : 0));
      Pixels photons(count);
      EXPECT_EQ(corrector(Processing::photons).correct(bytes, 0, {}, photons).clipped, it.clipped);
      EXPECT_EQ(photons[600], it.clipped == 0 ? std::lrint((it.highest - 5000) / 66.0) : 65535);
      EXPECT_EQ(photons[7], kUnknownCount);
    }
  }
}

TEST(Corrector, AModuleThatTheDarkRunLacksIsNeverLit) {
  const Shape shape{1, 1, 8, 8};
  const Bytes constants = compute_constants(shape, {});
  const Pixels frame(64, 5000);
  EXPECT_EQ(pixel_maps_in(shape, constants).mask[0], kNoDark);
  EXPECT_EQ(Corrector(shape, 0, constants, Processing::offset, {}, {})
                .correct(std::as_bytes(std::span(frame)), 0)
                .lit,
            0U);
}

TEST(Calibrator, RendersStoredDifferencesAsTheCorrectorRendersTheRawFrame) {
  const Shape shape{1, 1, 64, 64};
  const std::size_t count = shape.frame_pixels();
  for (const double pedestal : {100, 5000, 40000, 65400}) {
    const Bytes constants = constants_for(shape, pedestal);
    const Calibrator calibrator(shape, 0, constants, Processing::offset, {});
    const Corrector corrector(shape, 0, constants, Processing::offset, {}, {});
    // The one pixel's difference may wrap.
    for (const unsigned odd_one : {0U, 3000U, 32767U, 40000U, 65535U}) {
      Pixels frame = gaussian_pixels(count, pedestal, 10, odd_one);
      std::fill_n(&frame[count - 5], 5, odd_one);
      std::vector<std::uint8_t> planes(2 * count);
      for (std::size_t i = 0; i < count; ++i) {
        const std::uint16_t difference = frame[i] - offsets_in(shape, constants)[i];
        planes[i] = difference % 256;
        planes[count + i] = difference / 256;
      }
      std::vector<float> expected(count);
      corrector.render(std::as_bytes(std::span(frame)), 0, expected);
      const Bytes memory = Bytes::allocate((count + 1) * sizeof(float));
      for (const std::size_t skipped : {0, 1}) {
        const std::span photons(reinterpret_cast<float*>(memory.data()) + skipped, count);
        calibrator.render({planes}, {}, photons);
        EXPECT_TRUE(std::ranges::equal(std::as_bytes(photons), std::as_bytes(std::span(expected))))
            << pedestal << ", " << odd_one;
      }
    }
  }
}

}  // namespace
}  // namespace trainline
