#include <map>

#include "frontend/dispatch/routing.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class Resting : public Script {};

TEST_P(Resting, AVerdictGoesAtOnceOnlyToThoseThatWaitForIt) {
  Plan plan = small_hall();
  plan.config.hall.trains_per_file = 256;  // A placement would go to all at once.
  Hall& hall = open(plan);
  const auto& run = start(100);
  const TrainId train = run.first + 10;
  until_trigger(train);
  std::map<NodeId, Duration> told;
  hall.network.tap = [&](NodeId, NodeId to, const Message& message) {
    if (std::holds_alternative<CatalogEntry>(message) && run.has_verdict(train)) {
      told.try_emplace(to, world.now());
    }
    return true;
  };
  hall.wait(400ms);
  hall.network.tap = {};

  const auto delay = [&](NodeId node) {
    return told.at(node) - told.at(builder_node(candidate(train, hall.config.hall.builders, 0)));
  };
  for (const NodeId node : all(Role::frontend)) EXPECT_LT(abs(delay(node)), 20ms);
  for (const NodeId node : all(Role::storage)) {
    EXPECT_GT(delay(node), 20ms);
    EXPECT_LT(delay(node), 220ms);
  }
}

TEST_P(Resting, NoNodeOfAHealthyHallTakesTheWaitForLag) {
  Hall& hall = open();
  unsigned subscriptions = 0;
  hall.network.tap = [&](NodeId, NodeId, const Message& message) {
    subscriptions += std::holds_alternative<Subscribe>(message) ? 1 : 0;
    return true;
  };
  const auto& run = start(100);
  until([&] { return run.finished(); });
  hall.wait(10s);
  hall.network.tap = {};
  EXPECT_EQ(subscriptions, 0U);
}

INSTANTIATE_TEST_SUITE_P(Sim, Resting, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
