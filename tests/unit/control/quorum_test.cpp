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

TEST(Quorum, NothingIsConfirmedWithoutACopy) { EXPECT_EQ(Quorum{}.to_confirm(), 1U); }

}  // namespace
}  // namespace trainline
