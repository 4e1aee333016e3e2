#include "catalog/trigger_time.h"

#include <gtest/gtest.h>

#include "catalog/catalog.h"

namespace trainline {
namespace {

constexpr WallTime kNoon{1'800'000'000s};

// One run, from train 100 on, which is expected at noon.
class TriggerTime : public ::testing::Test {
 protected:
  TriggerTime() {
    const RunSettings settings{.beat = {100ms, {{TrainId{98}, kNoon - 200ms}}},
                               .builders = 1,
                               .storage = 2,
                               .identified_by = IdentifiedBy::facility_id};
    apply(StartRun{1, settings, TrainId{100}, TrainId{120}});
  }

  void apply(Command command) { catalog_.apply(encode_entry({1, {std::move(command)}})); }
  void decide(std::uint64_t train, Duration time) {
    apply(Decide{RunId{1},
                 {.train = TrainId{train},
                  .triggered_at = kNoon + time,
                  .time_quality = TimeQuality::measured}});
  }
  [[nodiscard]] const trainline::Run& run() const { return *catalog_.find(RunId{1}); }
  [[nodiscard]] Duration estimate(std::uint64_t train) const {
    Verdict lost{.train = TrainId{train}};
    estimate_time(run(), lost);
    EXPECT_EQ(lost.time_quality, TimeQuality::estimated);
    return trigger_time(run().settings, lost) - kNoon;
  }

  Catalog catalog_;
};

TEST_F(TriggerTime, ALostTrainLiesBetweenItsNeighbours) {
  decide(100, 3ms);
  decide(104, 83ms);
  decide(110, 30s);
  EXPECT_EQ(estimate(102), 43ms);
  EXPECT_EQ(estimate(105), 183ms);
  EXPECT_EQ(estimate(111), 30'100ms);
}

TEST_F(TriggerTime, TheBeatKeepsTheFirstTimeAndTheLastAndDoesNotGrow) {
  for (unsigned train = 0; train <= 20; ++train) decide(100 + train, 3ms + 1s * train);
  const Beat& beat = run().settings.beat;
  EXPECT_EQ(beat.trigger_of(run().first), kNoon + 3ms);
  EXPECT_EQ(beat.trigger_of(TrainId{120}), kNoon + 20'003ms);
  EXPECT_LE(beat.anchors.size(), 3U);
}

TEST_F(TriggerTime, ARunWaitsForItsLastTrainWhateverTheClockSays) {
  decide(119, 1900ms);
  EXPECT_TRUE(has_triggers_left(run(), kNoon + 1h));
  EXPECT_LT(newest_train(run(), kNoon + 1h), TrainId{150});
  decide(120, 50s);
  EXPECT_FALSE(has_triggers_left(run(), kNoon));
}

TEST(TriggerTimeOfAnOldRun, IsThatOfItsAnchors) {
  const RunSettings old{.beat = {100ms, {{TrainId{10}, kNoon}, {TrainId{20}, kNoon + 5s, 90ms}}},
                        .identified_by = IdentifiedBy::inference};
  EXPECT_EQ(trigger_time(old, Verdict{.train = TrainId{19}}), kNoon + 900ms);
  EXPECT_EQ(trigger_time(old, Verdict{.train = TrainId{22}}), kNoon + 5180ms);
}

}  // namespace
}  // namespace trainline
