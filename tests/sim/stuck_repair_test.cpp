// Nothing that is stuck keeps a lost share from being rebuilt.

#include <ranges>

#include "catalog/damage.h"
#include "sim/full_disks.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

using StuckRepair = Script;

TEST_P(StuckRepair, ARangeThatIsNeverSealedDoesNotStopItUnderBeam) {
  Plan plan = small_hall();
  plan.config.hall.trains_per_file = 64;
  Hall& hall = open(plan);
  const RunId old = start(8).id;
  rest();
  const auto& run = start(StartRequest{});
  hall.network.tap = [stuck = RangeKey{run.id, 0}](NodeId from, NodeId, const Message& message) {
    const auto* propose = std::get_if<Propose>(&message);
    const auto is_its_hold = [&](const Command& command) {
      const auto* hold = std::get_if<Hold>(&command);
      return hold != nullptr && hold->range == stuck;
    };
    return from != storage_node(2) || propose == nullptr ||
           std::ranges::none_of(propose->commands, is_its_hold);
  };
  until([&] { return run.is_placed(0); });
  hall.wait(1s);
  const FileKey file{{old, 0}, module_part(0)};
  Disk& disk = hall.disks[hall.catalog().placement(file.range)->homes[0].front().node];
  disk.lose(file);
  EXPECT_TRUE(hall.await([&] { return disk.image().visible(file) != nullptr; }, 90s));
  hall.network.tap = [](NodeId, NodeId, const Message&) { return true; };
  hall.await(hall.client().stop(), kLimit);
  rest();
}

TEST_P(StuckRepair, ANodeWhoseDiskHangsLosesItsShare) {
  Hall& hall = open();
  const auto& old = start(4);
  rest();
  const Fault fault = slow_disk(hall, 0, 60s);
  start(4);
  EXPECT_TRUE(hall.await([&] { return !old.placement(0)->nodes.contains(0); }, 40s));
  suffer(fault, 0s);
  hall.wait(600s);  // A job may take ten times as long as usual.
  rest();
}

// Whichever two nodes they are.
TEST_P(StuckRepair, AFullNodeKeepsNeitherTrainsNorConstantsUnprotected) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = 4;
  plan.config.hall.storage = GetParam() % 2 == 0 ? 4 : 6;
  Hall& hall = open(plan);
  const auto& dark = start({.trains = 8, .dark = true});
  rest();
  const auto& run = start(12);
  rest();
  const unsigned dead = world.random.below(3);
  Disk& full = hall.disks[dead + 1];
  full.capacity = full.used_bytes() + reserve_of(hall.config) / 2;
  hall.wait(2s);
  const Fault fault = crash(hall, storage_node(dead));
  const auto is_rebuilt = [dead](const trainline::Run& it) {
    return std::ranges::none_of(it.placements | std::views::values,
                                [dead](const Placement& range) { return range.depends_on(dead); });
  };
  EXPECT_TRUE(hall.await([&] { return is_rebuilt(dark) && is_rebuilt(run); }, kLimit));
  full.capacity.reset();
  suffer(fault, 0s);
  rest();
}

TEST_P(StuckRepair, RangesThatCannotBeRebuiltHoldUpNoOther) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = 8;
  plan.config.hall.storage = 6;
  plan.config.hall.trains_per_file = 2;
  Hall& hall = open(plan);
  hall.checker.expects_losses = true;
  const auto& old = start(160);
  rest();
  const Fault first = crash(hall, storage_node(0));
  const Fault second = crash(hall, storage_node(1));
  hall.wait(3s);
  const auto& run = start(8);
  until([&] { return run.finished(); });
  until([&] { return old.placement(0)->version > 1; });
  const Fault third = crash(hall, storage_node(2));
  const auto is_rebuilt = [&] {
    return std::ranges::none_of(run.placements | std::views::values,
                                [](const Placement& range) { return range.depends_on(2); });
  };
  EXPECT_TRUE(hall.await(is_rebuilt, hall.config.recovery.repair_after + 10s));
  for (const Fault& fault : {first, second, third}) fault.heal();
  until([&] { return !damage_of(old).exists(); });
  rest();
}

INSTANTIATE_TEST_SUITE_P(Sim, StuckRepair, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
