// Nodes that come back are put to use at once.

#include "sim/script.h"

namespace trainline::sim {
namespace {

class Returning : public Script {
 protected:
  static constexpr NodeId kAbsent = storage_node(3);

  // One range, and ports on which rebuilding a module of it takes many seconds.
  static Plan capped_hall() {
    Plan plan = small_hall();
    plan.config.detector.shape.modules = 8;
    plan.config.hall.storage = 4;
    plan.config.hall.trains_per_file = 256;
    plan.byte_time = 100us;
    return plan;
  }
};

TEST_P(Returning, AStorageNodeCutOffAsARangeClosesGetsItsShareBack) {
  Hall& hall = open(capped_hall());
  const auto& run = start(250);
  until_trigger(run.last.value() - 55);
  const Fault fault = isolate(hall, kAbsent, Way::both);
  until([&] { return run.is_placed(0); });
  ASSERT_FALSE(run.placement(0)->nodes.contains(kAbsent.index));
  suffer(fault, 1s);
  const Duration back = world.now();
  until([&] { return run.finished(); });
  EXPECT_LT(to_seconds(world.now() - back), 5);
  EXPECT_TRUE(run.placement(0)->nodes.contains(kAbsent.index));
  rest();
  EXPECT_EQ(run.tally.complete, 250U);
}

TEST_P(Returning, AStorageNodeThatKeepsLeavingIsNotWaitedForAgainAndAgain) {
  Hall& hall = open(capped_hall());
  const auto& run = start(250);
  until_trigger(run.last.value() - 55);
  for (unsigned turn = 0; turn < 12 && !run.finished(); ++turn) {
    suffer(isolate(hall, kAbsent, Way::both), 6s);
    hall.wait(400ms);
  }
  EXPECT_TRUE(run.finished());
  EXPECT_LE(run.placement(0)->version, 4U);
  rest();
}

TEST_P(Returning, ARangeThatIsBeingRebuiltGoesBackToItsNode) {
  Plan plan = capped_hall();
  plan.config.recovery.repair_after = 2s;
  Hall& hall = open(plan);
  const auto& run = start(250);
  rest();
  const Homes homes = run.placement(0)->homes;
  const Fault fault = isolate(hall, kAbsent, Way::both);
  until([&] { return run.placement(0)->version == 2; });
  suffer(fault, 5s);
  const Duration back = world.now();
  until([&] { return run.placement(0)->settled(); });
  EXPECT_LT(to_seconds(world.now() - back), 5);
  EXPECT_EQ(run.placement(0)->homes, homes);
  rest();
  EXPECT_EQ(hall.status(kAbsent)["repaired_bytes"], 0);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Returning, ItGoesBackUnderANewCoordinatorToo) {
  Plan plan = capped_hall();
  plan.config.recovery.repair_after = 2s;
  Hall& hall = open(plan);
  const auto& run = start(250);
  rest();
  const Homes homes = run.placement(0)->homes;
  const Fault fault = isolate(hall, kAbsent, Way::both);
  until([&] { return run.placement(0)->version == 2; });
  suffer(crash(hall, control_node(0)), 100ms);
  suffer(fault, 5s);
  rest();
  EXPECT_EQ(run.placement(0)->homes, homes);
  EXPECT_EQ(hall.status(kAbsent)["repaired_bytes"], 0);
}

// The control nodes do not hear that it is back.
TEST_P(Returning, ARepairThatIsUnderWayCopiesFromTheNodeThatItReplaces) {
  Plan plan = capped_hall();
  plan.config.recovery.repair_after = 2s;
  Hall& hall = open(plan);
  const auto& run = start(250);
  rest();
  const Fault fault = isolate(hall, kAbsent, Way::both);
  until([&] { return run.placement(0)->version == 2; });
  const Fault unheard = cut(hall, kAbsent, all(Role::control), Way::both);
  suffer(fault, 5s);
  unsigned copied = 0;
  hall.network.tap = [&](NodeId, NodeId to, const Message& message) {
    copied += to == kAbsent && std::holds_alternative<PieceRequest>(message) ? 1 : 0;
    return true;
  };
  until([&] { return run.placement(0)->settled() || run.placement(0)->version != 2; });
  EXPECT_GT(copied, 250U);
  unheard.heal();
  rest();
  EXPECT_TRUE(reads_back(run));
}

INSTANTIATE_TEST_SUITE_P(Sim, Returning, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
