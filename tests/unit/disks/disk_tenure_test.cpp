#include "disks/disk_tenure.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace trainline {
namespace {

// Every way in which three nodes can have files on four disks, and each order of their moves.
TEST(DiskTenure, NodesThatLeaveOthersDisksComeToShareNone) {
  const StorageSet nodes = StorageSet::first(3);
  for (std::uint64_t start = 0; start < 1U << 12U; ++start) {
    std::vector<unsigned> order = nodes.members();
    do {
      std::vector<DiskTenants> disks;
      for (unsigned disk = 0; disk < 4; ++disk) {
        disks.push_back({StorageSet{(start >> (3 * disk)) & 7U}, disk % 3});
      }
      for (unsigned step = 0; step < 9; ++step) {
        const unsigned node = order[step % 3];
        const auto owners = owners_of(disks, nodes);
        const std::size_t own = std::ranges::find(owners, std::optional(node)) - owners.begin();
        ASSERT_LT(own, disks.size()) << start;
        for (std::size_t disk = 0; disk < disks.size(); ++disk) {
          if (owners[disk] == node || !disks[disk].nodes.contains(node)) continue;
          disks[disk].nodes.erase(node);
          disks[own].nodes.insert(node);
        }
      }
      for (const DiskTenants& disk : disks) ASSERT_LE(disk.nodes.size(), 1U) << start;
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST(DiskTenure, FilesThatAreApartStayWhoeversTurnItIs) {
  const std::vector<DiskTenants> disks{{StorageSet{2}, 0}, {StorageSet{}, 1}, {StorageSet{1}, 0}};
  const std::vector<std::optional<unsigned>> expected{1, std::nullopt, 0};
  EXPECT_EQ(owners_of(disks, StorageSet::first(2)), expected);
  EXPECT_TRUE(owners_of(disks, StorageSet::first(4)).empty());
}

}  // namespace
}  // namespace trainline
