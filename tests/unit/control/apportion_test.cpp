#include "control/table/apportion.h"

#include <gmock/gmock.h>

#include "catalog/layout.h"

namespace trainline {
namespace {

RunSettings hall(unsigned storage) { return {.shape = {.modules = 16}, .storage = storage}; }

Allowances alike(unsigned storage) {
  Allowances nodes;
  for (unsigned node = 0; node < storage; ++node) nodes[node] = {.weight = 1, .most = 100};
  return nodes;
}

NodeList usual_homes(unsigned storage) {
  return lay_out(hall(storage), StorageSet::first(storage), TrainId{}).modules;
}

// Pieces a train, by node. Also checks that no train gives a node more than it has parity.
std::vector<double> loads(const Allowances& nodes, bool may_rotate, NodeList* modules = nullptr) {
  const RunSettings run = hall(nodes.size());
  const unsigned rows = rows_to_fit(run, nodes, 0).value();
  const StorageTable table = apportion(
      run, nodes, rows, {usual_homes(nodes.size()), may_rotate, std::vector<StorageSet>(16)});
  if (modules != nullptr) *modules = table.modules;
  std::vector<double> pieces(nodes.size());
  for (unsigned number = 0; number < StorageTable::kTurns; ++number) {
    const Layout layout = table.layout_of(number);
    EXPECT_EQ(layout.parity.size(), rows);
    for (unsigned node = 0; node < nodes.size(); ++node) {
      const unsigned count =
          std::ranges::count(layout.modules, node) + std::ranges::count(layout.parity, node);
      EXPECT_LE(count, rows);
      pieces[node] += 1.0 * count / StorageTable::kTurns;
    }
  }
  return pieces;
}

TEST(Apportion, EqualNodesKeepTheirModulesAndShareTheParity) {
  NodeList modules;
  EXPECT_THAT(loads(alike(8), true, &modules), testing::Each(19.0 / 8));
  EXPECT_EQ(modules, usual_homes(8));
}

TEST(Apportion, WithinARangeOnlyTheModulesOfANodeThatDropsOutMove) {
  Allowances nodes = alike(8);
  nodes[3].most = 0;
  nodes[5].weight = 0.1;
  NodeList modules;
  EXPECT_EQ(loads(nodes, false, &modules)[3], 0);
  for (unsigned module = 0; module < 16; ++module) {
    EXPECT_EQ(modules[module] != module % 8, module % 8 == 3) << module;
  }
}

TEST(Apportion, TwoSlowNodesCarryWhatTheyCanAndSpareARowOfParity) {
  Allowances nodes = alike(8);
  nodes[1].most = nodes[4].most = 1.25;
  EXPECT_EQ(rows_to_fit(hall(8), nodes, 0), 3);
  const std::vector<double> pieces = loads(nodes, false);
  EXPECT_EQ(pieces[1], 1.25);
  EXPECT_EQ(pieces[4], 1.25);
}

TEST(Apportion, BetweenRangesModulesGoToTheEmptiestDisks) {
  Allowances nodes = alike(32);
  for (unsigned node = 16; node < 32; ++node) nodes[node].weight = 1.5;
  NodeList modules;
  loads(nodes, true, &modules);
  EXPECT_THAT(modules, testing::Each(testing::Ge(16)));
}

TEST(Apportion, ARoomyMachineGetsNoMorePiecesThanThereIsParity) {
  RunSettings run = hall(8);
  run.protection = {.aim = {1, Domain::machine}, .machines = {{0x03}, {0x0c}, {0x30}, {0xc0}}};
  Allowances nodes = alike(8);
  nodes[0].weight = nodes[1].weight = 3;
  ASSERT_EQ(rows_to_fit(run, nodes, 0), 6);
  const StorageTable table =
      apportion(run, nodes, 6, {usual_homes(8), true, std::vector<StorageSet>(16)});
  const StorageSet all = StorageSet::first(8);
  for (unsigned number = 0; number < StorageTable::kTurns; ++number) {
    const Layout layout = table.layout_of(number);
    EXPECT_EQ(fit_to(run, layout, all, all, TrainId{number}), layout);
  }

  nodes[6].most = nodes[7].most = 0;
  EXPECT_EQ(rows_to_fit(run, nodes, 0), 8);
  nodes[2].most = nodes[3].most = nodes[4].most = nodes[5].most = 0;
  EXPECT_EQ(rows_to_fit(run, nodes, 0), 16);  // Its two nodes are all that is left.
}

TEST(Apportion, NothingFitsOnOneNodeWithRedundancy) {
  EXPECT_EQ(rows_to_fit(hall(1), alike(1), 0), std::nullopt);
}

}  // namespace
}  // namespace trainline
