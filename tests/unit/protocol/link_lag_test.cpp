#include "protocol/link_lag.h"

#include <gtest/gtest.h>

namespace trainline {
namespace {

constexpr Instant kNow{1h};

TEST(LinkLag, IsZeroOnAFastLinkWhoseAcknowledgementsAreDelayed) {
  LinkLag lag;
  lag.note(storage_node(0), 40ms, 25ms, kNow);
  EXPECT_EQ(lag.of(storage_node(0), kNow), 0ns);
}

TEST(LinkLag, OfOnePeerIsNotThatOfTheOthers) {
  LinkLag lag;
  for (unsigned node = 0; node < 3; ++node) lag.note(storage_node(node), 1ms, 0ms, kNow);
  lag.note(storage_node(0), 1s, 100ms, kNow + 1s);
  EXPECT_GT(lag.of(storage_node(0), kNow + 1s), 1s);
  EXPECT_EQ(lag.of(storage_node(1), kNow + 1s), 0ns);
}

TEST(LinkLag, OfMostPeersHoldsForAllAndFades) {
  LinkLag lag;
  for (unsigned node = 0; node < 3; ++node) lag.note(storage_node(node), 1ms, 0ms, kNow);
  lag.note(storage_node(0), 1s, 100ms, kNow + 1s);
  lag.note(storage_node(1), 1s, 100ms, kNow + 2s);
  lag.note(storage_node(1), 1ms, 0ms, kNow + 3s);
  EXPECT_GT(lag.of(storage_node(2), kNow + 3s), 1s);
  EXPECT_LT(lag.of(storage_node(1), kNow + 3min), 30ms);
}

}  // namespace
}  // namespace trainline
