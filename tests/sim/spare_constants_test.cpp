// Constants have copies to spare for the trains that are saved after a loss.

#include <set>

#include "catalog/damage.h"
#include "catalog/layout.h"
#include "sim/drains.h"
#include "sim/full_disks.h"
#include "sim/limps.h"
#include "sim/script.h"
#include "sim/stale_catalog.h"

namespace trainline::sim {
namespace {

class SpareConstants : public Script {
 protected:
  Hall& open_with_constants(unsigned storage = 4) {
    Plan plan = small_hall();
    plan.config.hall.storage = storage;
    plan.config.detector.shape = {.modules = 4, .frames = 2, .rows = 2, .cols = 8};
    Hall& hall = open(plan);
    dark = &start({.trains = 4, .dark = true});
    rest();
    return hall;
  }
  long copies(const Hall& hall, unsigned module) const {
    return std::ranges::count_if(
        hall.disks, [&](const Disk& it) { return it.intact(constants_key(dark->id, module)); });
  }

  static void prevent_loans(Hall& hall) {
    hall.network.tap = [](NodeId /*from*/, NodeId to, const Message& message) {
      return to.role == Role::storage || !std::holds_alternative<PieceRequest>(message);
    };
  }
  static Fault replace_disk(Hall& hall, NodeId node) { return swap_disk(hall, node.index, {}); }
  // All but so many of the nodes that have module 2's constants.
  std::vector<Fault> strike_holders(Hall& hall, Fault (*fault)(Hall&, NodeId), unsigned spared) {
    std::vector<Fault> faults;
    for (unsigned node = 0; node < hall.disks.size(); ++node) {
      if (hall.disks[node].intact(constants_key(dark->id, 2)) == nullptr) continue;
      if (spared == 0) faults.push_back(fault(hall, storage_node(node)));
      if (spared != 0) --spared;
    }
    return faults;
  }

