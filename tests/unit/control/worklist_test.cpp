#include "control/placement/worklist.h"

#include <gmock/gmock.h>

#include <map>

#include "base/fields.h"
#include "catalog/format.h"

namespace trainline {
namespace {

constexpr RangeKey kUnsettled{RunId{2}, 1};

// Run n has (n mod 4) * 10 ranges.
Catalog catalog_of(unsigned runs) {
  Catalog::State state;
  for (unsigned number = 1; number <= runs; ++number) {
    Run& run = state.runs[RunId{number}] = {.id = RunId{number}, .missing_by_module = {0}};
    run.settings.shape.modules = run.settings.builders = run.settings.storage = 1;
    run.settings.beat.period = 100ms;
    run.settings.redundancy = false;
    for (unsigned index = 0; index < number % 4 * 10; ++index) {
      const StorageSet nodes = StorageSet::first(2);
      run.placements[index] = {.version = 1, .nodes = nodes, .holding = nodes, .sealed = true};
    }
  }
  state.runs.at(kUnsettled.run).placements.at(kUnsettled.index).holding = {};
  return Catalog::from_snapshot(with_format_mark(to_fields(state))).value();
}

TEST(RangeCursor, VisitsAllRangesInTurnAndFewAtOnce) {
  const Catalog catalog = catalog_of(40);
  RangeCursor cursor;
  std::map<RangeKey, unsigned> visits;
  for (unsigned turn = 0; turn < 150; ++turn) {
    unsigned count = 0;
    cursor.advance(catalog, 7, [&](RangeKey range, const Placement&) {
      ++visits[range];
      ++count;
      return true;
    });
    ASSERT_LE(count, 7U);
  }
  EXPECT_EQ(visits.size(), 600U);
  EXPECT_THAT(visits, testing::Each(testing::Pair(testing::_, testing::Le(2U))));
}

TEST(RangeCursor, StopsAfterOneRound) {
  unsigned count = 0;
  RangeCursor().advance(catalog_of(4), 1000, [&](RangeKey, const Placement&) { return ++count; });
  EXPECT_EQ(count, 60U);
}

TEST(UnsettledRanges, AreFoundInASnapshotAndThenFollowTheCommands) {
  Catalog catalog = catalog_of(4);
  UnsettledRanges unsettled;
  const auto apply = [&](const Command& command) {
    catalog.apply(encode_entry({.commands = {command}}),
                  [&](const Command& it) { unsettled.on_command(catalog, it); });
  };
  EXPECT_EQ(unsettled.in(catalog), std::set{kUnsettled});
  for (const unsigned node : {0, 1}) apply(Hold{kUnsettled, 1, node});
  EXPECT_TRUE(unsettled.in(catalog).empty());
  const RangeKey moved{RunId{3}, 5};
  apply(Place{moved, 2, StorageSet::first(3)});
  EXPECT_EQ(unsettled.in(catalog), std::set{moved});
  EXPECT_EQ(catalog.placement(moved)->former.value().nodes, StorageSet::first(2));
}

}  // namespace
}  // namespace trainline
