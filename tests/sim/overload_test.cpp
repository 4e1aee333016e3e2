// 150% of what one stage's ports can carry, in simulated time.

#include <gtest/gtest-spi.h>

#include "frontend/dispatch/routing.h"
#include "frontend/readout/readout_group.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

constexpr unsigned kTrains = 600;

class Overload : public Script {
 protected:
  // As in the hall, fragments are several grants long, and builders outnumber a buffer's slots.
  static Plan model() {
    Plan plan = small_hall();
    plan.config.detector.shape = {.modules = 4, .frames = 16, .rows = 4, .cols = 32};
    plan.config.hall.builders = 24;
    plan.config.hall.storage = 4;
    plan.config.hall.trains_per_file = 64;
    plan.config.network.port_queue_bytes = 2048;
    plan.config.hall.builder_memory_bytes = 15 * plan.config.detector.shape.train_bytes();
    plan.config.hall.storage_memory_bytes = 5 * plan.config.detector.shape.train_bytes();
    plan.network.latency = 100us;
    plan.job_time = 200us;
    return plan;
  }

  void overload(Role role, Plan plan = model()) {
    // A train then needs 0.9 s to enter a builder, against the hall's 0.63 s. With 24 it would need
    // longer than the buffer lasts, and the ports would not be the limit.
    if (role == Role::builder) plan.config.hall.builders = 6;
    EXPECT_GE(share_saved(role, plan, 150), 0.9);
  }

  // Of the capacity, while the beam needs `percent` of it.
  double share_saved(Role role, const Plan& plan, int percent, Duration lasting = 60s) {
    Hall& hall = open(plan);
    const Duration period = hall.config.detector.beat.period;
    const auto trains_in = [period](Duration time) { return static_cast<unsigned>(time / period); };
    const unsigned trains = trains_in(lasting);

    // A run without limits tells how many bytes a train puts through the busiest direction.
    std::map<NodeId, std::int64_t> sent;
    std::map<NodeId, std::int64_t> received;
    hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
      std::int64_t size = 0;
      if (const auto* pull = std::get_if<Pull>(&message)) size = pull->size;
      if (const auto* pull = std::get_if<PiecePull>(&message)) size = pull->size;
      received[from] += size;
      sent[to] += size;
      return true;
    };
    const auto& trial = start(trains_in(2400ms));
    until([&] { return trial.all_decided(); });
    hall.network.tap = nullptr;
    rest();
    std::int64_t bytes = 0;
    for (const NodeId node : all(role)) bytes += std::max(sent[node], received[node]);
    const Duration byte_time = Duration(2400ms) * percent / 100 * std::ssize(all(role)) / bytes;

    for (const NodeId node : all(role)) hall.machine(node).byte_time = byte_time;
    const auto& run = start(trains + trains_in(6s));
    until_trigger(run.first + trains);
    const Tally during = run.tally;
    for (const NodeId node : all(role)) hall.machine(node).byte_time = {};
    rest();

    EXPECT_LT(run.tally.partial, trains * 0.02);
    unsigned spoiled = 0;
    for (TrainId train = run.first + trains + trains_in(3s); train <= *run.last; ++train) {
      spoiled += row(run, train).outcome != Outcome::complete ? 1 : 0;
    }
    EXPECT_EQ(spoiled, 0U) << "3 s after the overload";
    return static_cast<double>(during.complete) * percent / 100 / trains;
  }
};

class HeavyOverload : public Overload {};

TEST_P(Overload, OfFrontendPortsShedsWholeTrains) { overload(Role::frontend); }
TEST_P(Overload, OfBuilderPortsShedsWholeTrains) { overload(Role::builder); }
TEST_P(Overload, OfStoragePortsShedsWholeTrains) { overload(Role::storage); }

// Known issue 3.3. A train needs longer to enter a builder than the buffer lasts.
TEST_P(Overload, OfManyBuildersPortsWastesLittle) {
  const double share = share_saved(Role::builder, model(), 150);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(share, 0.9), "share");
  EXPECT_GE(share, 0.35) << "it has got worse";
}

// Three whole trains are only twelve fragments here, and a train needs dozens of periods to enter.
TEST_P(HeavyOverload, OfManyBuildersPortsGrowsTheBufferOnlyAsFarAsTheyCanUseIt) {
  Plan plan = model();
  const Shape shape = plan.config.detector.shape;
  plan.config.detector.affordable_bytes = 1000 * shape.fragment_bytes();
  Hall& hall = open(plan);
  const auto slots = [&] { return hall.status(frontend_node(0))["slots"].get<unsigned>(); };
  EXPECT_EQ(slots(), plan.config.detector.slots());
  for (const NodeId node : all(Role::builder)) {
    hall.machine(node).byte_time = Duration(7200ms) / shape.train_bytes();
  }
  const auto& run = start(100);
  until_trigger(run.first + 99);
  EXPECT_EQ(slots(), 3 * plan.config.hall.builders);
  until([&] { return run.all_decided(); });
  EXPECT_GE(run.tally.complete, 3 * plan.config.hall.builders);
}

