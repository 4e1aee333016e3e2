// Constants have copies to spare for the trains that are saved after a loss.

#include "catalog/layout.h"
#include "sim/drains.h"
#include "sim/full_disks.h"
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
  hall.checker.expects_losses = true;
  const trainline::Run& run = start(StartRequest{});
  const auto crash_holders = [&] {
    std::vector<Fault> faults;
    for (unsigned node = 0; node < 7; ++node) {
      if (!hall.disks[node].intact(constants_key(dark->id, 2))) continue;
      faults.push_back(crash(hall, storage_node(node)));
    }
    return faults;
  };
  for (const Duration away :
       {hall.config.recovery.patience / 2, hall.config.recovery.patience + 5s}) {
    EXPECT_EQ(run.end_cause, EndCause::none);
    const std::vector<Fault> faults = crash_holders();
    hall.wait(away);
    for (const Fault& fault : faults) fault.heal();
    hall.wait(hall.config.recovery.patience);
  }
  EXPECT_EQ(run.end_cause, EndCause::constants_lost);
  EXPECT_TRUE(reads_back(run));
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
