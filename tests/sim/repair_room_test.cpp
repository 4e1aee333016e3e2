// Repair on disks that cannot take all of a lost node's share.

#include "sim/script.h"
#include "storage/room.h"

namespace trainline::sim {
namespace {

class RepairRoom : public Script {
 protected:
  static constexpr NodeId kAbsent = storage_node(0);

  // Finished runs take this part of each disk's room for trains.
  Hall& open_filled(double part) {
    Plan plan = small_hall();
    plan.config.detector.shape.modules = 4;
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

INSTANTIATE_TEST_SUITE_P(Sim, RepairRoom, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
