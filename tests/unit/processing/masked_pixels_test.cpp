#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "processing/calibration/constants.h"
#include "processing/calibration/corrector.h"
#include "processing/calibration/stage_renewal.h"

namespace trainline {
namespace {

// Of a frame of random words. Returns how many are masked.
std::size_t compare_with_correction(const Shape& shape, const Bytes& constants, unsigned position,
                                    unsigned cell) {
  const Corrector corrector(shape, 0, constants, Processing::photons, {}, {});
  std::vector<std::uint16_t> words(shape.frame_words());
  std::ranges::generate(words, std::mt19937(cell));
  const auto frame = std::as_bytes(std::span(words));
  std::vector<std::int16_t> adu(shape.frame_pixels());
  std::ignore = corrector.correct(frame, position, adu, {}, cell);
  std::vector<std::size_t> pixels(adu.size());
  std::iota(pixels.begin(), pixels.end(), 0);
  std::vector<std::size_t> wanted = pixels;
  std::erase_if(wanted, [&](std::size_t pixel) { return adu[pixel] == kMaskedPixel; });
  corrector.remove_masked(pixels, frame, position, cell);
  EXPECT_EQ(pixels, wanted);
  return adu.size() - wanted.size();
}

TEST(MaskedPixels, AreKnownWithoutCorrectingAFrameByStage) {
  std::mt19937 random(1);
  for (const GainStages kind : {GainStages::none, GainStages::jungfrau, GainStages::agipd}) {
    const Shape shape{1, 2, 70, 131, kind};
    const auto with_gaps = [&](unsigned planes, float first) {
      FloatPlanes array{2, planes, shape.frame_pixels()};
      for (std::size_t i = 0; i < 2 * array.pixels * planes; ++i) {
        array.values.push_back(random() % 100 == 0 ? NAN : first + static_cast<float>(i) / 8);
      }
      return array;
    };
    ImportedArrays arrays{with_gaps(shape.stages(), 3000), with_gaps(shape.stages(), 50)};
    if (kind == GainStages::agipd) arrays.threshold = with_gaps(2, 9000);
    StageConstants made = decode_constants(shape, {}, 66);
    renew(shape, std::move(arrays), made);
    const Bytes constants = encode_constants(shape, made, 66);
    for (const unsigned cell : {0, 1}) {
      const std::size_t masked = compare_with_correction(shape, constants, 0, cell);
      EXPECT_TRUE(masked > 0 && masked < shape.frame_pixels() / 2) << masked;
    }
    EXPECT_EQ(compare_with_correction(shape, constants, 0, 9), shape.frame_pixels());
  }
}

TEST(MaskedPixels, IncludeTheBadCellsOfTheFramesPosition) {
  const Shape shape{1, 2, 8, 8};
  std::vector<float> gain(64, 1), noise(64, 9);
  std::vector<std::uint32_t> mask(64);
  gain[3] = 0;
  mask[3] = kBadNoise;
  const std::array<std::uint32_t, 3> one_bad_cell{raw(Supplement::bad_cells), 1, 64 + 10};
  const std::array<std::span<const std::byte>, 1> supplement{
      std::as_bytes(std::span(one_bad_cell))};
  const Bytes constants =
      join_constants(shape, std::vector<std::uint16_t>(128, 5000), {gain, noise, mask}, supplement);
  EXPECT_EQ(compare_with_correction(shape, constants, 0, 0), 1U);
  EXPECT_EQ(compare_with_correction(shape, constants, 1, 1), 2U);
}

}  // namespace
}  // namespace trainline
