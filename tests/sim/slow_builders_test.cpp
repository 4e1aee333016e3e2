// Halls on links like 10 GbE, where builders are slow or only seem to be.

#include "frontend/dispatch/routing.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

constexpr unsigned kTrains = 300;

class SlowBuilders : public Script {
 protected:
  Hall& open_capped(unsigned builders, Duration buffer = 2s) {
    Plan plan = small_hall();
    plan.config.detector.buffer = buffer;
    plan.config.detector.shape = {.modules = 16, .frames = 4, .rows = 16, .cols = 32};
    const std::uint64_t train_bytes = plan.config.detector.shape.train_bytes();
    plan.config.hall.builders = builders;
    plan.config.hall.storage = 8;
    plan.config.hall.trains_per_file = 64;
    plan.config.hall.builder_memory_bytes = 20 * train_bytes;
    plan.config.hall.storage_memory_bytes = 20 * train_bytes;
    plan.config.network.port_queue_bytes = 2048;
    plan.network.latency = 100us;
    plan.job_time = 200us;
    Hall& hall = open(plan);

    const Duration byte_time = Duration(630ms) / train_bytes;
    for (const NodeId node : all(Role::frontend)) hall.machine(node).byte_time = byte_time;
    for (const NodeId node : all(Role::builder)) hall.machine(node).byte_time = byte_time;
    // The simulated frames compress half as well as a detector's.
    for (const NodeId node : all(Role::storage)) hall.machine(node).byte_time = byte_time / 2;
    return hall;
  }

  unsigned attempts(Hall& hall) {
    unsigned sum = 0;
    for (const NodeId node : all(Role::builder)) {
      sum += hall.status(node).value("accepted_trains", 0U);
    }
    return sum;
  }

  void expect_no_loss(const std::function<bool(unsigned)>& is_slow, int times_slower) {
    Hall& hall = open_capped(40);
    for (const NodeId node : all(Role::builder)) {
      if (is_slow(node.index)) hall.machine(node).byte_time *= times_slower;
    }
    const auto& run = start(kTrains);
    until([&] { return run.all_decided(); });
    EXPECT_EQ(run.tally.complete, kTrains);
    EXPECT_LT(longest_wait(run), 2500ms);
    rest();
  }

  void expect_no_storm(Hall& hall, const std::vector<NodeId>& paused, Duration time,
                       unsigned trains_apart) {
    std::uint64_t pulled = 0;
    hall.network.tap = [&](NodeId /*from*/, NodeId /*to*/, const Message& message) {
      if (const auto* pull = std::get_if<Pull>(&message)) pulled += pull->size;
      return true;
    };
    const auto& run = start(kTrains);
    for (unsigned train = 30; train < kTrains - 30; train += trains_apart) {
      until_trigger(run.first + train);
      std::vector<Fault> faults;
      faults.reserve(paused.size());
      for (const NodeId node : paused) faults.push_back(pause(hall, node));
      hall.wait(time);
      for (const Fault& fault : faults) fault.heal();
    }
    until([&] { return run.all_decided(); });
    hall.network.tap = nullptr;
    EXPECT_EQ(run.tally.complete, kTrains);
    EXPECT_LT(pulled, hall.config.detector.shape.train_bytes() * kTrains * 11 / 10);
    rest();
  }
};

TEST_P(SlowBuilders, AQuarterAtATenthOfTheirSpeedCostNoTrain) {
  expect_no_loss([](unsigned builder) { return builder % 4 == 0; }, 10);
}

TEST_P(SlowBuilders, HalfAtAQuarterOfTheirSpeedCostNoTrain) {
  expect_no_loss([](unsigned builder) { return builder % 2 == 0; }, 4);
}

TEST_P(SlowBuilders, TenNeighboursAtATenthOfTheirSpeedCostNoTrain) {
  expect_no_loss([](unsigned builder) { return builder < 10; }, 10);
}

// Known issue 2.90. The ten others could carry the beam with half as much again to spare.
// Some seeds lose no train.
TEST_P(SlowBuilders, NineInTenThatBecomeSlowAtOnceCostFewTrains) {
  Hall& hall = open_capped(100);
  const auto& run = start(150);
  until_trigger(run.first + 30);
  for (const NodeId node : all(Role::builder)) {
    if (node.index % 10 != 0) hall.machine(node).byte_time *= 10;
  }
  until([&] { return run.all_decided(); });
  EXPECT_GT(run.tally.complete, 110U) << "it has got worse";
}

