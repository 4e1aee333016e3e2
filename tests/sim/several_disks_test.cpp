// Storage nodes that own several disks, or one, and lose any of them while they run.

#include "sim/script.h"

namespace trainline::sim {
namespace {

using SeveralDisks = Script;

TEST_P(SeveralDisks, OneAfterAnotherIsLostUnderBeamAndNoTrainIs) {
  Hall& hall = open();
  for (Disk& disk : hall.disks) disk.drives = 1 + world.random.below(3);
  const auto& earlier = start(8);
  rest();
  for (int losses = 0; losses < 3; ++losses) {
    const auto& run = start(24);
    until_trigger(run.first + world.random.below(24));
    Disk& disk = hall.disks[world.random.below(hall.disks.size())];
    const unsigned drive = world.random.below(disk.drives);
    disk.lose_drive(drive);
    EXPECT_TRUE(reads_back(run));
    EXPECT_EQ(run.tally.complete, 24U);
    hall.wait(world.random.between(0s, 20s));
    disk.replace_drive(drive);
    rest();
  }
  EXPECT_TRUE(reads_back(earlier));
}

INSTANTIATE_TEST_SUITE_P(Sim, SeveralDisks, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
