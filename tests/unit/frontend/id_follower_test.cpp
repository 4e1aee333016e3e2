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

// How long after the time that the follower then has for it a train came.
Duration hear(IdFollower& follower, unsigned train, Duration arrived,
              std::optional<Duration> stamp = std::nullopt) {
  follower.hear({{TrainId{train}, WallTime{arrived}}, 0, stamp}, Instant{arrived});
  const std::optional<Timing> timing = follower.timing(Instant{arrived});
  if (!timing) return {};
  return WallTime{arrived} - Beat{100ms, {timing->anchor}}.trigger_of(TrainId{train});
}

TEST(IdFollower, TriggerTimesFollowARateThatChangesAltogether) {
  for (const bool has_stamps : {true, false}) {
    for (const Duration pace : {10ms, 40ms, 70ms, 160ms, 300ms}) {
      IdFollower follower(Beat{100ms});
      Duration time = 1h;
      Duration worst{};
      for (unsigned train = 1; train < 300; ++train) {
        time += train > 20 && train < 200 ? pace : 100ms;
        const auto stamp = has_stamps ? std::optional(time) : std::nullopt;
        const Duration error = abs(hear(follower, train, time, stamp));
        if (train > 25) worst = std::max(worst, error);
        EXPECT_TRUE(train < 210 || error == 0ns) << train;
      }
      const Duration limit = has_stamps ? 0ms : pace < 100ms ? 200ms : 1000ms;
      EXPECT_LE(worst / 1ms, limit / 1ms) << pace / 1ms << " ms, stamps " << has_stamps;
    }
  }
}

TEST(IdFollower, TrainsThatStayUnsteadyAfterAPauseGetANewTime) {
  IdFollower follower(Beat{100ms});
  for (unsigned train = 1; train <= 20; ++train) hear(follower, train, 100ms * train);
  for (unsigned train = 21; train <= 30; ++train) {
    hear(follower, train, 5s + 100ms * (train + train % 2));
  }
  EXPECT_EQ(follower.timing({}).value().anchor, (Anchor{TrainId{21}, WallTime{7100ms}}));
}

TEST(IdFollower, AHoldUpAfterAPauseDoesNotLeaveTrainsTheOldTime) {
  IdFollower follower(Beat{100ms});
  for (unsigned train = 1; train <= 20; ++train) hear(follower, train, 100ms * train);
  for (unsigned train = 21; train <= 30; ++train) {
    hear(follower, train, 300ms + 100ms * std::max(train, 23U));
  }
  EXPECT_EQ(follower.timing({}).value().anchor, (Anchor{TrainId{21}, WallTime{2400ms}}));
}

TEST(IdFollower, ALongHoldUpThatIsSlowlyCaughtUpMovesNoTime) {
  IdFollower follower(Beat{100ms});
  Duration arrived{};
  for (unsigned train = 1; train < 100; ++train) {
    arrived = std::max<Duration>(100ms * train, arrived + (train == 20 ? 3s : 30ms));
    EXPECT_EQ(hear(follower, train, arrived), arrived - 100ms * train);
  }
}

TEST(IdFollower, AStepOfTheClockIsReportedLikeAPauseButALongSilenceIsNot) {
  for (const Duration silence : {0s, 100s}) {
    IdFollower follower(Beat{100ms});
    for (unsigned train = 1; train <= 20; ++train) {
      const int is_after = train > 10 ? 1 : 0;
      follower.hear({{TrainId{train}, WallTime{100ms * train + 100s * is_after}}, 0, std::nullopt},
                    Instant{100ms * train + silence * is_after});
    }
    EXPECT_EQ(follower.timing({}).value().resumptions.empty(), silence > 0s);
  }
}

TEST(IdFollower, HoldUpsAreNotTakenForAnotherRate) {
  for (const Duration hold_up : {15ms, 120ms, 450ms}) {
    EXPECT_LE(worst_error(100ms, hold_up, 1) / 1us, 1000) << hold_up / 1ms;
  }
}

}  // namespace
}  // namespace trainline
