// A train ID that no later train can check is never stored as good on its module's word alone.

#include <memory>
#include <utility>

#include "sim/jungfrau.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class SingleShots : public Script {
 protected:
  static constexpr unsigned kLeftOut = 30;  // Triggers between two shots.

  void record(unsigned modules, Duration period = 100ms) {
    Plan plan = small_hall();
    plan.config.detector.source = DetectorConfig::Source::udp;
    plan.config.detector.shape.modules = modules;
    plan.config.detector.beat.period = period;
    detector = std::make_shared<Jungfrau>(world, plan.config.detector, Jungfrau::Options{});
    plan.source_for = [it = detector](Process& frontend) { return it->source_for(frontend); };
    open(std::move(plan)).wait(20 * period);
    run = &start(StartRequest{});
    expect_more_complete_trains();
  }

  void expect_more_complete_trains() {
    const std::uint64_t wanted = run->tally.complete + 10;
    until([&] { return run->tally.complete >= wanted || run->last; });
    EXPECT_FALSE(run->last.has_value());
  }

  void await_triggers(unsigned count) {
    const std::uint64_t next = detector->next_id + count;
    until([&] { return detector->next_id >= next; });
  }

  void leave_triggers_out() {
    for (Jungfrau::Module& module : detector->modules) module.to_miss = kLeftOut;
    await_triggers(kLeftOut);
  }

  // Returns the ID that module 0 gives it.
  TrainId shoot(int wrong_by = 0) {
    const TrainId given{detector->next_id + wrong_by};
    detector->modules[0].id_offset = wrong_by;
    await_triggers(1);
    detector->modules[0].id_offset = 0;
    return given;
  }

  const Verdict& await_verdict(TrainId train) {
    until([&] { return run->has_verdict(train); });
    return verdict(*run, train);
  }

  void expect_wrong_shot_is_not_good(unsigned modules) {
    record(modules);
    leave_triggers_out();
    const TrainId wrong = shoot(-5);
    leave_triggers_out();
    EXPECT_TRUE(await_verdict(wrong).good().empty());
    expect_more_complete_trains();
  }

  std::shared_ptr<Jungfrau> detector;
  const trainline::Run* run = nullptr;
};

TEST_P(SingleShots, AWrongIdOfTheOnlyModuleIsNotGood) { expect_wrong_shot_is_not_good(1); }
TEST_P(SingleShots, AWrongIdOfOneModuleInTwoIsNotGood) { expect_wrong_shot_is_not_good(2); }
TEST_P(SingleShots, AWrongIdOfOneModuleInThreeIsNotGood) { expect_wrong_shot_is_not_good(3); }

TEST_P(SingleShots, AWrongIdIsNotGoodThoughTheIdsPausedForJustAsLong) {
  record(GetParam() % 3 + 1);
  detector->pause(2s, false);
  const TrainId wrong = shoot(20);
  detector->pause(5s, false);
  EXPECT_TRUE(await_verdict(wrong).good().empty());
}

TEST_P(SingleShots, OfTheOnlyModuleAreGoodButForTheFirstWhichIsKeptApart) {
  record(1);
  leave_triggers_out();
  const TrainId first = shoot();
  leave_triggers_out();
  const TrainId second = shoot();
  leave_triggers_out();
  EXPECT_TRUE(await_verdict(first).out_of_step.contains(0));
  EXPECT_THAT(explain(await_verdict(first)), testing::HasSubstr("confirms the train ID"));
  EXPECT_EQ(await_verdict(second).outcome, Outcome::complete);
  expect_more_complete_trains();
}

TEST_P(SingleShots, CostNoLaterTrainOfAModuleWhoseIdsHaveOnceJumped) {
  record(1);
  detector->next_id += 5;
  expect_more_complete_trains();
  leave_triggers_out();
  shoot();
  leave_triggers_out();
  expect_more_complete_trains();
}

TEST_P(SingleShots, OnWhichTwoModulesAgreeAreComplete) {
  record(2);
  leave_triggers_out();
  const TrainId shot = shoot();
  leave_triggers_out();
  EXPECT_EQ(await_verdict(shot).outcome, Outcome::complete);
}

TEST_P(SingleShots, AtALowRateTheOnlyModulesNextTrainRefutesAWrongId) {
  record(1, 1500ms);
  detector->pause(4500ms, false);
  const TrainId wrong = shoot(3);
  const WallTime shot_at = world.wall();
  EXPECT_EQ(await_verdict(wrong).outcome, Outcome::complete);
  EXPECT_GT(await_verdict(wrong).triggered_at, shot_at + 4s);
  expect_more_complete_trains();
}

INSTANTIATE_TEST_SUITE_P(Seeds, SingleShots, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
