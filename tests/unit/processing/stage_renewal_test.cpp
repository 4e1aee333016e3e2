#include "processing/calibration/stage_renewal.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "processing/calibration/stage_darks.h"
#include "samples.h"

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

// A module that is not known to be an AGIPD's size, so its number of cells is not known either.
TEST(StageRenewal, ImportedThresholdsLeaveThoseOfOtherCellsAndAreNotTakenForThem) {
  const Shape shape{1, 2, 300, 300, GainStages::agipd};
  const auto thresholds = [&](unsigned cells, float lower) {
    FloatPlanes given{cells, 2, shape.frame_pixels()};
    for (unsigned plane = 0; plane < 2 * cells; ++plane) {
      given.values.resize(given.values.size() + given.pixels, plane % 2 == 0 ? lower : 9000);
    }
    return given;
  };
  StageConstants made = decode_constants(shape, {}, 66);
  renew(shape, {.threshold = thresholds(4, 7000)}, made);
  renew(shape, {.threshold = thresholds(2, 6000)}, made);
  widen_to_cell(shape, made.threshold, 5, kNoThreshold);
  made = decode_constants(shape, encode_constants(shape, made, 66), 66);
  EXPECT_EQ(made.threshold.at(1, 0)[0], 6000);
  EXPECT_EQ(made.threshold.at(3, 0)[0], 7000);
  EXPECT_EQ(made.threshold_origin(3, 1), ThresholdOrigin::imported);
  EXPECT_FALSE(made.tells_stage(4, 0));
  for (const ConstantsPart& part : parts_of(shape, made, {}, RunId{1})) {
    EXPECT_EQ(part.last_cell, 3);
  }
}

TEST(StageRenewal, ADarkRunOfSomeCellsLeavesTheThresholdsOfTheOthers) {
  const Shape shape{1, 1, 4, 4, GainStages::agipd};
  FloatPlanes given{1, 2, 16, std::vector<float>(32, 9000)};
  std::ranges::fill(given.at(0, 0), 7000);
  StageConstants made = decode_constants(shape, {}, 66);
  renew(shape, {.threshold = given}, made);
  PieceWriter writer(shape, {}, 0);
  writer.add_frame(bytes_of(Pixels(32, 5000)).span());
  writer.name_cell(300);
  writer.finish();
  const std::array pieces{writer.bytes()};
  const RenewedConstants renewed = compute_stage_constants(
      shape,
      {.pieces = pieces, .earlier = encode_constants(shape, made, 66), .adu_per_photon = 66});
  made = decode_constants(shape, renewed.constants, 66);
  EXPECT_EQ(made.modes[0].pedestal.at(300, 0)[0], 5000);
  for (const unsigned cell : {0, 300, 351}) {
    EXPECT_EQ(made.threshold_origin(cell, 0), ThresholdOrigin::imported);
    EXPECT_EQ(made.threshold.at(cell, 0)[0], 7000);
  }
}

}  // namespace
}  // namespace trainline
