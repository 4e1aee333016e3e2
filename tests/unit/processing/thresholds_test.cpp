#include "processing/calibration/thresholds.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace trainline {
namespace {

TEST(Thresholds, APixelThatAnEarlierReleaseMaskedNeedsBothStagesMeasuredAgain) {
  const Shape shape{1, 1, 1, 2, GainStages::agipd};
  StageConstants old = decode_constants(shape, {}, 66);
  old.level = {1, 3, 2, {5000, 5000, 7000, 6500, 9000, 9000}};
  old.threshold = {1, 2, 2, {6000, kBadThreshold, 8000, 7750}};
  StageConstants made = decode_constants(shape, encode_constants(shape, old, 66), 66);
  for (const unsigned stage : {0, 1}) {
    EXPECT_EQ(thresholds_in_force(made, 0, 0), (std::vector<std::uint16_t>{6000, kBadThreshold}));
    std::ranges::fill(made.least_step.at(0, stage), least_step_for(9));
    made.level.at(0, stage)[1] += stage == 0 ? -4 : 4;  // Levels drift.
    measure_thresholds(made, 0, 0);
  }
  EXPECT_EQ(thresholds_in_force(made, 0, 0), (std::vector<std::uint16_t>{6000, 5750}));
}

}  // namespace
}  // namespace trainline
