// A run's end that was once confirmed stays so, also when too few storage nodes are left to confirm
// anything new. `run wait` rests on that.

#include "sim/script.h"

namespace trainline::sim {
namespace {

class CopiedEnds : public Script {
 protected:
  // The first machine has half of the storage nodes, so a change needs one of its copies.
  void record() {
    Plan plan = small_hall();
    plan.config.detector.shape.modules = plan.config.hall.storage = 6;
    plan.config.hall.storage_memory_bytes = 12 * plan.config.detector.shape.train_bytes();
    for (unsigned node = 0; node < 6; ++node) {
      plan.config.hosts[storage_node(node)] = fmt::format("127.0.1.{}", std::max(node, 2U));
    }
    hall = &open(plan);
    run = start(4).id;
    until([&] { return hall->catalog().find(run)->finished(); });
  }
  void lose_the_machine() {
    for (const unsigned node : {0, 1, 2}) hall->crash(storage_node(node));
    hall->wait(2s);
  }
  // About the run's end, or about its deletion.
  Reply::Result ask(unsigned control) {
    CopyRequest request{world.random.next(), hall->catalog().last_change()};
    if (const auto* found = hall->catalog().find(run)) request.first_changes = found->finished_at;
    std::optional<Reply::Result> result;
    hall->network.tap = [&](NodeId /*from*/, NodeId to, const Message& message) {
      const auto* reply = std::get_if<Reply>(&message);
      if (to == kClient && reply != nullptr && reply->request == request.request) {
        result = reply->result;
      }
      return true;
    };
    hall->machine(kClient).process->send(control_node(control), request, {});
    until([&] { return result.has_value(); });
    hall->network.tap = nullptr;
    return result.value();
  }
  void restart_the_control_nodes() {
    const Epoch before = hall->catalog().epoch();
    for (const NodeId node : all(Role::control)) hall->crash(node);
    for (const NodeId node : all(Role::control)) hall->start(node);
    until([&] { return hall->catalog().epoch() > before; });
  }

  Hall* hall = nullptr;
  RunId run{};
};

TEST_P(CopiedEnds, AllControlNodesKnowWhatOneHasConfirmed) {
  record();
  ASSERT_EQ(ask(0), Reply::Result::done);
  lose_the_machine();
  for (const unsigned control : {0, 1, 2}) EXPECT_EQ(ask(control), Reply::Result::done);
}

TEST_P(CopiedEnds, OldCopiesStillVouchWhenTheirNodesAreLostAsAnEpochBegins) {
  record();
  rest();
  hall->wait(1s);
  restart_the_control_nodes();
  lose_the_machine();
  EXPECT_EQ(ask(0), Reply::Result::done);
}

TEST_P(CopiedEnds, TheFirstCopiesOfAnEpochAreReportedAtOnce) {
  record();
  restart_the_control_nodes();
  const Epoch epoch = hall->catalog().epoch();
  until([&] { return catalog_in(hall->disks[0].image().catalog).epoch() == epoch; });
  hall->wait(40ms);
  lose_the_machine();
  EXPECT_TRUE(
      hall->client().mirror().is_confirmed({epoch, hall->catalog().find(run)->finished_at}));
}

TEST_P(CopiedEnds, SlowCopiesMayYetComeButThoseOfLostNodesMayNot) {
  record();
  rest();
  for (const unsigned node : {0, 1, 2}) slow_disk(*hall, node, 60s);
  hall->client().erase(run);
  until([&] { return hall->catalog().find(run) == nullptr; });
  EXPECT_EQ(ask(0), Reply::Result::unknown);
  lose_the_machine();
  EXPECT_EQ(ask(0), Reply::Result::refused);
}

TEST_P(CopiedEnds, AClientCanTellThatOnlySlowPromisesKeepTheCatalogFromIt) {
  record();
  for (unsigned node = 0; node < 6; ++node) slow_disk(*hall, node, 70s);
  hall->log.stall(2s);
  hall->wait(65s);
  CatalogMirror& mirror = hall->client().mirror();
  EXPECT_FALSE(mirror.in_contact());
  EXPECT_THAT(mirror.hindrance(), testing::HasSubstr("have written their copies"));
}

INSTANTIATE_TEST_SUITE_P(Sim, CopiedEnds, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
