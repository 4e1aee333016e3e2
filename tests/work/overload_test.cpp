// Nodes whose processors have little or nothing to spare, in simulated time.

#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <array>

#include "sim/script.h"
#include "work/processors.h"

namespace trainline::sim {
namespace {

constexpr unsigned kRate = 2000;

Plan two_kilohertz() {
  Plan plan = fast_hall(Duration(1s) / kRate);
  plan.config.network = {};
  return plan;
}

class SlowProcessors : public Script {
 protected:
  explicit SlowProcessors(const Costs& costs = kMeasuredCosts) : processors(costs) {}

  // With `load` times the train rate that these nodes can carry. Returns the share of their
  // capacity that is saved as complete trains.
  double overload(Role role, double load) {
    Hall& hall = open(processors.watching(two_kilohertz()));
    const auto& run = start(22 * kRate);
    until_trigger(run.first + kRate);
    processors.limit(hall, {role}, 1 / load);
    processors.crawl(5s);
    const std::uint64_t before = run.tally.complete;
    const Processors::Talk earlier = processors.talk();
    processors.crawl(8s);
    const auto saved = static_cast<double>(run.tally.complete - before);
    const double share = saved / (8 * kRate / load);
    const double attempts = (processors.talk().begun - earlier.begun) / saved;
    const double offers =
        (processors.talk().offered - earlier.offered) / saved / hall.config.detector.shape.modules;
    if (role == Role::builder) {
      EXPECT_TRUE(run.tables.back().relieved.empty()) << "storage was blamed";
      EXPECT_LT(attempts, 1.2) << "builders began what they then gave up";
      EXPECT_LT(offers, 2.5) << "front-ends repeated themselves";
    }
    const TrainId normal = hall.config.detector.beat.train_at(world.wall() + 5s);
    until([&] { return run.all_decided(); });

    fmt::print(
        "saved {:.0f}% of capacity, with {:.2f} attempts and {:.1f} offers each; {} partial, {} "
        "lost\n",
        100 * share, attempts, offers, run.tally.partial, run.tally.lost);
    EXPECT_LT(share, 1.2) << "the processors were not the limit";
    EXPECT_LT(run.tally.partial, 13 * kRate / 50);
    for (TrainId train = normal; train <= *run.last && !HasFailure(); ++train) {
      EXPECT_EQ(row(run, train).outcome, Outcome::complete);
      EXPECT_LT(wait_of(run, train), 500ms);
    }
    return share;
  }

  // The trains that are not complete. `factor` is as for Processors::limit.
  std::uint64_t spoiled_by_a_stall_of_storage(Duration lasting, double factor) {
    const auto trains = static_cast<unsigned>((lasting + 8s) / 1s * kRate);
    Plan plan = two_kilohertz();
    plan.config.hall.builders = 3;
    plan.config.hall.trains_per_file = 2048;
    plan.config.hall.builder_memory_bytes = Config().hall.builder_memory_bytes;
    plan.config.recovery.patience = Config().recovery.patience;
    Hall& hall = open(processors.watching(plan));
    const auto& run = start(trains);
    until_trigger(run.first + kRate);
    processors.limit(hall, {Role::frontend, Role::builder, Role::storage}, factor);
    const Fault stall = on_all(hall, Role::storage, pause);
    processors.crawl(lasting);
    stall.heal();
    processors.crawl(6s);
    until([&] { return run.all_decided(); });
    return trains - run.tally.complete;
  }

  Processors processors;
};

// The parameter says by how much.
class OverloadedProcessors : public SlowProcessors {
 protected:
  double overload(Role role) {
    return SlowProcessors::overload(role, std::array{1.3, 2.0, 4.0}.at(GetParam()));
  }
};

class SlowProtocol : public SlowProcessors {
 protected:
  SlowProtocol() : SlowProcessors(kOnlyMessages) {}
};

TEST_P(OverloadedProcessors, OfBuildersShedWholeTrains) { EXPECT_GE(overload(Role::builder), 0.8); }
TEST_P(OverloadedProcessors, OfStorageNodesStoreWhatTheyCan) {
  EXPECT_GE(overload(Role::storage), 0.8);
}
TEST_P(OverloadedProcessors, OfFrontendsShedWholeTrains) {
  EXPECT_GE(overload(Role::frontend), 0.8);
}

// Storage then pulls only a few trains each time that the builder's loop comes round.
TEST_P(SlowProcessors, OfABuilderWithAmpleMemoryFinishWhatTheyTakeIn) {
  constexpr unsigned kSlowRate = 600;
  constexpr double kLoad = 1.3;
  Plan plan = fast_hall(Duration(1s) / kSlowRate);
  plan.config.detector.shape = {.modules = 6, .frames = 1, .rows = 32, .cols = 64};
  plan.config.hall.builders = 1;
  plan.config.network = {};
  Hall& hall = open(plan);
  const auto& run = start(9 * kSlowRate);
  until_trigger(run.first + kSlowRate / 2);
  processors.limit(hall, {Role::builder}, 1 / kLoad);
  processors.crawl(3s);
  const std::uint64_t before = run.tally.complete;
  processors.crawl(4s);
  EXPECT_GE(static_cast<double>(run.tally.complete - before) / (4 * kSlowRate / kLoad), 0.8);
  EXPECT_LT(hall.status(builder_node(0))["open_trains"], kSlowRate);
  EXPECT_THAT(warnings(Role::builder), testing::HasSubstr("its processor is too slow"));
}

// The second copies of a stall already take two to three times the usual work.
TEST_P(SlowProcessors, TakeNewTrainsWhileALongStallOfStorageIsMadeUpFor) {
  EXPECT_EQ(spoiled_by_a_stall_of_storage(20s, 4), 0U);
}

TEST_P(SlowProcessors, ThatAreHalfIdleLoseNoTrainToALongStallOfStorage) {
  EXPECT_EQ(spoiled_by_a_stall_of_storage(6s, 2), 0U);
}

// Known issue 2.38. Here a builder's ticks alone take about a third of its processor.
TEST_P(SlowProtocol, OfBuildersShedsWholeTrains) {
  const double share = overload(Role::builder, 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(share, 0.8), "share");
  EXPECT_GE(share, 0.35) << "it has got worse";
}

// It is within a few percent of the aim, on either side, depending on what the compiler inlines.
TEST_P(SlowProtocol, OfStorageNodesStoresWhatItCan) { EXPECT_GE(overload(Role::storage, 2), 0.7); }

INSTANTIATE_TEST_SUITE_P(Sim, OverloadedProcessors, testing::Values(0, 1, 2));
INSTANTIATE_TEST_SUITE_P(Sim, SlowProcessors, testing::Values(0));
INSTANTIATE_TEST_SUITE_P(Sim, SlowProtocol, testing::Values(0));

}  // namespace
}  // namespace trainline::sim
