#include "control/table/pacing.h"

#include <gmock/gmock.h>

#include "catalog/layout.h"

namespace trainline {
namespace {

// A hall whose nodes all have this speed, in pieces a train.
struct PacedHall {
  PacedHall(unsigned storage, double speed)
      : run{.shape = {.modules = 16}, .storage = storage},
        speeds{.usual = speed},
        incumbents{lay_out(run, StorageSet::first(storage), TrainId{}).modules, false,
                   std::vector<StorageSet>(16)} {
    for (unsigned node = 0; node < storage; ++node) rooms[node] = {.weight = 1, .most = 100};
    speeds.own.fill(speed);
  }
  void relieve(unsigned node, double speed) {
    speeds.slow.insert(node);
    speeds.own.at(node) = speed;
  }
  [[nodiscard]] StorageTable table() const {
    return paced_table(run, rooms, speeds, incumbents, false).value();
  }

  RunSettings run;
  Allowances rooms;
  StorageSpeeds speeds;
  Incumbents incumbents;
};

TEST(Pacing, ASlowNodeRestsIfTheOthersHaveTheTime) {
  PacedHall hall(8, 3.3);
  hall.relieve(3, 2);
  EXPECT_EQ(pieces_of(hall.table(), 3), 0);
}

TEST(Pacing, ASlowNodeHelpsIfTheOthersHaveNoTime) {
  PacedHall hall(8, 2.6);
  hall.relieve(3, 2.5);
  const StorageTable table = hall.table();
  EXPECT_GT(pieces_of(table, 3), 1);
  EXPECT_LT(hall.speeds.greatest_strain(table), 1);
}

TEST(Pacing, ANodeThatCannotKeepUpTradesItsLargeModule) {
  PacedHall hall(17, 1.4);
  hall.speeds.sizes = {.modules = std::vector<double>(16, 0.98), .parity = 1.3};
  hall.speeds.sizes.modules[5] = 1.3;
  EXPECT_EQ(hall.table().modules, hall.incumbents.modules);

  hall.speeds.own[5] = hall.speeds.own[16] = 1.1;
  const StorageTable table = hall.table();
  EXPECT_EQ(table.rows(), 1U);
  EXPECT_LT(hall.speeds.greatest_strain(table), 1);
}

TEST(Pacing, AStandInThatCannotKeepUpGivesItsThirdModuleAway) {
  PacedHall hall(8, 2.8);
  hall.incumbents.modules[0] = 1;
  hall.incumbents.modules[8] = 2;
  EXPECT_LT(hall.speeds.greatest_strain(hall.table()), 1);
}

}  // namespace
}  // namespace trainline
