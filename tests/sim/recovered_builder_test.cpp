#include "sim/script.h"

namespace trainline::sim {
namespace {

using RecoveredBuilder = Script;

TEST_P(RecoveredBuilder, IsNotCalledStalledWhileItWaitsForControl) {
  Plan plan = small_hall();
  plan.config.hall.builders = 1;
  Hall& hall = open(plan);
  const NodeId builder = builder_node(0);
  hall.machine(builder).compute_delay = 1s;
  until_trigger(start(3).first);
  const Fault outage = on_all(hall, Role::control, crash);
  hall.wait(15s);
  hall.machine(builder).compute_delay = {};
  hall.wait(20s);
  EXPECT_EQ(hall.status(builder)["stalled"], false);
  EXPECT_EQ(hall.status(builder)["waits_for"], "control");
  suffer(outage, 0s);
  rest();
}

INSTANTIATE_TEST_SUITE_P(Sim, RecoveredBuilder, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
