#include "control/runs/storage_word.h"

#include "sim/script.h"

namespace trainline::sim {
namespace {

using StorageWord = Script;

// Reports and sweeps are both periodic, so every sweep can find the last report equally old.
TEST_P(StorageWord, OfANewFolderDoesNotDependOnTheAgeOfItsReport) {
  Hall& hall = open();
  const auto& recording = start(40);
  until([&] { return recording.verdicts.size() >= 2; });
  trainline::Run run = recording;
  Verdict& earlier = run.verdicts.begin()->second;
  const unsigned node = earlier.layout.nodes().members().front();

  HallView view(*hall.machine(control_node(0)).process, hall.config);
  const WallTime mounted = world.wall();
  Report report{.now = mounted};
  report.storage.folder.is_checked = true;
  view.note(storage_node(node), report);
  const auto speaks_if_decided_at = [&](WallTime time) {
    earlier.decided_at = time;
    return speakers_for(view, run, earlier.train + 1).contains(node);
  };
  for (int look = 0; look < 4; ++look) {
    EXPECT_FALSE(speaks_if_decided_at(mounted - 10ms));
    EXPECT_TRUE(speaks_if_decided_at(mounted + 10ms));
    hall.wait(60ms);
  }
}

INSTANTIATE_TEST_SUITE_P(Sim, StorageWord, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
