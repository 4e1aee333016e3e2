// How long trains wait for a front-end that is away, and how many builders get each.

#include "sim/script.h"

namespace trainline::sim {
namespace {

class AbsentFrontend : public Script {
 protected:
  unsigned attempts(Hall& hall) {
    unsigned count = 0;
    for (const NodeId node : all(Role::builder))
      count += hall.status(node).value("accepted_trains", 0U);
    return count;
  }
  // Each seed takes another, since module 0 also chooses the builders.
  static NodeId absentee() { return frontend_node(GetParam() % 3); }
  static void expect_only_its_module_missing(const trainline::Run& run) {
    EXPECT_EQ(run.tally.lost, 0U);
    for (unsigned module = 0; module < 3; ++module) {
      EXPECT_EQ(run.missing_by_module[module], module == absentee().index ? run.tally.partial : 0);
    }
  }
};

TEST_P(AbsentFrontend, ThatStaysDeadSendsNoTrainToTwoBuilders) {
  Hall& hall = open();
  const auto& run = start(200);
  until_trigger(run.first + 10);
  crash(hall, absentee());
  until_trigger(run.first + 50);
  const unsigned before = attempts(hall);
  until([&] { return run.all_decided(); });
  EXPECT_LE(attempts(hall) - before, 150U);
  expect_only_its_module_missing(run);
}

TEST_P(AbsentFrontend, ThatStaysDeadLeavesNoTrainWithASoleCopy) {
  Hall& hall = open();
  const auto& run = start(150);
  crash(hall, absentee());
  for (unsigned builder = 0; builder < 3; ++builder) {
    hall.wait(world.random.between(2s, 3s));
    suffer(power_off(hall, builder_node(builder)), 1s);
  }
  until([&] { return run.all_decided(); });
  expect_only_its_module_missing(run);
}

TEST_P(AbsentFrontend, ThatWasLongDeadIsWaitedForAgainAsSoonAsItIsBack) {
  Hall& hall = open();
  const auto& run = start(120);
  suffer(crash(hall, absentee()), 6s);
  const TrainId back = hall.config.detector.beat.train_at(world.wall()) + 1;
  hall.wait(1s);
  suffer(pause(hall, absentee()), 1500ms);
  rest();
  for (TrainId train = back; train <= *run.last; ++train) {
    EXPECT_EQ(verdict(run, train).outcome, Outcome::complete) << train - back;
  }
}

TEST_P(AbsentFrontend, ThatTheControlNodesStillHearIsWaitedFor) {
  Hall& hall = open();
  const auto& run = start(200);
  const Fault fault = cut(hall, absentee(), all(Role::builder), Way::both);
  until_trigger(run.first + 190);
  EXPECT_FALSE(run.has_verdict(run.first + 175));
  fault.heal();
  rest();
}

INSTANTIATE_TEST_SUITE_P(Sim, AbsentFrontend, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