  const trainline::Run* dark = nullptr;
};

TEST_P(SpareConstants, AreLaidOutWithTheFirstPlacement) {
  Hall& hall = open_with_constants();
  EXPECT_EQ(dark->placement(RangeKey::kConstants)->version, 1U);
  for (unsigned module = 0; module < 4; ++module) EXPECT_EQ(copies(hall, module), 3);
}

TEST_P(SpareConstants, ThatDoNotFitHoldUpNoDrain) {
  Hall& hall = open_with_constants();
  for (Disk& disk : hall.disks) disk.capacity = disk.used_bytes() + 100 * reserve_of(hall.config);
  hall.disks[3].capacity = hall.disks[3].used_bytes() + reserve_of(hall.config);
  hall.wait(2s);
  order_drain(hall, 0);
  const Placement& placement = *dark->placement(RangeKey::kConstants);
  until([&] { return !has_spare_constants(placement.protection.value()); });
  await_drained(hall, 0);
  for (unsigned module = 0; module < 4; ++module) EXPECT_GE(copies(hall, module), 2);
}

TEST_P(SpareConstants, ThatDidNotFitComeOnceThereIsRoom) {
  Hall& hall = open_with_constants();
  const auto capacity = hall.disks[3].capacity;
  for (Disk& disk : hall.disks) disk.capacity = disk.used_bytes() + 100 * reserve_of(hall.config);
  hall.disks[3].capacity = hall.disks[3].used_bytes() + reserve_of(hall.config);
  hall.wait(2s);
  order_drain(hall, 0);
  await_drained(hall, 0);
  const Placement& placement = *dark->placement(RangeKey::kConstants);
  const std::uint32_t version = placement.version;
  hall.wait(90s);
  EXPECT_EQ(placement.version, version);
  hall.disks[3].capacity = capacity;
  until([&] { return has_spare_constants(placement.protection.value()) && placement.settled(); });
  for (unsigned module = 0; module < 4; ++module) EXPECT_EQ(copies(hall, module), 3);
}

TEST_P(SpareConstants, GoToANodeThatWasAwayForTheDarkRun) {
  Plan plan = small_hall();
  plan.config.hall.storage = 3;
  Hall& hall = open(plan);
  const Fault fault = crash(hall, storage_node(2));
  hall.wait(20s);
  dark = &start({.trains = 4, .dark = true});
  until([&] { return dark->finished(); });
  EXPECT_EQ(copies(hall, 0), 2);
  suffer(fault, 0s);
  until([&] { return copies(hall, 0) == 3; });
}

TEST_P(SpareConstants, ThatAreAllAwayEndARunOnlyIfTheyStayAway) {
  Hall& hall = open_with_constants(7);
  prevent_loans(hall);
  hall.checker.expects_losses = true;
  const trainline::Run& run = start(StartRequest{});
  for (const Duration away :
       {hall.config.recovery.patience / 2, hall.config.recovery.patience + 5s}) {
    EXPECT_EQ(run.end_cause, EndCause::none);
    const std::vector<Fault> faults = strike_holders(hall, crash, 0);
    hall.wait(away);
    for (const Fault& fault : faults) fault.heal();
    hall.wait(hall.config.recovery.patience);
  }
  EXPECT_EQ(run.end_cause, EndCause::constants_lost);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(SpareConstants, ThatAreAllDestroyedAreBorrowedFromTheirFrontEnd) {
  Hall& hall = open_with_constants(7);
  hall.checker.expects_losses = true;
  const trainline::Run& run = start({.trains = 100, .processing = Processing::photons});
  hall.wait(1s);
  hall.network.tap = [](NodeId from, NodeId /*to*/, const Message& message) {
    const auto* offer = std::get_if<PieceOffer>(&message);
    return offer == nullptr || from.role != Role::builder || !offer->info.key.range.is_constants();
  };
  for (const Fault& loss : strike_holders(hall, replace_disk, 0)) loss.heal();
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 100U);
  until([&] { return copies(hall, 2) >= 3; });
  EXPECT_TRUE(destroyed_constants(*dark).empty());
}

TEST_P(SpareConstants, ThatAreAllAwayCostNoTrainThoughTheirFrontEndRestarts) {
  Hall& hall = open_with_constants(7);
  hall.checker.expects_losses = true;
  const trainline::Run& run = start({.trains = 200, .processing = Processing::photons});
  hall.wait(1s);
  strike_holders(hall, power_off, 0);
  power_off(hall, frontend_node(2)).heal();
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.lost, 0U);
  EXPECT_GT(run.tally.complete, 170U);
  EXPECT_EQ(run.end_cause, EndCause::none);
}

// The judge finds any train that is saved meanwhile.
TEST_P(SpareConstants, ThatFallBelowTheFloorAreCopiedAtOnceAndCostNoTrain) {
  Hall& hall = open_with_constants(7);
  const trainline::Run& run = start(100);
  hall.wait(1s);
  strike_holders(hall, power_off, 1);
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 100U);
  EXPECT_LT(longest_wait(run), 5s);
}

// Their last reports arrive as the cut heals. The judge finds any train that is saved on those.
TEST_P(SpareConstants, OnNodesThatDiedBehindACutDoNotCount) {
  Hall& hall = open_with_constants(7);
  const trainline::Run& run = start(60);
  hall.wait(1s);
  std::vector<Fault> cuts;
  for (const NodeId node : all(Role::storage)) {
    cuts.push_back(cut(hall, node, all(Role::control), Way::both));
  }
  hall.wait(400ms);
  strike_holders(hall, power_off, 1);
  hall.wait(1700ms);
  for (const Fault& fault : cuts) fault.heal();
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 60U);
}

TEST_P(SpareConstants, ThatStayAwayKeepTrainsWaitingUntilThoseAreGivenUp) {
  Hall& hall = open_with_constants(7);
  prevent_loans(hall);
  hall.checker.expects_losses = true;
  const trainline::Run& run = start(40);
  until([&] { return run.tally.complete >= 10; });
  strike_holders(hall, crash, 0);
  hall.wait(10s);
  EXPECT_THAT(warnings(Role::control), testing::HasSubstr("copies of dark run 1's constants"));
  EXPECT_FALSE(asks_to_give_up(hall));
  hall.wait(3 * hall.config.recovery.patience);
  EXPECT_LE(run.tally.total(), 11U);
  for (const unsigned node : hall.storage_up().members()) {
    EXPECT_THAT(
        warnings(Role::control),
        testing::Not(testing::ContainsRegex(fmt::format("waits for[^\n]*storage-{}", node))));
  }
  const trainline::Run& next = start({.trains = 20, .processing = Processing::raw});
  until([&] { return next.finished(); });
  EXPECT_EQ(next.tally.complete, 20U);
  ASSERT_TRUE(asks_to_give_up(hall));
  give_up(hall);
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.by_reason.at(Reason::given_up), 40 - run.tally.complete);
}

