// A run's first train is chosen only once the front-ends are known to hear the log.

#include "sim/script.h"

namespace trainline::sim {
namespace {

using testing::Each;

class SlowStart : public Script {};

template <Way kWay>
Fault cut_from_hall(Hall& hall, NodeId control) {
  std::vector<NodeId> others = hall.config.nodes();
  std::erase_if(others, [](NodeId node) { return node.role == Role::control; });
  return cut(hall, control, others, kWay);
}

TEST_P(SlowStart, AStartWaitsOutAShortCut) {
  Hall& hall = open();
  const Fault apart = on_all(hall, Role::control, cut_from_hall<Way::both>);
  const auto starting = hall.client().start({.trains = 50});
  suffer(apart, 4500ms);
  const Reply reply = hall.await(starting, kLimit).value();
  ASSERT_EQ(reply.result, Reply::Result::done) << reply.cause;
  const auto& run = *hall.catalog().find(reply.run);
  until([&] { return run.all_decided(); });
  EXPECT_THAT(modules_of(run), Each(ModuleSet::first(3)));
}

TEST_P(SlowStart, AFeedThatLagsByMoreThanTheBufferCostsNoTrain) {
  Plan plan = small_hall();
  plan.config.detector.buffer = 300ms;
  Hall& hall = open(plan);
  hall.network.holds_up = [](NodeId from, NodeId to, const Message& /*message*/) {
    return Duration(from.role == Role::control && to.role == Role::frontend ? 600ms : 0ms);
  };
  hall.wait(2s);
  const auto& run = start(20);
  hall.network.holds_up = nullptr;
  until([&] { return run.all_decided(); });
  EXPECT_THAT(modules_of(run), Each(ModuleSet::first(3)));
}

TEST_P(SlowStart, NoRunBeginsThatTheFrontendsCannotHearOf) {
  Hall& hall = open();
  const Fault mute = on_all(hall, Role::control, cut_from_hall<Way::out>);
  EXPECT_EQ(hall.await(hall.client().start({.trains = 60}), kLimit).value().result,
            Reply::Result::refused);
  suffer(mute, 4s);
  rest();
  EXPECT_TRUE(hall.catalog().runs().empty());
}

TEST_P(SlowStart, OneDeafFrontendDoesNotPutOffTheFirstTrain) {
  Hall& hall = open();
  const Fault deaf = cut(hall, frontend_node(0), all(Role::control), Way::in);
  const auto& run = start(20);
  EXPECT_LT(run.settings.beat.trigger_of(run.first), world.wall() + 300ms);
  until([&] { return run.all_decided(); });
  EXPECT_THAT(modules_of(run), Each(ModuleSet::first(3)));
  deaf.heal();
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowStart, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
