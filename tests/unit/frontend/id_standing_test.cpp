#include "frontend/id_standing.h"

#include <gtest/gtest.h>

namespace trainline {
namespace {

TEST(IdStanding, ATrainGoesOnlyToRunsOnItsSideOfAJumpBack) {
  IdStanding standing(DetectorConfig{});
  const Anchor before{TrainId{12}, WallTime{100s}};
  standing.pass_on(before.train, standing.add(before, 0, std::nullopt, 1));
  const std::uint64_t serial = standing.add({TrainId{1}, WallTime{101s}}, -12, std::nullopt, 1);
  standing.hear({.serial = serial, .repeats = TrainId{18}}, {});
  EXPECT_TRUE(standing.is_across_jump(before, WallTime{102s}));
  EXPECT_FALSE(standing.is_across_jump(before, WallTime{99s}));
  const Anchor after{TrainId{15}, WallTime{102'400ms}};
  EXPECT_TRUE(standing.is_across_jump(after, WallTime{99s}));
  EXPECT_FALSE(standing.is_across_jump(after, WallTime{101'300ms}));
}

}  // namespace
}  // namespace trainline
