#include "storage/room.h"

#include <gmock/gmock.h>

namespace trainline {
namespace {

TEST(Room, IsSetAsideOnlyForFilesThatARunWouldMake) {
  Config config;
  config.hall.storage = 1;
  config.hall.trains_per_file = 16384;
  config.detector.shape = {.modules = 1, .frames = 2700, .rows = 4, .cols = 4};
  Room room(config, storage_node(0));
  room.measured(2'000'000'000, 0);
  EXPECT_GT(room.for_trains(), 1'500'000'000U);
}

TEST(Room, IsKeptFromRepairOnlyForTheNodesShareOfTheRun) {
  trainline::Run run{.first = TrainId{1}, .last = TrainId{100'000}};
  run.settings.shape = {.modules = 4, .frames = 8, .rows = 256, .cols = 256};
  run.settings.beat.period = 100ms;
  const double module_bytes = 100'000.0 * static_cast<double>(run.settings.fragment_bytes());
  const auto modules_kept = [&](unsigned nodes) {
    return bytes_to_come({}, run, 0, nodes) / module_bytes;
  };
  EXPECT_NEAR(modules_kept(4), 1.65, 0.1);  // Four modules and two rows of parity, and a tenth.
  run.settings.redundancy = false;
  EXPECT_NEAR(modules_kept(2), 2.2, 0.1);
}

TEST(Room, TrainsOfABlockShareTheirPadding) {
  trainline::Run run{.first = TrainId{1}, .last = TrainId{1'000'000}};
  run.settings.shape = {.modules = 1, .frames = 1, .rows = 4, .cols = 16};
  run.settings.beat.period = 500us;
  run.settings.redundancy = false;
  run.settings.block_trains = 64;
  EXPECT_NEAR(bytes_to_come({}, run, 0, 1) / 1e6, 300, 50);

  // Triggers that come far slower than configured give a block each.
  for (TrainId train = run.first; train < run.first + 32; train = train + 1) {
    run.verdicts[train] = {.train = train, .outcome = Outcome::complete};
  }
  EXPECT_NEAR(bytes_to_come({}, run, 0, 1) / 1e6, 4700, 100);
}

TEST(Room, EachUseLeavesSomeToThoseThatMatterMore) {
  Config config;
  config.hall.storage = 1;
  config.hall.keep_free_bytes = 100'000'000;
  config.detector.shape = {.modules = 1, .frames = 8, .rows = 256, .cols = 256};
  Room room(config, storage_node(0));
  room.measured(1'000'000'000, 0);
  const auto at_first = static_cast<double>(room.for_trains());
  const auto use_up = [&](RoomUse use) {
    const std::uint64_t before = room.spent();
    while (room.take(use, 10'000, {.bytes = 1e8, .endless = RunId{1}})) {
    }
    return static_cast<double>(room.spent() - before);
  };
  EXPECT_NEAR(use_up(RoomUse::move), at_first / 2, 1e5);
  EXPECT_NEAR(use_up(RoomUse::repair), at_first / 2 - 1e8, 1e5);
  EXPECT_NEAR(use_up(RoomUse::recording), 1e8, 1e5);
  EXPECT_GT(use_up(RoomUse::closing), 1e6);
  EXPECT_GT(use_up(RoomUse::parity), 1e6);
  EXPECT_NEAR(static_cast<double>(room.spent()), 9e8, 1e5);
}

}  // namespace
}  // namespace trainline
