#include "disks/disk_owners.h"

#include <gtest/gtest.h>

#include <string>
#include <string_view>

namespace trainline {
namespace {

// A digit is a disk's owner, '-' a disk that has none, and 'x' one that does not work.
std::string dealt(std::string_view disks, unsigned nodes) {
  std::vector<DiskTitle> titles;
  for (const char disk : disks) {
    titles.push_back({disk != 'x'});
    if (disk != 'x' && disk != '-') titles.back().owner = disk - '0';
  }
  std::string after;
  for (const DiskTitle& title : deal_disks(titles, StorageSet::first(nodes))) {
    after += title.owner ? std::to_string(*title.owner) : "x";
  }
  return after;
}

TEST(DiskDeal, IsEvenWhicheverNodeClaimsFirst) {
  for (const char* disks : {"-----", "--2--", "-1--1", "0-20-", "-1---"}) {
    EXPECT_EQ(dealt(disks, 3), "01201") << disks;
  }
}

TEST(DiskDeal, ANewDiskGoesToTheNodeThatLacksOne) {
  EXPECT_EQ(dealt("12-", 3), "120");
  EXPECT_EQ(dealt("0x2-", 3), "0x21");
}

TEST(DiskDeal, AFaultMovesNoDisk) { EXPECT_EQ(dealt("0x20", 3), "0x20"); }

TEST(DiskDeal, ANewNodeTakesOnlyWhatItMust) {
  EXPECT_EQ(dealt("0120", 4), "0123");
  EXPECT_EQ(dealt("010101", 3), "010122");
}

}  // namespace
}  // namespace trainline
