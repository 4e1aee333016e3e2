// Links like 10 GbE and frames that do not pack: the least slack that the promises allow for.

#include <gtest/gtest-spi.h>

#include "processing/piece.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

using testing::HasSubstr;

class Takeover : public Script {
 protected:
  // A train needs `train_time` to enter a builder, and a quarter more to leave it with its parity.
  Hall& open_capped(unsigned builders, Duration train_time = 630ms, Duration buffer = 2s) {
    Plan plan = small_hall();
    plan.config.detector.shape = {.modules = 8, .frames = 16, .rows = 4, .cols = 32};
    plan.config.detector.buffer = buffer;
    plan.config.hall.builders = builders;
    plan.config.hall.storage = 8;
    plan.config.hall.trains_per_file = 64;
    plan.config.network.port_queue_bytes = 1024;
    plan.network.latency = 100us;
    plan.job_time = 200us;
    Hall& hall = open(plan);
    const Duration byte_time = train_time / (hall.config.detector.shape.train_bytes() * 21 / 20);
    for (const NodeId node : all(Role::builder)) hall.machine(node).byte_time = byte_time;
    for (const NodeId node : all(Role::frontend)) hall.machine(node).byte_time = byte_time / 2;
    for (const NodeId node : all(Role::storage)) hall.machine(node).byte_time = byte_time / 3;
    return hall;
  }

  NodeId builder_with_most(Hall& hall, const char* figure) {
    return std::ranges::max(all(Role::builder), {},
                            [&](NodeId node) { return hall.status(node).value(figure, 0U); });
  }
  unsigned total(Hall& hall, Role role, const char* figure) {
    unsigned sum = 0;
    for (const NodeId node : all(role)) sum += hall.status(node).value(figure, 0U);
    return sum;
  }

  void expect_complete(const trainline::Run& run) {
    until([&] { return run.all_decided(); });
    EXPECT_EQ(run.tally.complete, run.tally.total());
  }

  void lose_a_builder_in_a_stall(Duration after) {
    Hall& hall = open_capped(24);
    const auto& run = start(40 + after / 100ms);
    until_trigger(run.first + 20);
    const Fault stall = on_all(hall, Role::storage, pause);
    hall.wait(after);
    hall.power_off(builder_with_most(hall, "open_trains"));
    suffer(stall, 1s);
    expect_complete(run);
  }

 private:
  PureNoise noise_;
};

TEST_P(Takeover, BuildersThatHaveNeverMeasuredThemselvesMakeOneAttemptAtEachTrain) {
  Hall& hall = open_capped(160, 1s);
  expect_complete(start(40));
  EXPECT_EQ(total(hall, Role::builder, "accepted_trains"), 40U);
  EXPECT_EQ(total(hall, Role::builder, "parkings"), 0U);
}

TEST_P(Takeover, SlowBuildersCostNoTrainWhileTheRestHaveAQuarterToSpare) {
  struct Case {
    unsigned builders;
    unsigned healthy;
    Duration train_time;
    Duration buffer;
  };
  const Case chosen = std::array<Case, 5>{
      {{4, 3, 190ms, 2s},
       {16, 10, 630ms, 2s},
       {16, 10, 630ms, 10s},
       {24, 16, 1s, 2s},
       {40, 10, 630ms,
        2s}}}.at(GetParam() % 5);
  Hall& hall = open_capped(chosen.builders, chosen.train_time, chosen.buffer);
  const auto& run = start(150);
  until_trigger(run.first + 20);
  for (unsigned builder = chosen.healthy; builder < chosen.builders; ++builder) {
    hall.machine(builder_node(builder)).byte_time *= 10;
  }
  expect_complete(run);
}

TEST_P(Takeover, ABuilderDiesFourSecondsIntoAStallOfAllStorage) { lose_a_builder_in_a_stall(4s); }
TEST_P(Takeover, ABuilderDiesFifteenSecondsIntoAStallOfAllStorage) {
  lose_a_builder_in_a_stall(15s);
}

TEST_P(Takeover, ABuilderDiesWithTwentyHalfAssembledTrainsAtTenHertz) {
  Hall& hall = open_capped(4, 100ms);
  const auto& run = start(100);
  until_trigger(run.first);
  // They would tell it the time.
  const Fault unheard = cut(hall, frontend_node(0), all(Role::control), Way::both);
  const Fault late = skew_clock(hall, frontend_node(0), -6s);
  until([&] {
    return hall.status(builder_with_most(hall, "assembling_trains"))["assembling_trains"] >= 20;
  });
  hall.power_off(builder_with_most(hall, "assembling_trains"));
  expect_complete(run);
  late.heal();
  unheard.heal();
}

