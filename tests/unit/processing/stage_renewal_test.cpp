#include "processing/calibration/stage_renewal.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace trainline {
namespace {

// All stages in four cells, and then the first stage with no cells.
FloatPlanes after_two_imports(const Shape& shape) {
  const auto filled = [&](unsigned cells, float value) {
    const std::size_t pixels = shape.frame_pixels();
    return FloatPlanes{cells, 3, pixels, std::vector<float>(pixels * cells * 3, value)};
  };
  StageConstants made = decode_constants(shape, {}, 66);
  renew(shape, {.pedestal = filled(4, 2000)}, made);
  FloatPlanes first_stage = filled(1, NAN);
  std::ranges::fill(first_stage.at(0, 0), 3000);
  renew(shape, {.pedestal = first_stage}, made);
  return made.modes[0].pedestal;
}

TEST(StageRenewal, OneStageWithoutCellsHoldsForAllCellsOfAJungfrau) {
  const FloatPlanes pedestal = after_two_imports({1, 4, 64, 64, GainStages::jungfrau});
  ASSERT_TRUE(pedestal.covers(15));
  EXPECT_EQ(pedestal.at(15, 0)[0], 3000);
  EXPECT_EQ(pedestal.at(3, 1)[0], 2000);
  EXPECT_TRUE(std::isnan(pedestal.at(15, 1)[0]));
}

TEST(StageRenewal, OneStageWithoutCellsHoldsForAllCellsOfAnAgipd) {
  const FloatPlanes pedestal = after_two_imports({1, 4, 64, 64, GainStages::agipd});
  ASSERT_TRUE(pedestal.covers(351));
  EXPECT_EQ(pedestal.at(351, 0)[0], 3000);
  EXPECT_EQ(pedestal.at(3, 1)[0], 2000);
  EXPECT_TRUE(std::isnan(pedestal.at(351, 1)[0]));
}

TEST(StageRenewal, WhatHeldForAllCellsOfAnAgipdOutlastsTheRenewalOfSome) {
  FloatPlanes pedestal{1, 1, 1, {3000}};
  widen_to_cell({1, 4, 1, 1, GainStages::agipd}, pedestal, 3, NAN);
  ASSERT_TRUE(pedestal.covers(351));
  EXPECT_EQ(pedestal.at(351, 0)[0], 3000);
}

}  // namespace
}  // namespace trainline
