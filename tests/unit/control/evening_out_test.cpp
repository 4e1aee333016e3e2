#include "control/placement/evening_out.h"

#include <gmock/gmock.h>

namespace trainline {
namespace {

TEST(EveningOut, ANodeJoinsThenTakesItsModuleBackAndThenAllStays) {
  const RunSettings rule{.shape = {.modules = 4}, .storage = 4, .redundancy = true};
  const Imbalance imbalance = Imbalance::among({{0, 100}, {1, 1}, {2, 1}, {3, 1}});
  Placement placement{.version = 2, .nodes = StorageSet{0b1110}};
  for (const std::uint8_t node : {2, 1, 2, 3}) placement.homes.push_back({{0, node}});

  const Place joined = even_out({}, rule, placement, imbalance).value();
  EXPECT_EQ(joined.nodes, StorageSet::first(4));
  EXPECT_EQ(joined.takers, StorageSet::first(1));
  EXPECT_EQ(joined.homes, placement.homes);

  placement.nodes = joined.nodes;
  placement.homes = even_out({}, rule, placement, imbalance).value().homes;
  for (unsigned module = 0; module < 4; ++module)
    EXPECT_EQ(placement.homes[module][0].node, module);
  EXPECT_FALSE(even_out({}, rule, placement, imbalance));
}

TEST(EveningOut, ANodeWithNoRoomForItsOwnParityKeepsTheModule) {
  const RunSettings rule{.shape = {.modules = 4}, .storage = 4, .redundancy = true};
  Placement placement{.version = 3, .nodes = StorageSet::first(4)};
  for (const std::uint8_t node : {2, 1, 2, 3}) placement.homes.push_back({{0, node}});
  const auto step_with = [&](double room) {
    return even_out({}, rule, placement, Imbalance::among({{0, 100}, {1, 1}, {2, room}, {3, 1}}),
                    5);
  };
  EXPECT_FALSE(step_with(4));
  EXPECT_TRUE(step_with(5));
}

}  // namespace
}  // namespace trainline
