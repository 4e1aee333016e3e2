// What stalls and restarts of the control nodes cost, and a builder's death before its verdict.

#include <gtest/gtest-spi.h>

#include "catalog/tracks.h"
#include "sim/programs.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class ControlStall : public Script {
 protected:
  // Its builder dies as it proposes the verdict, which nobody gets.
  const trainline::Run& store_a_train_and_die(Hall& hall) {
    start({.trains = 5, .dark = true});
    rest();
    const auto& run = start(1);
    std::optional<NodeId> builder;
    hall.network.tap = [&](NodeId from, NodeId /*to*/, const Message& message) {
      if (proposed(message).empty()) return true;
      builder = from;
      return false;
    };
    until([&] { return builder.has_value(); });
    hall.crash(builder.value());
    hall.network.tap = nullptr;
    return run;
  }
};

// Known issue 2.26.
TEST_P(ControlStall, BetweenTheStepsOfAStartCostsNoTrain) {
  Hall& hall = open();
  // The log stalls as it commits the run, before any control node has read that.
  hall.log.on_commit = [&hall, check = hall.log.on_commit](std::string_view entry) {
    const bool had_no_run = hall.catalog().runs().empty();
    check(entry);
    if (had_no_run && !hall.catalog().runs().empty())
      hall.log.stall(2 * hall.config.detector.buffer);
  };
  const auto starting = hall.client().start({.trains = 60});
  const Reply reply = hall.await(starting, kLimit).value();
  ASSERT_EQ(reply.result, Reply::Result::done) << reply.cause;
  const auto& run = *hall.catalog().find(reply.run);
  until([&] { return run.all_decided(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run.tally.complete, 60U), "run.tally.complete");
  EXPECT_GE(run.tally.complete, 25U) << "it has got worse";
}

// Known issue 2.47.
TEST_P(ControlStall, UnsentTrainsAreMissingThoughAllNodesKeepRestarting) {
  Hall& hall = open(with_a_source(small_hall()));
  hall.wait(20s);
  const auto& track = *hall.catalog().find(track_id(start(5).id, 0));
  for (unsigned times = 0; times < 6; ++times) {
    suffer(on_all(hall, Role::control, crash), 0s);
    hall.wait(10s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(track.tally.lost, 5U), "track.tally.lost");
  hall.wait(10s);
  EXPECT_EQ(track.tally.lost, 5U);
}

// What forbids a shorter wait in the test above.
TEST_P(ControlStall, AProgramThatPausesAsAllNodesReturnKeepsItsTrain) {
  Hall& hall = open(with_a_source(small_hall()));
  hall.wait(20s);
  const auto& track = *hall.catalog().find(track_id(start(5).id, 0));
  until_trigger(track.last.value());
  const Fault apart = cut(hall, program_node(0), all(Role::storage), Way::both);
  ASSERT_EQ(hand_in(hall, program_node(0), track.first), std::nullopt);
  hall.wait(30s);
  const Fault paused = pause(hall, program_node(0));
  suffer(on_all(hall, Role::control, crash), 0s);
  suffer(paused, 10s);
  apart.heal();
  until([&] { return track.all_decided(); });
  EXPECT_EQ(track.tally.complete, 1U);
}

// Known issue 2.59.
TEST_P(ControlStall, TheCatalogIsServedAgainThoughStoragesDisksAreSlow) {
  Hall& hall = open();
  for (const NodeId node : all(Role::storage)) slow_disk(hall, node.index, 10s);
  hall.log.stall(4s);
  hall.wait(4s + 3s);
  const bool is_served = hall.status(control_node(0)).at("ready");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
  until([&] { return hall.status(control_node(0)).at("ready").get<bool>(); });
}

TEST_P(ControlStall, ATrainWhoseBuilderDiesIsMeasuredAgain) {
  Hall& hall = open();
  const auto& run = store_a_train_and_die(hall);
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 1U);
  EXPECT_TRUE(verdict(run, run.first).result.has_value());
}

// Known issue 2.87.
TEST_P(ControlStall, ATrainThatOnlyStorageHasKeepsItsResults) {
  Hall& hall = open();
  const auto& run = store_a_train_and_die(hall);
  suffer(on_all(hall, Role::frontend, crash), 0s);
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 1U);
  const bool has_results = verdict(run, run.first).result.has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_results), "has_results");
}

INSTANTIATE_TEST_SUITE_P(Sim, ControlStall, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
