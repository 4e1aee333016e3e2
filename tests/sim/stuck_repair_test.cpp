// Nothing that is stuck keeps a lost share from being rebuilt.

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

INSTANTIATE_TEST_SUITE_P(Sim, StuckRepair, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
