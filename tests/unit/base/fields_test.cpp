#include "base/fields.h"

#include <gmock/gmock.h>

#include "base/index_set.h"
#include "base/time.h"

namespace trainline {
namespace {

struct Row {
  std::uint32_t count = 7;
  std::string text;
  bool operator==(const Row&) const = default;
};

struct LongerRow {
  std::uint32_t count = 7;
  std::string text;
  double weight = 1.5;
  std::optional<bool> flag;
  std::variant<Row, int> either;
  std::array<double, 2> pair{-1, 0};
  WallTime time{};
  IndexSet set;
  bool operator==(const LongerRow&) const = default;
};

TEST(Fields, AnAddedFieldReadsAsZeroAndLeavesTheBytesAlone) {
  const std::string stored = to_fields(std::vector<Row>{{3, "a"}, {0, "b"}});
  const auto rows = from_fields<std::vector<LongerRow>>(stored).value();
  const Row zero{0};
  EXPECT_THAT(rows, testing::ElementsAre(LongerRow{3, "a", 0, {}, zero, {0, 0}},
                                         LongerRow{0, "b", 0, {}, zero, {0, 0}}));
  EXPECT_EQ(to_fields(rows), stored);
}

TEST(Fields, AnUnknownFieldIsRefused) {
  EXPECT_EQ(from_fields<Row>(to_fields(LongerRow{})), std::nullopt);
  EXPECT_EQ(from_fields<Row>("\x04"), std::nullopt);
  EXPECT_EQ(from_fields<Row>(std::string(20, '\x80')), std::nullopt);
}

TEST(Fields, ValuesThatOnlyLookLikeZeroAreKept) {
  const LongerRow row{.weight = -0.0, .flag = false, .either = 0, .set = IndexSet::only(127)};
  const std::string encoded = to_fields(row);
  EXPECT_EQ(from_fields<LongerRow>(encoded), row);
  EXPECT_TRUE(std::signbit(from_fields<LongerRow>(encoded)->weight));
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_EQ(from_fields<LongerRow>(encoded.substr(0, size)), std::nullopt) << size;
  }
}

TEST(Fields, TheBytesAreThoseOfTheFormat) {
  EXPECT_EQ(to_fields(Row{0, "ab"}), std::string("\2\2\0\0\0ab", 7));
  EXPECT_EQ(to_fields(Row{}), std::string("\1\7\0\0\0", 5));
}

TEST(IndexSet, HoldsUpTo128) {
  IndexSet set = IndexSet::first(100) - IndexSet::first(98);
  set.insert(127);
  EXPECT_THAT(set.members(), testing::ElementsAre(98, 99, 127));
  EXPECT_EQ(set.lowest(), 98);
  EXPECT_EQ(set.width(), 128);
  EXPECT_FALSE(set.contains(34) || set.contains(128 + 98));
  EXPECT_EQ(IndexSet::first(64).size(), 64);
  EXPECT_EQ(IndexSet::first(200).size(), 128);
}

}  // namespace
}  // namespace trainline
