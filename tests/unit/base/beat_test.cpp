#include "base/beat.h"

#include <gtest/gtest.h>

namespace trainline {
namespace {

constexpr WallTime kNoon{1'800'000'000s};

TEST(Beat, FollowsAPauseAndAJump) {
  Beat beat;
  beat.add({TrainId{100}, kNoon});
  beat.add({TrainId{110}, kNoon + 5s});  // After a pause.
  beat.add({TrainId{500}, kNoon + 6s});
  EXPECT_EQ(beat.train_at(kNoon - 1ns), TrainId{99});
  EXPECT_EQ(beat.train_at(kNoon + 4s), TrainId{109});
  EXPECT_EQ(beat.train_at(kNoon + 5950ms), TrainId{119});
  EXPECT_EQ(beat.train_at(kNoon + 6100ms), TrainId{501});
  EXPECT_EQ(beat.trigger_of(TrainId{109}), kNoon + 900ms);
  EXPECT_EQ(beat.trigger_of(TrainId{300}), kNoon + 6s);
  EXPECT_EQ(beat.from(Anchor{TrainId{200}, kNoon}).trigger_of(TrainId{500}), kNoon + 30s);
}

TEST(Beat, ANewAnchorReplacesOneThatPutATrainOff) {
  Beat beat;
  beat.add({TrainId{100}, kNoon});
  beat.add({TrainId{110}, kNoon + 60s});
  beat.add({TrainId{130}, kNoon + 3s});
  EXPECT_EQ(beat.trigger_of(TrainId{120}), kNoon + 2s);
}

TEST(Beat, IdsFarFromTheAnchorOverflowNothing) {
  const Beat beat{100ms, {{TrainId{1ULL << 62U}, kNoon}}};
  EXPECT_LT(beat.trigger_of(TrainId{1}), kNoon);
  EXPECT_GT(beat.trigger_of(TrainId{UINT64_MAX}), kNoon);
  EXPECT_EQ((Beat{100ms, {{TrainId{3}, kNoon}}}.train_at(kNoon - 1h)), TrainId{});
}

}  // namespace
}  // namespace trainline