TEST_P(SlowBuilders, AConnectionThatCarriesMessagesButNoFramesCostsNoTrain) {
  Hall& hall = open_capped(40);
  hall.network.tap = [](NodeId from, NodeId to, const Message& message) {
    return from.index != 15 || to.index % 10 != 0 || !std::holds_alternative<FragmentData>(message);
  };
  const auto& run = start(100);
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 100U);
  EXPECT_LT(longest_wait(run), 3500ms);
  rest();
}

// As on machines that share their network with others.
TEST_P(SlowBuilders, LinksOfChangingSpeedCauseNoExtraAttempts) {
  Hall& hall = open_capped(40, 4600ms);
  std::map<NodeId, Duration> usual;
  for (const NodeId node : hall.config.nodes()) usual[node] = hall.machine(node).byte_time;
  const auto& run = start(kTrains);
  while (!run.all_decided() && world.failure().empty()) {
    for (const auto& [node, time] : usual) {
      hall.machine(node).byte_time = world.random.between(time, time * 2);
    }
    hall.wait(500ms);
  }
  EXPECT_EQ(run.tally.complete, kTrains);
  EXPECT_LT(attempts(hall), kTrains * 102 / 100);
  rest();
}

// A promise made just after such a wait is far too late, and the next one is not.
TEST_P(SlowBuilders, TcpTimeoutsAndShortWaitsForACpuCauseNoExtraAttempts) {
  Hall& hall = open_capped(40, 4s);
  const auto& run = start(100);
  for (TrainId train = run.first + 10; train < *run.last; train = train + 2) {
    until_trigger(train);
    hall.wait(world.random.between(0ms, 100ms));
    const NodeId victim = builder_node(candidate(train - world.random.below(4), 40, 0));
    if (world.random.percent(50)) {
      suffer(pause(hall, victim), 100ms);
    } else {
      hall.network.holds_up = [&](NodeId /*from*/, NodeId to, const Message& message) {
        return to == victim && std::holds_alternative<FragmentData>(message) ? 220ms : 0ms;
      };
      hall.wait(20ms);
      hall.network.holds_up = nullptr;
    }
  }
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 100U);
  EXPECT_EQ(attempts(hall), 100U);
  rest();
}

// Packed trains take a third of the time, and the buffer lasts far longer than anybody should wait.
TEST_P(SlowBuilders, ATrainIsTakenOverWheneverItsBuilderTurnsSlow) {
  Hall& hall = open_capped(40, 4500ms);
  for (const NodeId node : hall.config.nodes()) hall.machine(node).byte_time /= 3;
  const auto& run = start(130);
  for (unsigned turn = 1; turn <= 9; ++turn) {
    const TrainId train = run.first + 13 * turn;
    until_trigger(train);
    hall.wait(turn * 25ms);
    hall.machine(builder_node(candidate(train, 40, 0))).byte_time *= 10;
  }
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 130U);
  EXPECT_LT(longest_wait(run), 1500ms);
  rest();
}

TEST_P(SlowBuilders, PausesOfAllFrontendsStartNoStorm) {
  Hall& hall = open_capped(16);
  expect_no_storm(hall, all(Role::frontend), 1200ms, 60);
}

// The rules for slow builders apply only where builders outnumber a buffer's slots.
TEST_P(SlowBuilders, PausesOfAllFrontendsStartNoStormWithBuildersToSpare) {
  Hall& hall = open_capped(40);
  expect_no_storm(hall, all(Role::frontend), 1200ms, 40);
}

TEST_P(SlowBuilders, OnePauseWithFewBuildersToSpareStartsNoStorm) {
  expect_no_storm(open_capped(8), {builder_node(1)}, 1500ms, kTrains);
}

TEST_P(SlowBuilders, SeldomWaitAgainForAPausedStorageNode) {
  Hall& hall = open_capped(40);
  const auto& run = start(kTrains + 100);
  until_trigger(run.first + 30);
  suffer(pause(hall, storage_node(3)), 30s);
  until([&] { return run.all_decided(); });
  unsigned parkings = 0;
  for (const NodeId node : all(Role::builder)) parkings += hall.status(node).value("parkings", 0U);
  EXPECT_LE(parkings, 2 * 40U);
  EXPECT_LT(longest_wait(run), 2500ms);
  EXPECT_EQ(run.tally.complete, kTrains + 100);
  rest();
}

INSTANTIATE_TEST_SUITE_P(Sim, SlowBuilders, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
