// Requests whose answers are lost, control nodes that hear only part of the hall, and odd timing.

#include "sim/script.h"

namespace trainline::sim {
namespace {

using Requests = Script;

TEST_P(Requests, AStopThatIsRepeatedLeavesTheNextRunAlone) {
  Hall& hall = open();
  const trainline::Run& first = start(StartRequest{});
  until_trigger(first.first + 5);
  hall.network.tap = [](NodeId, NodeId, const Message& message) {
    return !std::holds_alternative<Reply>(message);
  };
  const auto stop = hall.client().stop();
  until([&] { return first.all_decided(); });
  const trainline::Run& second = start(40);
  hall.network.tap = [](NodeId, NodeId, const Message&) { return true; };
  EXPECT_EQ(hall.await(stop, kLimit).value().run, first.id);
  rest();
  EXPECT_EQ(second.tally.complete, 40U);
}

TEST_P(Requests, ControlNodesThatAreCutOffCallNoStoredTrainLost) {
  Hall& hall = open();
  const trainline::Run& run = start(160);
  until_trigger(run.first + 10);
  std::vector<NodeId> others = hall.config.nodes();
  std::erase_if(others, [](NodeId node) { return node.role == Role::control; });
  std::vector<Fault> cuts;
  for (const NodeId node : all(Role::control)) cuts.push_back(cut(hall, node, others, Way::both));
  hall.wait(12s);
  for (const Fault& fault : cuts) fault.heal();
  until([&] { return run.finished(); });
  EXPECT_EQ(run.tally.complete, 160U);
}

TEST_P(Requests, AFrontEndThatIsCutOffWithTheControlNodesCostsOnlyItsModule) {
  Hall& hall = open();
  const trainline::Run& run = start(160);
  until_trigger(run.first + 10);
  std::vector<NodeId> inside = all(Role::control);
  inside.push_back(frontend_node(0));
  std::vector<NodeId> others = hall.config.nodes();
  for (const NodeId node : inside) std::erase(others, node);
  std::vector<Fault> cuts;
  cuts.reserve(inside.size());
  for (const NodeId node : inside) cuts.push_back(cut(hall, node, others, Way::both));
  hall.wait(12s);
  for (const Fault& fault : cuts) fault.heal();
  until([&] { return run.finished(); });
  EXPECT_EQ(run.tally.complete + run.tally.partial, 160U);
}

TEST_P(Requests, AControlNodeThatHearsNoBuilderDoesNotCoordinate) {
  Hall& hall = open();
  std::vector<NodeId> others = all(Role::builder);
  std::ranges::copy(all(Role::frontend), std::back_inserter(others));
  const Fault deaf = cut(hall, control_node(0), others, Way::both);
  hall.wait(3s);
  EXPECT_FALSE(hall.status(control_node(0))["coordinator"].get<bool>());
  EXPECT_TRUE(hall.status(control_node(1))["coordinator"].get<bool>());
  suffer(deaf, 0s);
}

TEST_P(Requests, ALongTakeoverHoldsNoTrainBackBeyondTheBuffer) {
  Plan plan = small_hall();
  plan.config.recovery.takeover = 30s;
  open(plan);
  const trainline::Run& run = start(100);
  until([&] { return run.finished(); });
  EXPECT_EQ(run.tally.complete, 100U);
}

INSTANTIATE_TEST_SUITE_P(Sim, Requests, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
