// Repair on disks that cannot take all of a lost node's share.

#include <ranges>

#include "sim/full_disks.h"
#include "sim/script.h"
#include "storage/room.h"

namespace trainline::sim {
namespace {

class RepairRoom : public Script {
 protected:
  static constexpr NodeId kAbsent = storage_node(0);

  // Finished runs take this part of each disk's room for trains.
  Hall& open_filled(double part, unsigned nodes = 3) {
    Plan plan = small_hall();
    plan.config.detector.shape.modules = 4;
    plan.config.hall.storage = nodes;
    plan.config.hall.trains_per_file = 16;
    Hall& hall = open(plan);
    old = &start(640);
    rest();
    constexpr std::uint64_t kAmple = 1ULL << 40U;
    Room room(hall.config, kAbsent);
    room.measured(kAmple, 0);
    for (Disk& disk : hall.disks) {
      disk.capacity = kAmple - room.for_trains() +
                      static_cast<std::uint64_t>(static_cast<double>(disk.used_bytes()) / part);
    }
    hall.wait(2s);
    return hall;
  }

  // The others fill up before they have rebuilt the node's share.
  void expect_room_back_after_absence(Hall& hall, bool is_emptied, bool control_restarts) {
    const Fault fault = is_emptied ? swap_disk(hall, kAbsent.index, {}) : crash(hall, kAbsent);
    hall.wait(20s);
    ASSERT_THAT(warnings(Role::storage), testing::HasSubstr("its disk is full"));
    if (control_restarts) suffer(on_all(hall, Role::control, crash), 100ms);
    suffer(fault, 2s);
    hall.wait(30s);
    rest();
    const auto& run = start(100);
    until([&] { return run.finished(); });
    EXPECT_EQ(run.tally.complete, 100U);
    EXPECT_TRUE(reads_back(*old));
  }

  const trainline::Run* old = nullptr;
};

TEST_P(RepairRoom, RepairLeavesTheRecordingRunItsRoom) {
  Hall& hall = open_filled(0.52);
  const auto& run = start(200);
  hall.wait(1s);
  const Fault fault = crash(hall, kAbsent);
  until([&] { return run.finished(); });
  EXPECT_EQ(run.tally.complete, 200U);
  for (Disk& disk : hall.disks) disk.capacity.reset();
  suffer(fault, 0s);
  rest();
}

TEST_P(RepairRoom, AnEmptyDiskIsRefilled) {
  expect_room_back_after_absence(open_filled(0.6), true, false);
}

TEST_P(RepairRoom, AnEmptyDiskIsRefilledUnderANewCoordinator) {
  expect_room_back_after_absence(open_filled(0.6), true, true);
}

TEST_P(RepairRoom, AnIntactDiskGivesTheRoomBack) {
  expect_room_back_after_absence(open_filled(0.6), false, world.random.percent(50));
}

TEST_P(RepairRoom, TheFourthOfFourDisksIsRefilled) {
  expect_room_back_after_absence(open_filled(0.78, 4), true, world.random.percent(50));
}

TEST_P(RepairRoom, AMomentOfUnevenRoomMovesNothing) {
  Hall& hall = open();
  const auto& run = start(10);
  rest();
  suffer(crash(hall, kAbsent), 20s);
  hall.wait(20s);
  rest();
  ASSERT_FALSE(run.placement(0)->nodes.contains(kAbsent.index));
  for (Disk& disk : hall.disks | std::views::reverse) {
    disk.capacity = reserve_of(hall.config) + 10'000'000;
    hall.wait(500ms);
  }
  hall.wait(10s);
  EXPECT_FALSE(run.placement(0)->nodes.contains(kAbsent.index));
}

INSTANTIATE_TEST_SUITE_P(Sim, RepairRoom, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
