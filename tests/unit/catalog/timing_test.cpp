#include <gtest/gtest.h>

#include "catalog/catalog.h"

namespace trainline {
namespace {

using enum FollowTiming::Event;

constexpr WallTime kNoon{1'800'000'000s};

// One run, from train 100 on, which is triggered at noon.
class TimingTest : public ::testing::Test {
 protected:
  TimingTest() {
    follow(jumped, 100, kNoon);
    const RunSettings settings{.beat = catalog_.timing().beat, .builders = 1, .storage = 2};
    apply(StartRun{1, settings, TrainId{100}});
  }

  void apply(Command command) { catalog_.apply(encode_entry({1, {std::move(command)}})); }
  void follow(FollowTiming::Event event, std::uint64_t train, WallTime time, TrainId last = {}) {
    apply(FollowTiming{catalog_.timing().revision + 1, event, 100ms, {TrainId{train}, time}, last});
  }
  void decide(std::uint64_t train) { apply(Decide{RunId{1}, {.train = TrainId{train}}}); }
  [[nodiscard]] const trainline::Run& run() const { return *catalog_.find(RunId{1}); }
  [[nodiscard]] Duration time_of(std::uint64_t train) const {
    return run().settings.beat.trigger_of(TrainId{train}) - kNoon;
  }

  Catalog catalog_;
};

TEST_F(TimingTest, DriftLeavesDecidedTrainsTheirTimes) {
  decide(112);
  follow(moved, 110, kNoon + 1020ms);
  EXPECT_EQ(time_of(112), 1200ms);
  EXPECT_EQ(time_of(113), 1320ms);
}

TEST_F(TimingTest, ATrainThatIsDecidedDuringAPauseDoesNotProlongIt) {
  follow(paused, 110, kNoon + 62s);
  decide(110);
  follow(moved, 112, kNoon + 1200ms);
  EXPECT_EQ(time_of(110), 1s);
  EXPECT_EQ(time_of(120), 2s);
  EXPECT_TRUE(catalog_.follows_timing(run()));
}

TEST_F(TimingTest, ALongSilenceEndsTheRunAtItsLastTrain) {
  follow(paused, 110, kNoon + 62s);
  follow(stopped, 109, kNoon + 900ms, TrainId{109});
  EXPECT_EQ(run().last, TrainId{109});
  EXPECT_EQ(run().end_cause, EndCause::ids_stopped);
}

TEST_F(TimingTest, ARunThatAJumpHasEndedKeepsItsOwnTimes) {
  follow(jumped, 5, kNoon + 1s, TrainId{109});
  follow(moved, 105, kNoon + 12s);
  EXPECT_EQ(run().end_cause, EndCause::ids_jumped);
  EXPECT_EQ(time_of(109), 900ms);
}

}  // namespace
}  // namespace trainline
