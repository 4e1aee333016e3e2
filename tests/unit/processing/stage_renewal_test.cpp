#include "processing/stage_renewal.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace trainline {
namespace {

TEST(StageRenewal, OneStageWithoutCellsHoldsForAllCellsOfAJungfrau) {
  const Shape shape{1, 4, 64, 64, GainStages::jungfrau};
  const auto filled = [&](unsigned cells, float value) {
    const std::size_t pixels = shape.frame_pixels();
    return FloatPlanes{cells, 3, pixels, std::vector<float>(pixels * cells * 3, value)};
  };
  StageConstants made = decode_constants(shape, {}, 66);
  renew(shape, {.pedestal = filled(4, 2000)}, made);
  FloatPlanes first_stage = filled(1, NAN);
  std::ranges::fill(first_stage.at(0, 0), 3000);
  renew(shape, {.pedestal = first_stage}, made);

  const FloatPlanes& pedestal = made.modes[0].pedestal;
  ASSERT_TRUE(pedestal.covers(15));
  EXPECT_EQ(pedestal.at(15, 0)[0], 3000);
  EXPECT_EQ(pedestal.at(3, 1)[0], 2000);
  EXPECT_TRUE(std::isnan(pedestal.at(15, 1)[0]));
}

}  // namespace
}  // namespace trainline