TEST_P(SpareConstants, ThatStayAwayKeepNoTrainWaitingThatNoDiskHas) {
  Hall& hall = open_with_constants(7);
  prevent_loans(hall);
  hall.checker.expects_losses = true;
  const trainline::Run& run = start(300);
  const TrainId unbuilt = run.first + 150;
  hall.network.tap = [&, usual = hall.network.tap](NodeId from, NodeId to, const Message& message) {
    const auto* offer = std::get_if<Offer>(&message);
    return (offer == nullptr || offer->train.train != unbuilt) && usual(from, to, message);
  };
  until([&] { return run.tally.complete >= 10; });
  strike_holders(hall, crash, 0);
  hall.wait(2 * hall.config.recovery.patience);
  EXPECT_TRUE(run.has_verdict(unbuilt));
  EXPECT_EQ(run.tally.lost, 1U);
}

// Only trains that no disk has may be lost after the patience.
TEST_P(SpareConstants, OfOneModuleOnTheLastOfThreeNodesKeepItsStoredTrainsWaiting) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = 1;
  Hall& hall = open(plan);
  start({.trains = 4, .dark = true});
  rest();
  const trainline::Run& run = start(60);
  hall.wait(world.random.between(1s, 2s));
  const unsigned last = world.random.below(3);
  std::vector<Fault> deaths;
  for (const unsigned step : {1U, 2U})
    deaths.push_back(crash(hall, storage_node((last + step) % 3)));
  hall.wait(2 * hall.config.recovery.patience);
  std::set<TrainId> on_disk;
  for (const auto& [name, file] : hall.disks[last].image().files) {
    if (name.range.run != run.id || !is_of_train(name.part)) continue;
    for (const auto& [key, record] : file.records) on_disk.insert(key.train);
  }
  for (const Fault& death : deaths) death.heal();
  rest();
  EXPECT_GT(run.tally.lost, 0U);
  for (const TrainId train : on_disk) EXPECT_TRUE(verdict(run, train).saved());
}

TEST_P(SpareConstants, OnANodeWithANarrowLinkHoldUpNoDarkRun) {
  Plan plan = small_hall();
  plan.config.detector.shape = {.modules = 6, .frames = 1, .rows = 2, .cols = 16};
  Hall& hall = open(plan);
  dark = &start({.trains = 6, .dark = true});
  until([&] { return dark->all_decided(); });
  const Fault fault = narrow_link(hall, 2, 12ms);
  EXPECT_TRUE(hall.await([&] { return dark->finished(); }, 40s));
  suffer(fault, 0s);
  until([&] { return copies(hall, 0) == 3 && copies(hall, 5) == 3; });
}

TEST_P(SpareConstants, ThatAreAllGoneStartNoRunThoughOneOfTheirNodesIsBackEmpty) {
  Hall& hall = open_with_constants(7);
  hall.checker.expects_losses = true;
  StorageSet holders;
  for (unsigned node = 0; node < 7; ++node) {
    if (hall.disks[node].intact(constants_key(dark->id, 2))) holders.insert(node);
  }
  std::vector<Fault> losses;
  for (const unsigned node : holders.members()) losses.push_back(swap_disk(hall, node, {}));
  forget_constants(hall);
  hall.wait(6s);
  recover(hall, holders);
  losses.front().heal();
  const Duration began = world.now();
  while (world.now() - began < 90s) {
    const Reply reply = hall.await(hall.client().start({.trains = 1}), kLimit).value();
    ASSERT_EQ(reply.result, Reply::Result::refused) << to_seconds(world.now() - began);
    hall.wait(500ms);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpareConstants, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
