// Nodes get the catalog from their peers while no control node is in reach.

#include "sim/control_outage.h"

#include "sim/operator.h"
#include "sim/script.h"
#include "sim/stale_catalog.h"

namespace trainline::sim {
namespace {

using testing::Each;

class ControlOutage : public Script {
 protected:
  static constexpr NodeId kFrontend = frontend_node(0);

  // A second after the run's first train.
  Fault lose_control_in(Hall& hall, const trainline::Run& run) {
    until_trigger(run.first + 10);
    return on_all(hall, Role::control, crash);
  }
  // Every train that is triggered from a second after now on is complete.
  void expect_rejoined(const trainline::Run& run, const Fault& outage) {
    const TrainId from = run.settings.beat.train_at(world.wall() + kRejoinWithin);
    ASSERT_LT(from + 30, run.last.value());
    until_trigger(*run.last);
    suffer(outage, 3s);
    until([&] { return run.all_decided(); });
    for (TrainId train = from; train <= *run.last; ++train) {
      EXPECT_EQ(verdict(run, train).outcome, Outcome::complete) << raw(train) - raw(run.first);
    }
  }
};

TEST_P(ControlOutage, AllBuildersRestartAndFetchTheConstants) {
  Hall& hall = open();
  start({.trains = 3, .dark = true});
  rest();
  const trainline::Run& run = start(60);
  ASSERT_TRUE(run.settings.needs_constants());
  const Fault outage = lose_control_in(hall, run);
  suffer(on_all(hall, Role::builder, crash), 250ms);
  expect_rejoined(run, outage);
  EXPECT_THAT(modules_of(run), Each(ModuleSet::first(3)));
}

TEST_P(ControlOutage, TheCatalogOutlivesEveryProcessThatHadItFromAControlNode) {
  Hall& hall = open();
  const trainline::Run& run = start(120);
  const Fault outage = lose_control_in(hall, run);
  for (const Role role : {Role::storage, Role::builder, Role::frontend, Role::builder}) {
    suffer(on_all(hall, role, crash), 250ms);
    hall.wait(1s);
  }
  expect_rejoined(run, outage);
}

TEST_P(ControlOutage, AFrontendThatMissedTheStartLearnsOfItInTime) {
  Hall& hall = open();
  const Fault deaf = cut(hall, kFrontend, all(Role::control), Way::in);
  const trainline::Run& run = start(60);
  hall.wait(10ms);  // Until the other nodes have heard of it.
  const Fault outage = on_all(hall, Role::control, crash);
  expect_rejoined(run, outage);
  EXPECT_THAT(modules_of(run), Each(ModuleSet::first(3)));
  deaf.heal();
}

// It sees no verdicts, and builders say no more of a train that has one.
TEST_P(ControlOutage, AFrontendThatIsCutOffFromControlShedsNothing) {
  Plan plan = small_hall();
  plan.config.detector.buffer = 500ms;
  plan.config.hall.trains_per_file = 256;
  Hall& hall = open(plan);
  const trainline::Run& run = start(60);
  until_trigger(run.first + 3);
  const Fault deaf = cut(hall, kFrontend, all(Role::control), Way::in);
  until([&] { return run.all_decided(); });
  EXPECT_THAT(modules_of(run), Each(ModuleSet::first(3)));
  deaf.heal();
}

TEST_P(ControlOutage, CostsNoTrainOfARunWhoseEarlierTrainsWereGivenUp) {
  Plan plan = small_hall();
  plan.config.hall.storage = 4;
  Hall& hall = open(plan);
  for (const bool writes_off : {false, true}) {
    const trainline::Run& run = start(400);
    const RunId id = run.id;
    until_trigger(run.first + 10);
    if (writes_off) {
      crash(hall, storage_node(3));
      hall.wait(3s);
      recover(hall, StorageSet::only(3));
    } else {
      give_up(hall);
    }
    hall.wait(5s);
    ASSERT_TRUE(hall.catalog().find(id)->gives_up);
    std::vector<Fault> cuts;
    for (const Role role : {Role::frontend, Role::builder, Role::storage}) {
      for (const NodeId node : all(role)) {
        cuts.push_back(cut(hall, node, all(Role::control), Way::both));
      }
    }
    hall.wait(20s);
    for (const Fault& fault : cuts) fault.heal();
    until([&] { return hall.catalog().find(id)->all_decided(); });
    EXPECT_THAT(modules_of(*hall.catalog().find(id)), Each(ModuleSet::first(3))) << writes_off;
  }
}

// The front-ends that have let go of the stored trains close the late one's attempts.
TEST_P(ControlOutage, TrainsThatDeadBuildersHadStoredAreAdoptedWholeAndSoon) {
  Hall& hall = open();
  const trainline::Run& run = start(30);
  const Fault outage = lose_control_in(hall, run);
  until_trigger(*run.last + 2);
  const Fault late = pause(hall, kFrontend);
  suffer(on_all(hall, Role::builder, crash), 250ms);
  suffer(late, hall.config.detector.buffer);
  suffer(outage, 1s);
  EXPECT_TRUE(hall.await([&] { return run.all_decided(); }, 6s));
  EXPECT_THAT(modules_of(run), Each(ModuleSet::first(3)));
}

TEST_P(ControlOutage, AStorageNodeThatWasDownAtTheStartJoins) {
  Hall& hall = open();
  const Fault down = crash(hall, storage_node(0));
  hall.wait(1s);
  const trainline::Run& run = start(80);
  const Fault outage = lose_control_in(hall, run);
  suffer(down, 0s);
  hall.wait(1s);
  const Fault next = crash(hall, storage_node(1));  // Two nodes are the fewest that save a train.
  world.after(7s, next.heal);
  expect_rejoined(run, outage);
}

// builder-0 still believes in a run that has no end, and is the only peer at first.
TEST_P(ControlOutage, APeerThatIsBehindMisleadsNobody) {
  Hall& hall = open();
  const trainline::Run& old = start(StartRequest{});
  until_trigger(old.first + 3);
  std::vector<NodeId> others = hall.config.nodes();
  std::erase_if(others, [](NodeId node) { return node == builder_node(0); });
  const Fault behind = cut(hall, builder_node(0), others, Way::both);
  hall.await(hall.client().stop(), kLimit);
  until([&] { return old.all_decided(); });
  const trainline::Run& run = start(80);
  const Fault outage = lose_control_in(hall, run);
  const Fault restart = crash(hall, kFrontend);
  behind.heal();
  suffer(restart, 250ms);
  expect_rejoined(run, outage);
}

TEST_P(ControlOutage, AnotherHallsCopyOnAStorageDiskIsNotPassedOn) {
  Plan plan = small_hall();
  plan.config.hall.storage = 4;
  Hall& hall = open(plan);
  const trainline::Run& run = start(80);
  const Fault outage = lose_control_in(hall, run);
  const Fault mistake = mount_foreign_folders(hall, StorageSet{1}, Change::at_rest);
  hall.wait(1s);
  hall.network.tap = [](NodeId from, NodeId /*to*/, const Message& message) {
    EXPECT_FALSE(from == storage_node(0) && std::holds_alternative<CatalogOffer>(message));
    return true;
  };
  suffer(crash(hall, kFrontend), 250ms);
  expect_rejoined(run, outage);
  mistake.heal();
}

TEST_P(ControlOutage, NoSnapshotIsSentToANodeThatLacksNothing) {
  Hall& hall = open();
  const trainline::Run& run = start(60);
  unsigned requests = 0;
  hall.network.tap = [&](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    requests += std::holds_alternative<CatalogRequest>(message) ? 1 : 0;
    return true;
  };
  expect_rejoined(run, lose_control_in(hall, run));
  hall.network.tap = {};
  // Only for a range that was placed just before the outage.
  EXPECT_LE(requests, hall.config.nodes().size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ControlOutage, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
