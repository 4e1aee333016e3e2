// A storage node is drained under the beam, while another node misbehaves.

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

TEST_P(Draining, ItIsStillUsedIfTooFewOthersAreLeft) {
  Hall& hall = open();
  const auto& run = start(100);
  hall.wait(world.random.between(0s, 3s));
  drain(hall, kLeaving);
  hall.wait(world.random.between(0s, 3s));
  hall.crash(storage_node(0));
  EXPECT_TRUE(reads_back(run));
  EXPECT_EQ(run.tally.complete, 100U);
  EXPECT_FALSE(hall.status(kLeaving).value("drained", false));
}

INSTANTIATE_TEST_SUITE_P(Sim, Draining, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