TEST_P(Takeover, CopiesGiveTheirMemoryToNewTrains) {
  Plan plan = small_hall();
  plan.config.hall.builders = 2;
  plan.config.hall.builder_memory_bytes = 30 * 6 * max_piece_bytes(plan.config.detector.shape);
  Hall& hall = open(plan);
  const auto& run = start(75);  // The builders have room for 60, and the buffers for 20.
  suffer(on_all(hall, Role::storage, pause), 8s);
  expect_complete(run);
  EXPECT_GT(total(hall, Role::frontend, "second_copies"), 0U);
}

// Known issue 2.91. The stall fills all memory with single copies.
TEST_P(Takeover, ABuilderDiesInAStallThatHasLeftNoMemoryForCopies) {
  Plan plan = small_hall();
  plan.config.hall.builders = 2;
  plan.config.hall.builder_memory_bytes = max_piece_bytes(plan.config.detector.shape) * 6 * 30;
  Hall& hall = open(plan);
  const auto& run = start(75);
  const Fault stall = on_all(hall, Role::storage, pause);
  until_trigger(*run.last);
  suffer(power_off(hall, builder_node(0)), 100ms);
  stall.heal();
  rest();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run.tally.lost, 0U), "lost");
  EXPECT_LE(run.tally.lost, 30U) << "more than that builder held";
}

TEST_P(Takeover, TrainsThatDieWithTheirOnlyBuilderSaySo) {
  Plan plan = small_hall();
  plan.config.hall.builders = 1;
  Hall& hall = open(plan);
  const auto& run = start(40);
  const Fault stall = on_all(hall, Role::storage, pause);
  until_trigger(run.first + 35);
  suffer(power_off(hall, builder_node(0)), 100ms);
  stall.heal();
  rest();
  EXPECT_GT(run.tally.lost, 0U);
  EXPECT_THAT(run.by_reason, testing::ElementsAre(testing::Key(Reason::builder_died)));
}

// By the time that storage is back, the front-ends have let go of the builder's trains.
TEST_P(Takeover, ABuilderThatCannotReachControlGetsItsStoredTrainsSavedWithinSeconds) {
  Plan plan = small_hall();
  plan.config.hall.builders = 1;
  Hall& hall = open(plan);
  const auto& run = start(50);
  const Fault stall = on_all(hall, Role::storage, pause);
  until_trigger(*run.last + 1);
  const Fault fault = cut(hall, builder_node(0), all(Role::control), Way::both);
  stall.heal();
  EXPECT_TRUE(hall.await([&] { return run.all_decided(); }, 3s));
  EXPECT_EQ(run.tally.complete, 50U);
  fault.heal();
  rest();
}

TEST_P(Takeover, TheCostOfAControlOutageDoesNotGrowWithItsLength) {
  Hall& hall = open();
  const auto& run = start(1500);
  until_trigger(run.first + 3);
  const Fault outage = on_all(hall, Role::control, crash);
  std::size_t bytes = 0;
  const auto sent_after = [&](Duration time) {
    hall.wait(time);
    bytes = 0;
    hall.network.tap = [&](NodeId, NodeId, const Message& message) {
      bytes += encode_message(message).size();
      return true;
    };
    hall.wait(10s);
    hall.network.tap = nullptr;
    return bytes;
  };
  const std::size_t early = sent_after(15s);
  EXPECT_LT(sent_after(100s), early * 11 / 10);
  outage.heal();
  rest();
  EXPECT_EQ(run.tally.complete, 1500U);
}

TEST_P(Takeover, AFrontendTellsWhyItOfferedATrainAgain) {
  Hall& hall = open();
  const auto& run = start(3);
  const TrainKey train{run.id, run.first + 1};
  std::string told;
  hall.network.tap = [&](NodeId from, NodeId, const Message& message) {
    const auto* pull = std::get_if<Pull>(&message);
    if (pull != nullptr && pull->key == train && told.empty()) {
      told = node_name(from) + " ";
      hall.pause(from);
    }
    if (const auto* reply = std::get_if<TraceReply>(&message)) {
      for (const TraceEvent& event : reply->events) told += event.text;
    }
    return true;
  };
  expect_complete(run);
  const std::string sleeper = told;
  for (const NodeId node : all(Role::frontend)) {
    hall.machine(node).process->node().on_message(control_node(0), TraceRequest{train}, {});
  }
  EXPECT_THAT(told, HasSubstr("because " + sleeper + "was silent"));
}

INSTANTIATE_TEST_SUITE_P(Sim, Takeover, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
