// Halls with so few nodes that no other can hide a mistake in choosing one.

#include "sim/script.h"

namespace trainline::sim {
namespace {

class SmallHall : public Script {};

TEST_P(SmallHall, TheOnlyBuilderGetsTrainsAgainAfterEachRestart) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = 1;
  plan.config.detector.beat.period = 200ms;
  plan.config.detector.buffer = 1s;
  plan.config.hall.builders = 1;
  Hall& hall = open(plan);
  const auto& run = start(StartRequest{});
  for (unsigned restart = 0; restart < 40; ++restart) {
    suffer(crash(hall, builder_node(0)), world.random.between(900ms, 1500ms));
    hall.wait(3s);
    const std::uint64_t before = run.tally.complete;
    hall.wait(1s);
    ASSERT_GT(run.tally.complete, before) << "after restart " << restart;
  }
}

TEST_P(SmallHall, ABuilderThatCannotReachOneOfTwoStorageNodesSaysSoInTime) {
  Plan plan = small_hall();
  plan.config.hall.builders = plan.config.hall.storage = 2;
  plan.network.link_timeout = 3s;
  plan.job_time = 10ms;
  plan.byte_time = 50us;
  plan.config.network.port_queue_bytes = 0;
  Hall& hall = open(plan);
  const auto& run = start(100);
  const Fault fault = cut(hall, builder_node(0), {storage_node(1)}, Way::out);
  until([&] { return run.all_decided(); });
  fault.heal();
  rest();
  EXPECT_EQ(run.tally.complete, 100U);
  EXPECT_LT(longest_wait(run), 1200ms);
}

INSTANTIATE_TEST_SUITE_P(Sim, SmallHall, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
