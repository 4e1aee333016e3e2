// The whole hall on links like 10 GbE, where some builders' links are much slower.

#include "sim/script.h"

namespace trainline::sim {
namespace {

class SlowBuilders : public Script {
 protected:
  void expect_no_loss(unsigned one_in, int times_slower) {
    constexpr unsigned kTrains = 300;
    Plan plan = small_hall();
    plan.config.detector.shape = {.modules = 16, .frames = 4, .rows = 16, .cols = 32};
    const std::uint64_t train_bytes = plan.config.detector.shape.train_bytes();
    plan.config.hall.builders = 40;
    plan.config.hall.storage = 8;
    plan.config.hall.trains_per_file = 64;
    plan.config.hall.builder_memory_bytes = plan.config.hall.storage_memory_bytes =
        20 * train_bytes;
    plan.config.network.port_queue_bytes = 2048;
    plan.network.latency = 100us;
    plan.job_time = 200us;
    Hall& hall = open(plan);

    const Duration byte_time = Duration(630ms) / train_bytes;
    for (const NodeId node : all(Role::frontend)) hall.machine(node).byte_time = byte_time;
    // The simulated frames compress half as well as a detector's.
    for (const NodeId node : all(Role::storage)) hall.machine(node).byte_time = byte_time / 2;
    for (const NodeId node : all(Role::builder)) {
      hall.machine(node).byte_time = byte_time * (node.index % one_in == 0 ? times_slower : 1);
    }
    const auto& run = start(kTrains);
    until([&] { return run.all_decided(); });
    EXPECT_EQ(run.tally.complete, kTrains);
    EXPECT_LT(longest_wait(run), 2500ms);
    rest();
  }
};

TEST_P(SlowBuilders, AQuarterAtATenthOfTheirSpeedCostNoTrain) { expect_no_loss(4, 10); }
TEST_P(SlowBuilders, HalfAtAQuarterOfTheirSpeedCostNoTrain) { expect_no_loss(2, 4); }

INSTANTIATE_TEST_SUITE_P(Sim, SlowBuilders, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
