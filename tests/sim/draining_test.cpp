// A storage node is drained under the beam, while another node misbehaves.

#include "sim/drains.h"
#include "sim/programs.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class Draining : public Script {
 protected:
  static constexpr NodeId kLeaving = storage_node(1);

  Hall& open_with_four_storage_nodes() {
    Plan plan = small_hall();
    plan.config.hall.storage = 4;
    return open(plan);
  }
  static void drain(Hall& hall, NodeId node) {
    hall.machine(node).process->node().set_draining(true);
  }

  std::optional<Programs> programs;
};

TEST_P(Draining, OnceItSaysSoItCanBeDestroyedTogetherWithAnotherNode) {
  Hall& hall = open_with_four_storage_nodes();
  const auto& old = start(30);
  rest();
  const auto& run = start(150);
  hall.wait(world.random.between(0s, 3s));
  drain(hall, kLeaving);
  hall.wait(world.random.between(0s, 500ms));
  const NodeId victim =
      world.random.pick({storage_node(0), storage_node(3), builder_node(0), control_node(0)});
  suffer(world.random.pick({crash, power_off, pause})(hall, victim), world.random.between(0s, 14s));
  until([&] { return hall.status(kLeaving).value("drained", false); });

  hall.power_off(kLeaving);
  hall.power_off(storage_node(2));
  hall.wait(4s);  // The client may not have called the victim again yet. Repair begins later.
  EXPECT_TRUE(reads_back(old));
  EXPECT_TRUE(reads_back(run));
  EXPECT_EQ(run.tally.complete, 150U);
}

TEST_P(Draining, ItEndsWhileSourcesAreRecorded) {
  Plan plan = with_sources(small_hall(), world.random);
  plan.config.hall.storage = 4;
  Hall& hall = open(plan);
  programs.emplace(hall);
  const auto& run = start(400);
  hall.wait(world.random.between(0s, 3s));
  drain(hall, kLeaving);
  hall.wait(2s);
  unsigned offers = 0;
  hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
    offers +=
        from.role == Role::client && to == kLeaving && std::holds_alternative<PieceOffer>(message)
            ? 1
            : 0;
    return true;
  };
  until([&] { return run.tally.total() > 300; });
  hall.network.tap = nullptr;
  EXPECT_EQ(offers, 0U);
  EXPECT_TRUE(hall.status(kLeaving).value("drained", false));
}

TEST_P(Draining, ItIsStillUsedIfTooFewOthersAreLeft) {
  Plan plan = small_hall();
  plan.config.hall.trains_per_file = 80;  // Its first file keeps it from being drained.
  Hall& hall = open(plan);
  const auto& run = start(100);
  until([&] { return run.tally.total() != 0; });
  hall.wait(world.random.between(0s, 3s));
  drain(hall, kLeaving);
  hall.wait(world.random.between(0s, 3s));
  ASSERT_FALSE(hall.status(kLeaving).value("drained", false));
  hall.crash(storage_node(0));
  EXPECT_TRUE(reads_back(run));
  EXPECT_EQ(run.tally.complete, 100U);
  EXPECT_FALSE(hall.status(kLeaving).value("drained", false));
}

TEST_P(Draining, OnceDrainedItGetsNothingThoughTooFewOthersAreLeft) {
  Hall& hall = open();
  start(30);
  rest();
  const auto& run = start(300);
  drain(hall, kLeaving);
  until([&] { return hall.status(kLeaving).value("drained", false); });
  const Fault fault = world.random.pick({crash, pause})(hall, storage_node(0));
  for (int step = 0; step < 200; ++step) {
    hall.wait(100ms);
    ASSERT_TRUE(hall.disks[kLeaving.index].image().files.empty());
    if (step != 30) continue;
    hall.crash(kLeaving);
    hall.start(kLeaving);
    drain(hall, kLeaving);  // As its mark tells it.
  }
  EXPECT_TRUE(hall.status(kLeaving).value("drained", false));
  fault.heal();
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Draining, AnEmptyReplacementServesThoughItFirstHearsOfTheDrain) {
  constexpr NodeId kNode = storage_node(3);
  Plan plan = small_hall();
  plan.config.hall.storage = 4;
  Hall& small = open(plan);
  std::optional<RosterNews> outdated;
  small.network.tap = [&](NodeId, NodeId, const Message& message) {
    const auto* news = std::get_if<RosterNews>(&message);
    if (news != nullptr && news->roster.duty_of(kNode) == Duty::draining) outdated = *news;
    return true;
  };
  order_drain(small, kNode.index);
  await_drained(small, kNode.index);
  small.network.tap = nullptr;
  suffer(crash(small, kNode), 1s);
  small.wait(3s);
  EXPECT_EQ(small.catalog().roster().duty_of(kNode), Duty::drained);

  const Fault fault = swap_disk(small, kNode.index, {});
  small.machine(kNode).drain_mark = 0;
  fault.heal();
  small.machine(kNode).process->node().on_message(control_node(1), outdated.value(), {});
  EXPECT_NE(small.machine(kNode).drain_mark, 0U);
  await_serving(small, kNode.index);
}

INSTANTIATE_TEST_SUITE_P(Sim, Draining, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
