#include "catalog/layout.h"

#include <gmock/gmock.h>

namespace trainline {
namespace {

RunSettings hall(unsigned modules, unsigned storage) {
  return {.shape = {.modules = modules}, .storage = storage};
}

std::map<unsigned, unsigned> loads(const Layout& layout) {
  std::map<unsigned, unsigned> pieces;
  for (const unsigned node : layout.modules) ++pieces[node];
  for (const unsigned node : layout.parity) ++pieces[node];
  return pieces;
}

TEST(Layout, SurvivesAnyMachineIfItsNodesAreOnSeveral) {
  const std::vector<std::vector<StorageSet>> halls{
      {{0x03}, {0x0c}, {0x30}, {0xc0}}, {{0x0f}, {0xf0}}, {{0x55}}, {{0x07}, {0x18}}};
  for (const unsigned modules : {1, 3, 16}) {
    for (const std::vector<StorageSet>& machines : halls) {
      RunSettings run = hall(modules, 8);
      const Layout by_nodes = lay_out(run, StorageSet::first(8), {});
      run.protection = {.aim = {1, Domain::machine}, .machines = machines};
      for (StorageSet nodes{3}; nodes.low < 1U << 9U; ++nodes.low) {
        const TrainId train{nodes.low};
        for (const Layout& layout :
             {lay_out(run, nodes, train), fit_to(run, by_nodes, nodes, {0x11}, train)}) {
          ASSERT_LE(layout.parity.size(), modules);
          Copies copies;
          for (const auto& [part, node] : layout.parts(ModuleSet::first(modules))) {
            copies[part].insert(node);
          }
          for (const StorageSet machine : machines) {
            if ((nodes - machine).empty()) continue;
            ASSERT_TRUE(can_rebuild(ModuleSet::first(modules), copies, machine)) << nodes.low;
            ASSERT_FALSE((constants_holders(run, nodes, modules - 1) - machine).empty());
          }
          ASSERT_EQ(losses_survived({}, Domain::node, ModuleSet::first(modules), copies) > 0,
                    nodes.size() > 1);
        }
      }
    }
  }
}

TEST(Layout, NoNodeHasMorePiecesThanThereIsParityOnAnySetOfNodes) {
  for (const unsigned modules : {1, 2, 3, 5, 7, 16, 17, 64}) {
    for (unsigned storage = 2; storage <= 9; ++storage) {
      // Nodes from number `storage` on were added during the run.
      for (StorageSet nodes{3}; nodes.low < 1U << 10U; ++nodes.low) {
        if (nodes.size() < 2) continue;
        const Layout layout = lay_out(hall(modules, storage), nodes, TrainId{nodes.low * 7});
        for (const auto& [node, pieces] : loads(layout)) {
          ASSERT_TRUE(nodes.contains(node));
          ASSERT_LE(pieces, layout.parity.size()) << modules << " on " << nodes.low;
        }
      }
    }
  }
}

TEST(Layout, TheHallHasThreeRowsOnSevenOrEightNodesAndAMirrorOnTwo) {
  EXPECT_EQ(lay_out(hall(16, 8), StorageSet::first(8), {}).parity.size(), 3U);
  EXPECT_EQ(lay_out(hall(16, 8), StorageSet::first(7), {}).parity.size(), 3U);
  EXPECT_EQ(lay_out(hall(16, 8), StorageSet::first(2), {}).parity.size(), 16U);
  EXPECT_EQ(lay_out(hall(16, 8), StorageSet::first(1), {}).parity.size(), 0U);
}

TEST(Layout, ModulesStayPutWhileParityLoadsEveryNodeAlike) {
  const StorageSet all = StorageSet::first(8);
  std::map<unsigned, unsigned> total;
  for (TrainId train{}; train < TrainId{8}; ++train) {
    const Layout layout = lay_out(hall(16, 8), all, train);
    EXPECT_EQ(layout.modules, lay_out(hall(16, 8), all, {}).modules);
    for (const auto& [node, pieces] : loads(layout)) total[node] += pieces;
  }
  EXPECT_THAT(total, testing::Each(testing::Pair(testing::_, 19)));
}

TEST(Layout, ANodeThatIsAddedTakesAShareAndMovesFewModules) {
  const Layout before = lay_out(hall(16, 8), StorageSet::first(8), {});
  const Layout after = lay_out(hall(16, 8), StorageSet::first(9), {});
  EXPECT_EQ(after.modules, before.modules);
  EXPECT_THAT(loads(after), testing::Each(testing::Pair(testing::_, 2)));
  EXPECT_EQ(loads(after).size(), 9U);
}

TEST(Layout, LosingANodeMovesNoOtherNodesModules) {
  const StorageSet all = StorageSet::first(8);
  const Layout before = lay_out(hall(16, 8), all, {});
  for (unsigned gone = 0; gone < 8; ++gone) {
    const Layout after = lay_out(hall(16, 8), all - StorageSet{1U << gone}, {});
    for (unsigned module = 0; module < 16; ++module) {
      EXPECT_EQ(after.modules[module] != before.modules[module], before.modules[module] == gone);
    }
  }
}

TEST(Layout, ConstantsLieWithTheirModuleAndOnOneNodeMore) {
  const StorageSet nodes{0b1011};
  for (unsigned module = 0; module < 6; ++module) {
    const StorageSet holders = constants_holders(hall(6, 4), nodes, module);
    EXPECT_EQ((holders & nodes).size(), 2U);
    EXPECT_TRUE(holders.contains(lay_out(hall(6, 4), nodes, {}).modules[module]));
  }
}

TEST(Copies, TwoPartsOnOneNodeNeedTwoRows) {
  const ModuleSet present = ModuleSet::first(3);
  Copies copies{{module_part(0), {0b0001}},
                {module_part(1), {0b0001}},
                {module_part(2), {0b0010}},
                {parity_part(0), {0b0100}}};
  EXPECT_TRUE(can_rebuild(present, copies, {0b0010}));
  EXPECT_LT(losses_survived({}, Domain::node, present, copies), 1);
  copies[parity_part(1)] = {0b1000};
  EXPECT_GE(losses_survived({}, Domain::node, present, copies), 1);
}

TEST(Copies, APieceOfAMissingModuleIsNoHelp) {
  EXPECT_FALSE(can_rebuild({0b011}, {{module_part(0), {1}}, {module_part(2), {2}}}));
}

}  // namespace
}  // namespace trainline
