#include "catalog/ledger_copies.h"

#include <gmock/gmock.h>

namespace trainline {
namespace {

constexpr StorageSet kAll = StorageSet::first(128);

TEST(LedgerCopies, AreOnEveryNodeOfARangeThatAnEarlierReleasePlaced) {
  EXPECT_EQ(ledger_holders(trainline::Run{}, Placement{.nodes = kAll}), kAll);
}

TEST(LedgerCopies, LieOnDifferentMachinesAndInEveryRack) {
  Protection protection{.aim = {1, Domain::rack}};
  for (unsigned first = 0; first < 128; first += 4) {
    protection.machines.push_back(StorageSet::first(first + 4) - StorageSet::first(first));
  }
  protection.racks = {StorageSet::first(4), StorageSet::first(12) - StorageSet::first(4),
                      kAll - StorageSet::first(12)};
  for (std::uint32_t run = 1; run < 50; ++run) {
    const StorageSet holders = ledger_holders(RunId{run}, protection, kAll, 6);
    EXPECT_EQ(holders.size(), 6U);
    EXPECT_EQ(protection.domains(Domain::machine, holders).size(), 6U);
    EXPECT_EQ(protection.domains(Domain::rack, holders).size(), 3U);
  }
}

TEST(LedgerCopies, FollowARaisedAim) {
  EXPECT_EQ(ledger_holders(RunId{1}, {.aim = {4, Domain::node}}, kAll, 6).size(), 10U);
}

TEST(LedgerCopies, StayWhereTheyAreWhenAHolderLeaves) {
  const StorageSet before = ledger_holders(RunId{1}, {}, kAll, 6);
  const StorageSet gone = StorageSet::only(before.lowest());
  EXPECT_EQ(before - ledger_holders(RunId{1}, {}, kAll - gone, 6), gone);
}

// Stored data relies on these very nodes.
TEST(LedgerCopies, HaveHoldersThatNeverChange) {
  EXPECT_THAT(ledger_holders(RunId{7}, {}, kAll, 6).members(),
              testing::ElementsAre(36, 56, 64, 65, 87, 108));
}

}  // namespace
}  // namespace trainline
