// A storage node looks again for its pieces of open ranges when it gets another catalog.

#include "sim/control_loss.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

using RestoredShares = Script;

TEST_P(RestoredShares, AreLookedForAndRefilled) {
  Plan plan = small_hall();
  plan.config.hall.trains_per_file = 4096;
  Hall& hall = open(plan);
  const RunId id = start(StartRequest{}).id;
  const auto run = [&]() -> const trainline::Run& { return *hall.catalog().find(id); };
  until([&] { return run().tally.complete >= 50; });
  const Verdict first = run().verdicts.begin()->second;
  const PieceKey key = first.key({id, 0}, module_part(0));
  Disk& disk = hall.disks[first.layout.modules[0]];
  disk.lose(file_of(key));
  suffer(lose_control_disks(hall, {.nodes = IndexSet::first(3)}, {}), 0s);
  EXPECT_TRUE(hall.await([&] { return disk.intact(key) != nullptr; }, 30s));
  EXPECT_FALSE(run().is_placed(0));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestoredShares, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
