// Storage nodes that share machines, one of which is slow, returns, or gains a node.

#include <set>

#include "config/survival.h"
#include "sim/limps.h"
#include "sim/script.h"
#include "sim/stale_catalog.h"

namespace trainline::sim {
namespace {

using testing::HasSubstr;

std::string host_name(unsigned machine) { return fmt::format("127.0.1.{}", machine); }

class Machines : public Script {
 protected:
  void open_on(const std::vector<unsigned>& machines, unsigned trains_per_file = 4,
               Plan plan = small_hall()) {
    plan.config.detector.shape.modules = 6;
    plan.config.hall.storage = machines.size();
    plan.config.hall.trains_per_file = trains_per_file;
    plan.config.hall.storage_memory_bytes = 12 * plan.config.detector.shape.train_bytes();
    for (unsigned node = 0; node < machines.size(); ++node) {
      plan.config.hosts[storage_node(node)] = host_name(machines[node]);
    }
    hall = &open(plan);
  }

  // How many of the run's saved trains the loss of this node's machine would destroy right now.
  unsigned at_stake(const trainline::Run& run, unsigned node) {
    const StorageSet others =
        StorageSet::first(hall->disks.size()) - storage_beside(hall->config, node);
    return std::ranges::count_if(hall->checker.trains(), [&](const auto& entry) {
      const Verdict& verdict = entry.second.verdict;
      if (entry.first.run != run.id) return false;
      unsigned left = 0;
      for (unsigned index = 0; index < run.settings.shape.modules; ++index) {
        for (const Part part : {module_part(index), parity_part(index)}) {
          const PieceKey key = verdict.key(run.range_of(verdict.train), part);
          const auto has_it = [&](unsigned it) { return hall->disks[it].intact(key) != nullptr; };
          left += std::ranges::any_of(others.members(), has_it) ? 1 : 0;
        }
      }
      return left < verdict.present().size();
    });
  }

