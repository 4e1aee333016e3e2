#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "frontend/id_follower.h"

namespace trainline {
namespace {

TEST(GatedTriggers, EachPauseIsRememberedAndItsTrainsWaitForTheCatalog) {
  const Beat known{10ms, {{TrainId{100}, WallTime{1h}}}};
  IdFollower follower(known);
  std::vector<Anchor> resumed;
  Instant heard;
  for (unsigned train = 0; train < 300; ++train) {
    const Duration stamp = 10ms * train + 100ms * (train / 5);
    const Anchor arrival{TrainId{100 + train}, WallTime{1h + stamp}};
    heard = Instant{stamp};
    follower.hear({arrival, 0, stamp}, heard);
    if (train != 0 && train % 5 == 0) resumed.push_back(arrival);
  }
  EXPECT_EQ(follower.timing(heard).value().resumptions, resumed);
  EXPECT_TRUE(follower.has_shifted(TrainId{394}, known, heard - 500ms));
  EXPECT_FALSE(follower.has_shifted(TrainId{300}, known, heard - 500ms)) << "it has waited enough";
  EXPECT_FALSE(follower.has_shifted(TrainId{394}, {10ms, resumed}, heard - 500ms));
}

TEST(GatedTriggers, KnownIssueAVeryShortPauseIsForgottenAtTheNext) {
  IdFollower follower(Beat{10ms});
  for (unsigned train = 0; train < 15; ++train) {
    const Duration stamp = 10ms * train + 30ms * (train / 5);
    follower.hear({{TrainId{100 + train}, WallTime{1h + stamp}}, 0, stamp}, {});
  }
  const auto resumptions = follower.timing({}).value().resumptions;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(resumptions.size(), 2U), "resumptions");
}

}  // namespace
}  // namespace trainline
