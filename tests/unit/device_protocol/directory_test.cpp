#include "device_protocol/directory.h"

#include <gtest/gtest.h>

namespace trainline::devices {
namespace {

TEST(Patterns, OnlyAStarIsSpecial) {
  for (const char* pattern : {"*", "A/*", "*/B.1", "A*B*1", "**", "A/B.1*", "A/B.1"}) {
    EXPECT_TRUE(matches(pattern, "A/B.1")) << pattern;
  }
  for (const char* pattern : {"", "A", "A/B?1", "A/>", "A/[B].1", "A/B*B.1", "*1*1", "a/*"}) {
    EXPECT_FALSE(matches(pattern, "A/B.1")) << pattern;
  }
}

TEST(Directory, LocatesExactlyTheNamesThatItLists) {
  const Directory directory({{"A/{n}", 120}, {"B{n}0/{n}", 12}, {"C", 1, "guest"}}, 5);
  const auto all = directory.find({"*", "C", "A/1*"});
  ASSERT_EQ(all.size(), 133);
  for (const auto& entry : all) EXPECT_EQ(directory.locate(entry.name).value().index, entry.index);
  EXPECT_EQ(directory.locate("A/117")->server, "device-server-2");
  EXPECT_EQ(directory.locate("C")->server, "guest");
  for (const char* name :
       {"A/", "A/120", "A/01", "A/-1", "A/1 ", "A/4294967296", "B10/2", "A/{n}"}) {
    EXPECT_FALSE(directory.locate(name)) << name;
  }
}

}  // namespace
}  // namespace trainline::devices
