#include "control/table/turns.h"

#include <gmock/gmock.h>

#include <ranges>

#include "catalog/homes.h"
#include "catalog/layout.h"

namespace trainline {
namespace {

constexpr unsigned kNodes = 56;
constexpr unsigned kTrains = 768;

// 56 modules on 56 nodes that are to survive the loss of two, at 80% load.
class TurnsTest : public testing::Test {
 protected:
  TurnsTest() {
    run.first = TrainId{1000};
    run.settings = {.shape = {.modules = kNodes}, .storage = kNodes};
    run.settings.protection.aim = {2, Domain::node};
    speeds.own.fill(speeds.usual);
    for (unsigned node = 0; node < kNodes; ++node) rooms[node] = {.weight = 1, .most = 100};
  }

  std::optional<Turns> turns() {
    const Incumbents usual{lay_out(run.settings, StorageSet::first(kNodes), {}).modules, false,
                           std::vector<StorageSet>(kNodes)};
    run.tables = {paced_table(run.settings, rooms, speeds, usual, false).value()};
    run.tables.front().from = run.first;
    return Turns::instead_of(run.tables.front(), run.settings, rooms, speeds);
  }

  // Plans one stint at a time, as the coordinator does.
  void record() {
    const Turns chosen = turns().value();
    const auto next = [this](TrainId train) { return Turns::next_stint(run, train); };
    for (TrainId first = next(run.first); first < run.first + kTrains; first = next(first)) {
      run.tables.push_back(chosen.plan(run, {first, first, first}).at(0));
    }
  }

  [[nodiscard]] Layout layout(unsigned number) const {
    return run.table_at(run.first + number)->layout_of(number);
  }

  // On any node, in trains' periods.
  [[nodiscard]] double longest_backlog() const {
    std::vector<double> backlogs(kNodes);
    double longest = 0;
    for (unsigned number = 0; number < kTrains; ++number) {
      for (double& backlog : backlogs) backlog = std::max(0.0, backlog - 1);
      for (const unsigned node :
           layout(number).parts(ModuleSet::first(kNodes)) | std::views::values) {
        longest = std::max(longest, backlogs[node] += 1 / speeds.own.at(node));
      }
    }
    return longest;
  }

  void expect_sealed_where_they_land() {
    for (unsigned number = 0; number < kTrains; ++number) {
      const TrainId train = run.first + number;
      run.verdicts[train] = {
          .train = train, .outcome = Outcome::complete, .layout = layout(number)};
    }
    Placement placement{.nodes = takers_in(rooms), .takers = takers_in(rooms)};
    for (unsigned number = 0; number < kTrains; ++number) {
      const Verdict& verdict = run.verdicts.at(run.first + number);
      if (number % run.settings.trains_per_file == 0) {
        Offers offers{.nodes = placement.nodes};
        offers.room.fill(100'000);
        placement.homes = choose_homes(run, run.range_of(verdict.train).index, offers);
      }
      ASSERT_TRUE(layout_in(run, placement, verdict) == verdict.layout) << "train " << number;
      ASSERT_GE(losses_survived(run.settings.protection, Domain::node, ModuleSet::first(kNodes),
                                verdict.layout),
                2);
    }
  }

  trainline::Run run;
  Allowances rooms;
  StorageSpeeds speeds{.usual = 60.0 / kNodes / 0.8};
};

TEST_F(TurnsTest, AHealthyHallTakesNone) { EXPECT_FALSE(turns()); }

TEST_F(TurnsTest, NorDoesOneWhoseNodesHardlyNoticeASecondModule) {
  speeds.own.fill(speeds.usual = 4.5);
  rooms.erase(7);
  EXPECT_FALSE(turns());
}

TEST_F(TurnsTest, SharesStayEvenThoughANodeSeemsToHaveTimeForASlowOnesModule) {
  speeds.own.fill(speeds.usual = 3);
  speeds.slow.insert(7);
  speeds.own.at(7) = 0.3;
  record();
  std::vector<unsigned> pieces(kNodes);
  for (unsigned number = 0; number < kTrains; ++number) {
    for (const auto& [part, node] : layout(number).parts(ModuleSet::first(kNodes))) ++pieces[node];
  }
  EXPECT_LT(std::ranges::max(pieces), 1.3 * kTrains * 60 / (kNodes - 1));
  expect_sealed_where_they_land();
}

TEST_F(TurnsTest, TheModulesOfTwoLostNodesBurdenNoNodeForLong) {
  rooms.erase(7);
  rooms.erase(30);
  ASSERT_TRUE(turns());
  EXPECT_GT(longest_backlog(), 300);
  record();
  EXPECT_LT(longest_backlog(), 10);
  expect_sealed_where_they_land();
}

TEST_F(TurnsTest, NodesOfWhichHalfHaveTwiceTheSpeedAllKeepUp) {
  for (unsigned node = 0; node < kNodes; ++node) speeds.own.at(node) *= (2.0 + node % 2 * 2) / 3;
  record();
  EXPECT_LT(longest_backlog(), 15);
  expect_sealed_where_they_land();
}

TEST_F(TurnsTest, ABrightModuleGoesRound) {
  speeds.sizes = {.modules = std::vector<double>(kNodes, 0.98), .parity = 2};
  speeds.sizes.modules[5] = 2;
  record();
  expect_sealed_where_they_land();
  EXPECT_NE(layout(0).modules[5], layout(100).modules[5]);
}

TEST_F(TurnsTest, TrainsOnTheirWayMoveOnlyTheLostNodesModule) {
  ASSERT_FALSE(turns());
  const StorageTable before = run.tables.front();
  rooms.erase(7);
  const Turns chosen = turns().value();
  run.tables = {before};
  StorageSet heirs;
  for (const StorageTable& table : chosen.plan(run, {run.first, run.first + 40, run.first + 39})) {
    NodeList modules = table.modules;
    heirs.insert(std::exchange(modules[7], 7));
    EXPECT_EQ(modules, before.modules);
  }
  EXPECT_FALSE(heirs.contains(7));
  EXPECT_EQ(heirs.size(), 4);
}

}  // namespace
}  // namespace trainline
