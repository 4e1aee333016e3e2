// Builders whose links have little to spare.

#include <gtest/gtest-spi.h>

#include "sim/script.h"

namespace trainline::sim {
namespace {

class NarrowBuilders : public Script {
 protected:
  static Plan model(unsigned builders) {
    Plan plan = small_hall();
    plan.config.detector.shape = {.modules = 4, .frames = 16, .rows = 4, .cols = 32};
    plan.config.hall.builders = builders;
    plan.config.hall.storage = 4;
    plan.config.hall.trains_per_file = 64;
    plan.config.network.port_queue_bytes = 2048;
    plan.network.latency = 100us;
    plan.job_time = 200us;
    return plan;
  }
  static void cap(Hall& hall, NodeId node, Duration for_a_train) {
    hall.machine(node).byte_time = for_a_train / hall.config.detector.shape.train_bytes();
  }

  // The longest wait of a train from 15 s after a builder's pause of 3 s.
  Duration wait_after_a_pause(double storage_memory_in_fragments) {
    Plan plan = model(4);
    plan.config.hall.storage_memory_bytes = static_cast<std::uint64_t>(
        storage_memory_in_fragments * plan.config.detector.shape.fragment_bytes());
    Hall& hall = open(plan);
    for (const NodeId node : all(Role::builder)) cap(hall, node, 190ms);
    const auto& run = start(300);
    until_trigger(run.first + 50);
    suffer(pause(hall, builder_node(0)), 3s);
    until([&] { return run.all_decided(); });
    EXPECT_EQ(run.tally.complete, 300U);
    Duration longest{};
    for (TrainId train = run.first + 230; train <= run.last.value(); ++train) {
      const WallTime saved = hall.checker.trains().at({run.id, train}).committed;
      longest = std::max<Duration>(longest, saved - run.settings.beat.trigger_of(train));
    }
    return longest;
  }
};

// Known issue 3.3.
TEST_P(NarrowBuilders, ThatTurnSlowHoldNoTrainForLong) {
  Hall& hall = open(model(24));
  for (const NodeId node : all(Role::builder)) cap(hall, node, 630ms);
  const auto& run = start(400);
  // What it costs depends on how far the builder has got with its train.
  for (unsigned builder = 0; builder < 9; ++builder) {
    until_trigger(run.first + 30 + 41 * builder);
    hall.machine(builder_node(builder)).byte_time *= 20;
  }
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 400U);
  const double longest_s = to_seconds(longest_wait(run));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest_s, 2.5), "longest_s");
  EXPECT_LT(longest_s, 4.5) << "it has got worse";
}

TEST_P(NarrowBuilders, CatchUpAfterAPauseIfStorageHoldsTwoPieces) {
  EXPECT_LT(wait_after_a_pause(2.5), 1s);
}

// Known issue 3.50.
TEST_P(NarrowBuilders, CatchUpAfterAPauseIfStorageHoldsOnePiece) {
  const double longest_s = to_seconds(wait_after_a_pause(1.5));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest_s, 1.0), "longest_s");
}

INSTANTIATE_TEST_SUITE_P(Sim, NarrowBuilders, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
