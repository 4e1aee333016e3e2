#include "control/log/quorum.h"

#include <gtest/gtest.h>

namespace trainline {
namespace {

TEST(Quorum, WhatIsReadOverlapsWhatWasWrittenAndAnyOtherReading) {
  for (unsigned nodes = 1; nodes <= StorageSet::kCapacity; ++nodes) {
    for (unsigned lost = 0; lost < nodes; ++lost) {
      const Quorum quorum{StorageSet::first(nodes), lost};
      EXPECT_EQ(quorum.to_confirm(), lost + 1);
      EXPECT_GT(quorum.to_confirm() + quorum.to_restore(), nodes);
      EXPECT_GT(2 * quorum.to_restore(), nodes);
      EXPECT_LE(quorum.to_restore(), 2 * lost < nodes ? nodes - lost : nodes / 2 + 1);
    }
  }
}

TEST(Quorum, CopiesThatSpanTheFloorConfirmIfNoRestoreCanMissThem) {
  const auto on = [](const std::vector<StorageSet>& machines, unsigned nodes) {
    const Tolerance one{1, Domain::machine};
    return Quorum{StorageSet::first(nodes), 2, {one, one, machines}};
  };
  const Quorum four = on({{0b1001}}, 4);
  EXPECT_TRUE(four.is_confirmed_by({0b0110}));
  EXPECT_TRUE(four.is_confirmed_by({0b0011}));
  EXPECT_FALSE(four.is_confirmed_by({0b1001}));
  EXPECT_FALSE(four.is_confirmed_by({0b10010}));
  const Quorum six = on({{0b11}, {0b1100}, {0b110000}}, 6);
  EXPECT_FALSE(six.is_confirmed_by({0b0101}));
  EXPECT_TRUE(six.is_confirmed_by({0b0111}));
}

TEST(Quorum, NothingIsConfirmedWithoutACopy) { EXPECT_EQ(Quorum{}.to_confirm(), 1U); }

}  // namespace
}  // namespace trainline