// All links are alike, and a train needs twice `buffer_s` to enter its builder.
TEST_P(HeavyOverload, IsNotCausedByABufferThatIsShorterThanATrainsEntry) {
  const PureNoise noise;
  Plan plan = model();
  DetectorConfig& detector = plan.config.detector;
  detector.shape.modules = plan.config.hall.storage = 12;
  detector.beat.period = 500ms;
  detector.affordable_bytes = 1000 * detector.shape.fragment_bytes();
  plan.byte_time = 2 * detector.buffer / detector.shape.train_bytes();
  Hall& hall = open(plan);
  const auto& run = start(60);
  until_trigger(run.first + 30);
  hall.power_off(builder_node(candidate(run.first + 23, plan.config.hall.builders, 0)));
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 60U);
}

// Known issue 3.5.
TEST_P(HeavyOverload, OfStoragePortsWastesLittle) {
  const double share = share_saved(Role::storage, model(), 400);
  fmt::print("saved {:.0f}% of capacity\n", 100 * share);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(share, 0.9), "share");
  EXPECT_GE(share, 0.6) << "it has got worse";
}

// Nothing then limits the trains under way, and the last in the queue wait for twice the patience.
TEST_P(Overload, OfStoragePortsWastesNoBytesWhenMemoryIsAmple) {
  Plan plan = model();
  HallConfig& hall = plan.config.hall;
  hall.builder_memory_bytes = kTrains * plan.config.detector.shape.train_bytes();
  hall.storage_memory_bytes = hall.builder_memory_bytes;
  plan.config.recovery.patience = 10s;
  overload(Role::storage, plan);
}

// The front-ends' links have room for half as much again, and copies would fill it.
TEST_P(Overload, OfStoragePortsIsNotFedWithCopies) {
  const PureNoise noise;
  Plan plan = model();
  const Shape shape = plan.config.detector.shape;
  const double period_s = to_seconds(plan.config.detector.beat.period);
  plan.byte_time = from_seconds(0.65 * period_s / static_cast<double>(shape.fragment_bytes()));
  Hall& hall = open(plan);
  // Four modules and two rows of parity go to four nodes.
  for (const NodeId node : all(Role::storage)) {
    hall.machine(node).byte_time = from_seconds(to_seconds(plan.byte_time) / 0.65 * 1.2 / 1.5);
  }
  double sent = 0;
  hall.network.tap = [&](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    if (const auto* pull = std::get_if<Pull>(&message)) sent += pull->size;
    return true;
  };
  const auto& run = start(kTrains);
  until([&] { return run.all_decided(); });
  hall.network.tap = nullptr;
  EXPECT_EQ(run.tally.complete, kTrains);
  EXPECT_GT(longest_wait(run), 2 * hall.config.detector.buffer) << "there was no overload";
  EXPECT_LT(sent / static_cast<double>(run.stored_bytes), 1.1);
}

TEST_P(Overload, OfOneFrontendsPortCostsOnlyWhatItCannotCarry) {
  Plan plan = model();
  plan.config.network.port_queue_bytes = 256;  // As in the hall, a small part of a fragment.
  Hall& hall = open(plan);
  const DetectorConfig& detector = hall.config.detector;
  const double need = std::array{1.05, 1.2, 1.5, 2.0, 4.0}.at(GetParam() % 5);
  hall.machine(frontend_node(0)).byte_time =
      from_seconds(need * to_seconds(detector.beat.period) / detector.shape.fragment_bytes());
  const auto& run = start(kTrains);
  until([&] { return run.all_decided(); });
  rest();
  EXPECT_GE(run.tally.complete, kTrains / need * 0.9);
  EXPECT_EQ(run.tally.lost, 0U);
  EXPECT_EQ(run.tally.partial, run.missing_by_module[0]);
}

TEST_P(Overload, OfAllReadoutsShedsWholeTrains) {
  Plan plan = model();
  plan.config.detector.shape.modules = 16;
  Hall& hall = open(plan);
  for (const NodeId node : all(Role::frontend)) {
    hall.machine(node).readout_delay = hall.config.detector.beat.period * 3 / 2;
  }
  const auto& run = start(kTrains);
  until([&] { return run.all_decided(); });
  rest();
  EXPECT_GE(run.tally.complete, kTrains / 1.5 * 0.9);
  EXPECT_LT(run.tally.partial, kTrains * 0.02);
  unsigned blamed = 0;
  for (TrainId train = run.first; train <= *run.last; ++train) {
    blamed += row(run, train).reason == Reason::overload;
  }
  EXPECT_GE(blamed, run.tally.lost * 0.95);
}

