#include "frontend/id_follower.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace trainline {
namespace {

// The largest error from the 50th train on, by an anchor that takes five trains to be agreed.
Duration worst_error(Duration pace, Duration hold_up, unsigned seed) {
  std::mt19937 random(seed);
  IdFollower follower(Beat{100ms});
  std::deque<Anchor> reported;
  Duration worst{};
  Duration arrived{};
  for (unsigned train = 1; train < 2000; ++train) {
    const Duration triggered = 1h + pace * train;
    arrived = std::max<Duration>(arrived, triggered + 1us * (random() % 1000));
    if (train % 50 == 0) arrived += hold_up;
    follower.hear({{TrainId{train}, WallTime{arrived}}, 0, std::nullopt}, Instant{arrived});
    if (const auto timing = follower.timing(Instant{arrived})) reported.push_back(timing->anchor);
    if (reported.size() > 5) reported.pop_front();
    if (train < 50) continue;
    const Beat agreed{100ms, {reported.front()}};
    worst = std::max(worst, abs(agreed.trigger_of(TrainId{train}) - WallTime{triggered}));
  }
  return worst;
}

TEST(IdFollower, TriggerTimesFollowARateThatIsOff) {
  for (const Duration pace : {92'000us, 95'238us, 99'000us, 101'000us, 105'000us, 109'000us}) {
    for (unsigned seed = 0; seed < 20; ++seed) {
      EXPECT_LE(worst_error(pace, 0ms, seed) / 1us, 13'000) << pace / 1us << " us, seed " << seed;
    }
  }
}

TEST(IdFollower, ANewAcquisitionHasItsOwnTimeAtOnce) {
  IdFollower follower(Beat{1s});
  for (unsigned train = 1; train <= 5; ++train) {
    follower.hear({{TrainId{train}, WallTime{1s * train}}, 0, 1s * train}, {});
  }
  follower.hear({{TrainId{6}, WallTime{6800ms}}, 0, 1ms}, {});
  EXPECT_EQ(follower.timing({}).value().anchor, (Anchor{TrainId{6}, WallTime{6800ms}}));
}

TEST(IdFollower, HoldUpsAreNotTakenForAnotherRate) {
  for (const Duration hold_up : {15ms, 120ms, 450ms}) {
    EXPECT_LE(worst_error(100ms, hold_up, 1) / 1us, 1000) << hold_up / 1ms;
  }
}

}  // namespace
}  // namespace trainline
