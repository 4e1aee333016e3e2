// Halls in which messages wait behind the frames, for longer than a takeover delay.

#include "sim/script.h"

namespace trainline::sim {
namespace {

class DeepQueues : public Script {
 protected:
  // A train needs `entering` on any one link.
  Hall& open_with(Duration longest_queue, Duration entering, Duration period, unsigned builders,
                  Duration buffer = 4s) {
    Plan plan = small_hall();
    Config& config = plan.config;
    config.detector.shape = {.modules = 8, .frames = 8, .rows = 4, .cols = 32};
    const std::uint64_t train_bytes = config.detector.shape.train_bytes();
    config.detector.beat.period = period;
    config.detector.buffer = buffer;
    config.recovery.patience = 60s;
    config.hall.builders = builders;
    config.hall.storage = 8;
    config.hall.trains_per_file = 64;
    config.hall.builder_memory_bytes = config.hall.storage_memory_bytes = 8 * train_bytes;
    config.network.port_queue_bytes = 512;
    plan.network.latency = 1ms;
    plan.network.longest_queue = longest_queue;
    plan.job_time = 200us;
    Hall& hall = open(plan);
    for (const NodeId node : config.nodes()) hall.machine(node).byte_time = entering / train_bytes;
    return hall;
  }

  unsigned builders_sum(Hall& hall, const char* figure) {
    unsigned sum = 0;
    for (const NodeId node : all(Role::builder)) sum += hall.status(node).value(figure, 0U);
    return sum;
  }

  PureNoise noise_;
};

TEST_P(DeepQueues, MakeNoSoundNodeSeemSilent) {
  constexpr unsigned kTrains = 60;
  Hall& hall = open_with(800ms, 1600ms, 500ms, 10);
  const auto& run = start(kTrains);
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, kTrains);
  EXPECT_LE(builders_sum(hall, "accepted_trains"), kTrains * 11 / 10);
  EXPECT_LE(builders_sum(hall, "parkings"), kTrains / 4);
}

TEST_P(DeepQueues, DoNotHideTheDeathOfAStorageNodeOrABuilder) {
  Hall& hall = open_with(800ms, 1600ms, 500ms, 10, 8s);
  const auto& run = start(30);
  until_trigger(run.first + 15);
  hall.power_off(storage_node(3));
  for (unsigned builder = 0; builder < 3; ++builder) hall.power_off(builder_node(builder));
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 30U);
  EXPECT_LT(longest_wait(run), 10s);
}

// The train is by then older than the time for which a silent front-end is waited for.
class SlowTrain : public DeepQueues {
 protected:
  void keeps_its_modules_through(Duration age, const std::function<void(Hall&)>& fault) {
    Hall& hall = open_with(0ms, 1s, 10s, 1);
    hall.machine(frontend_node(7)).byte_time *= 160;
    const auto& run = start(1);
    until_trigger(run.first);
    hall.wait(age);
    ASSERT_FALSE(run.all_decided());
    fault(hall);
    until([&] { return run.all_decided(); });
    EXPECT_EQ(run.tally.complete, 1U);
  }
};

TEST_P(SlowTrain, KeepsTheModuleOfAFrontendThatPauses) {
  keeps_its_modules_through(15s, [&](Hall& hall) { suffer(pause(hall, frontend_node(7)), 2s); });
}

TEST_P(SlowTrain, KeepsTheModuleOfAFrontendWhoseLinkIsReset) {
  keeps_its_modules_through(15s, [](Hall& hall) {
    hall.network.reset(hall.machine(builder_node(0)), hall.machine(frontend_node(7)));
  });
}

INSTANTIATE_TEST_SUITE_P(Sim, DeepQueues, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Sim, SlowTrain, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