// Its parameter is the seed, and also picks the load.
class OverloadOfBlocks : public Overload {
 protected:
  // A block is as large as a train of the other tests.
  static Plan fast_model() {
    Plan plan = model();
    plan.config.detector.shape.frames = 2;
    plan.config.detector.beat.period = 4ms;
    plan.config.hall.builders = 4;
    plan.config.hall.trains_per_file = 1024;
    plan.config.hall.builder_memory_bytes *= 2;
    return plan;
  }
  static int percent() { return std::array{130, 200, 400}.at(GetParam() % 3); }

  void overload(Role role) {
    const double share = share_saved(role, fast_model(), percent(), 20s);
    fmt::print("saved {:.0f}% of capacity at {}%\n", 100 * share, percent());
    EXPECT_GE(share, 0.8);
  }
};

TEST_P(OverloadOfBlocks, OnFrontendPortsShedsWholeTrains) { overload(Role::frontend); }
TEST_P(OverloadOfBlocks, OnBuilderPortsShedsWholeTrains) { overload(Role::builder); }
TEST_P(OverloadOfBlocks, OnStoragePortsShedsWholeTrains) { overload(Role::storage); }

TEST_P(OverloadOfBlocks, OnOneFrontendsPortCostsOnlyWhatItCannotCarry) {
  constexpr unsigned kMany = 4000;
  const PureNoise noise;
  Hall& hall = open(fast_model());
  const DetectorConfig& detector = hall.config.detector;
  ASSERT_EQ(hall.config.hall.block_trains, 8U);
  const double need = percent() / 100.0;
  hall.machine(frontend_node(GetParam() % 2)).byte_time =
      from_seconds(need * to_seconds(detector.beat.period) / detector.shape.fragment_bytes());
  const auto& run = start(kMany);
  until([&] { return run.all_decided(); });
  EXPECT_GE(run.tally.complete, kMany / need * 0.8);
  EXPECT_EQ(run.tally.lost, 0U);
  EXPECT_EQ(run.tally.partial, run.missing_by_module[GetParam() % 2]);
}

TEST_P(OverloadOfBlocks, OnAllReadoutsShedsWholeTrains) {
  constexpr unsigned kMany = 5000;
  Hall& hall = open(fast_model());
  const DetectorConfig& detector = hall.config.detector;
  for (const NodeId node : all(Role::frontend)) {
    hall.machine(node).readout_delay = ReadoutGroup(detector).time() * percent() / 100;
  }
  const auto& run = start(kMany);
  until([&] { return run.all_decided(); });
  fmt::print("{} complete, {} partial\n", run.tally.complete, run.tally.partial);
  EXPECT_GE(run.tally.complete, kMany * 80 / percent());
  EXPECT_GT(run.tally.lost, 0U);
  EXPECT_LT(run.tally.partial, kMany * 0.02);
}

// The front-ends' buffers are full when the builders return.
TEST_P(OverloadOfBlocks, ThatHaveWaitedForBuildersCostsNoLaterTrain) {
  Plan plan = fast_model();
  plan.config.hall.builder_memory_bytes = Config().hall.builder_memory_bytes;
  plan.config.hall.storage_memory_bytes = Config().hall.storage_memory_bytes;
  plan.byte_time = plan.config.detector.beat.period / 2 / plan.config.detector.shape.train_bytes();
  const PureNoise noise;
  Hall& hall = open(plan);
  const auto& run = start(2000);
  until_trigger(run.first + 100);
  const Fault outage = on_all(hall, Role::builder, crash);
  hall.wait(3s);
  outage.heal();
  const TrainId returned = hall.config.detector.beat.train_at(world.wall());
  until([&] { return run.all_decided(); });
  EXPECT_GT(run.tally.lost, 0U);
  for (TrainId train = returned; train <= *run.last; ++train) {
    ASSERT_EQ(row(run, train).outcome, Outcome::complete) << train - returned;
  }
}

INSTANTIATE_TEST_SUITE_P(Sim, OverloadOfBlocks, testing::Values(0, 1, 2));
INSTANTIATE_TEST_SUITE_P(Sim, Overload, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Sim, HeavyOverload, testing::Values(0, 1));

}  // namespace
}  // namespace trainline::sim
