#include "processing/calibration/constants.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "samples.h"

namespace trainline {
namespace {

constexpr Shape kShape{1, 2, 17, 19};
constexpr std::size_t kPixels = 2UL * 17 * 19;

TEST(Constants, OffsetsAreTheMedianOfAnyNumberOfTrains) {
  std::vector<Pixels> trains;
  std::vector<Bytes> pieces;
  while (trains.size() < kMostDarkTrains) {
    trains.push_back(uniform_pixels(kPixels, trains.size()));
    pieces.push_back(piece_of(kShape, trains.back()));
    const Bytes constants = compute_constants(kShape, pieces);
    ASSERT_EQ(constants.size(), constants_bytes(kShape));
    for (std::size_t i = 0; i < kPixels; ++i) {
      Pixels seen;
      for (const Pixels& train : trains) seen.push_back(train[i]);
      std::ranges::sort(seen);
      const double median = (seen[(seen.size() - 1) / 2] + seen[seen.size() / 2]) / 2.0;
      ASSERT_EQ(offsets_in(kShape, constants)[i], std::nearbyint(median)) << trains.size();
    }
  }
}

TEST(Constants, WithNoPiecesTheOffsetsAreZero) {
  const Bytes constants = compute_constants(kShape, {});
  EXPECT_EQ(std::ranges::max(offsets_in(kShape, constants)), 0);
}

TEST(Constants, AMalformedOrCalibratedPieceThrows) {
  const Pixels pixels = uniform_pixels(kPixels, 1);
  const Bytes piece = piece_of(kShape, pixels);
  EXPECT_THROW(compute_constants(kShape, std::vector{piece.slice(0, 100)}), std::runtime_error);
  EXPECT_THROW(compute_constants({1, 2, 17, 20}, std::vector{piece}), std::runtime_error);
  EXPECT_THROW(compute_constants({1, 1, 17, 19}, std::vector{piece}), std::runtime_error);
  EXPECT_THROW(compute_constants(kShape, std::vector{piece_of(kShape, pixels, bytes_of(pixels))}),
               std::runtime_error);
}

}  // namespace
}  // namespace trainline