  Hall* hall = nullptr;
};

TEST_P(Machines, RunsAreLaidOutAnewWhenANodeMovesBesideAnother) {
  open_on({0, 1, 2, 3, 4, 5});
  const auto& run = start(20);
  rest();
  for (const unsigned node : {1, 2}) {
    hall->move_storage(node, host_name(0));
    EXPECT_NE(at_stake(run, 0), 0U);
    rest();
    EXPECT_EQ(at_stake(run, 0), 0U);
  }
}

TEST_P(Machines, ARunKeepsItsRuleWhenOneMachineComesToHaveMostNodes) {
  open_on({0, 1, 2});
  const auto& run = start(20);
  rest();
  hall->move_storage(1, host_name(0));
  rest();
  EXPECT_EQ(at_stake(run, 0), 0U);
}

// Two copies could both be among the two folders that may be old or absent.
TEST_P(Machines, NoChangeIsConfirmedByHalfOfTheNodesAndStatusSaysWhatToDo) {
  open_on({0, 1, 2, 0});
  const auto& run = start(10);
  rest();
  for (const unsigned node : {0, 3}) hall->crash(storage_node(node));
  until([&] { return !warnings(Role::control).empty(); });
  hall->client().erase(run.id);
  hall->wait(30s);
  EXPECT_THAT(warnings(Role::control), HasSubstr("recover --without storage-0,storage-3"));
  const auto has_files = [&] { return !hall->disks[1].image().files.empty(); };
  EXPECT_TRUE(has_files());
  recover(*hall, StorageSet::only(0) | StorageSet::only(3));
  until([&] { return !has_files(); });
  EXPECT_THAT(warnings(Role::control), testing::Not(HasSubstr("--without")));
}

TEST_P(Machines, OneThatReturnsKeepsItsCopiesUntilItHasAShareAgain) {
  open_on({0, 0, 1, 1}, 2);
  const auto& run = start(60);
  rest();
  for (const unsigned node : {2, 3}) hall->power_off(storage_node(node));
  rest();
  hall->wait(1s);
  EXPECT_THAT(warnings(Role::control), HasSubstr("storage machine could destroy part of run 1"));
  for (const unsigned node : {2, 3}) hall->start(storage_node(node));
  for (int step = 0; step < 500; ++step) {
    hall->wait(10ms);
    ASSERT_EQ(at_stake(run, 0), 0U);
  }
  rest();
  hall->wait(1s);
  EXPECT_EQ(warnings(Role::control), "");
}

TEST_P(Machines, OneThatIsOnlySlowGetsItsShareOfEverySavedTrain) {
  open_on({0, 0, 1, 1}, 32);
  const auto& sample = start(2);
  rest();
  // Each node has half a train's bytes to write, and now takes a third too long over them.
  const Duration byte_time = hall->config.detector.beat.period * 16 / 3 / sample.stored_bytes;
  const auto& run = start(150);
  until_trigger(run.first + 20);
  const std::array faults{narrow_disk(*hall, 2, byte_time), narrow_disk(*hall, 3, byte_time)};
  until([&] { return run.all_decided() || at_stake(run, 0) != 0; });
  EXPECT_EQ(at_stake(run, 0), 0U);
  EXPECT_GT(run.tally.complete, 75U);
  for (const Fault& fault : faults) fault.heal();
  rest();
}

TEST_P(Machines, OneWhoseDisksHangCostsNoTrain) {
  open_on({0, 0, 1, 1}, 32);
  const auto& run = start(150);
  until_trigger(run.first + 20);
  const std::array faults{slow_disk(*hall, 2, 60s), slow_disk(*hall, 3, 60s)};
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 150U);
  for (const Fault& fault : faults) fault.heal();
}

// The builders' patience ends before the coordinator can tell that the disk hangs.
TEST_P(Machines, StorageIsBlamedForTrainsThatWaitInVainForTheLastNodeOfOne) {
  Plan plan = small_hall();
  plan.config.recovery.patience = 2s;
  open_on({0, 0, 1, 1}, 32, plan);
  const Fault down = crash(*hall, storage_node(2));
  hall->wait(1s);
  const auto& run = start(8);
  until_trigger(run.first + 5);
  const Fault hung = slow_disk(*hall, 3, 10s);
  std::set<Reason> given;
  hall->network.tap = [&](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    if (const auto* abandon = std::get_if<Abandon>(&message)) given.insert(abandon->reason);
    return true;
  };
  suffer(hung, 4s);
  hall->network.tap = nullptr;
  EXPECT_THAT(given, testing::Contains(Reason::no_storage));
  down.heal();
  rest();
}

TEST_P(Machines, TwoOfTwelveLoseTheirDisksUnderBeamAndThenTwoMore) {
  open_on({0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, 16);
  for (const unsigned node : {0, 2}) {
    const auto& run = start(60);
    until_trigger(run.first + 30);
    swap_disk(*hall, node, {});
    hall->wait(world.random.between(0ms, 1000ms));
    swap_disk(*hall, node + 1, {});
    hall->wait(hall->config.recovery.repair_after);
    suffer(pause(*hall, storage_node(5)), 3s);
    rest();
    EXPECT_EQ(run.tally.complete, 60U);
    EXPECT_TRUE(reads_back(run));
  }
}

TEST_P(Machines, NoTrainIsSavedOnOneIfTheFloorIsAMachine) {
  Plan plan = small_hall();
  plan.config.hall.at_least = {1, Domain::machine};
  open_on({0, 0, 1, 1}, 32, plan);
  const auto& run = start(60);
  until_trigger(run.first + 20);
  const std::array faults{pause(*hall, storage_node(2)), pause(*hall, storage_node(3))};
  hall->wait(8s);
  EXPECT_LE(run.tally.complete, 21U);
  for (const Fault& fault : faults) fault.heal();
  rest();
}

// No later train pushes the last ones out of the front-ends' buffers.
TEST_P(Machines, BelowTheFloorTheLastTrainsWaitNoLongerThanTheOthers) {
  Plan plan = small_hall();
  plan.config.hall.at_least = {1, Domain::machine};
  open_on({0, 0, 1, 1}, 32, plan);
  const auto& run = start(60);
  until_trigger(run.first + 5);
  hall->wait(hall->config.detector.beat.period * 3 / 4);
  const std::array faults{crash(*hall, storage_node(2)), crash(*hall, storage_node(3))};
  until_trigger(run.last.value());
  hall->wait(hall->config.recovery.patience + 10s);
  ASSERT_TRUE(run.all_decided());
  EXPECT_EQ(run.tally.complete, 6U);
  EXPECT_EQ(run.by_reason.at(Reason::no_storage), 54U);
  until([&] { return run.finished(); });
  for (const Fault& fault : faults) fault.heal();
  rest();
}

// With nothing being saved, a train gets a third builder only when one of two has given it up.
TEST_P(Machines, ALoneTrainIsSavedThoughTwoOfThreeBuildersAreCutOffFromStorage) {
  hall = &open();
  for (const unsigned sound : {0, 1, 2}) {
    const auto& run = start(1);
    const std::array faults{
        cut(*hall, builder_node((sound + 1) % 3), all(Role::storage), Way::both),
        cut(*hall, builder_node((sound + 2) % 3), all(Role::storage), Way::both)};
    until([&] { return run.all_decided(); });
    EXPECT_EQ(run.tally.complete, 1U);
    for (const Fault& fault : faults) fault.heal();
    rest();
    hall->wait(20s);
  }
}

// A builder that has yet to see a train does not say that it is blocked.
TEST_P(Machines, BelowTheFloorALoneTrainDoesNotGoRoundAllBuilders) {
  Plan plan = small_hall();
  plan.config.hall.builders = 8;
  hall = &open(plan);
  const auto& run = start(1);
  const std::array faults{crash(*hall, storage_node(0)), crash(*hall, storage_node(1))};
  hall->wait(2 * hall->config.recovery.patience + 10s);
  ASSERT_TRUE(run.all_decided());
  EXPECT_EQ(run.by_reason.at(Reason::no_storage), 1U);
  for (const Fault& fault : faults) fault.heal();
  rest();
}

// The two may have saved a train between them, even if the drive was empty.
TEST_P(Machines, AfterAnOutageWithOneAwayAndADriveOfAnotherLostTheOperatorIsAsked) {
  open_on({0, 1, 2, 0, 1, 2}, 32);
  hall->disks[4].drives = 2;
  swap_disk(*hall, 3, {});
  rest();
  const auto& run = start(20);
  on_all(*hall, Role::control, crash);
  until_trigger(run.first + 10);
  lose_drive(*hall, 4, 1);
  for (const NodeId node : hall->config.nodes()) hall->power_off(node);
  hall->wait(2s);
  for (const NodeId node : hall->config.nodes()) {
    if (node != storage_node(3)) hall->start(node);
  }
  until([&] { return asks_to_give_up(*hall); });
  EXPECT_THAT(warnings(Role::control), HasSubstr("storage-3, storage-4 may have saved trains"));
  give_up(*hall);
  until([&] { return run.finished(); });
  EXPECT_GE(run.tally.complete, 9U);
}

TEST_P(Machines, TrainsWhoseNodesMoveTogetherBeforeTheirVerdictsAreSavedWithMoreParity) {
  open_on({0, 1, 2, 3, 4, 5});
  bool holds_verdicts = true;
  hall->network.tap = [&](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    return !holds_verdicts || proposed(message).empty();
  };
  const auto& run = start(5);
  until_trigger(*run.last + 5);
  hall->move_storage(1, host_name(0));
  until([&] { return hall->catalog().roster().revision == 2; });
  holds_verdicts = false;
  rest();
  EXPECT_EQ(run.tally.complete, 5U);
  EXPECT_EQ(at_stake(run, 0), 0U);
}

INSTANTIATE_TEST_SUITE_P(Sim, Machines, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
