#include <gmock/gmock.h>

#include "catalog/catalog.h"

namespace trainline {
namespace {

constexpr RunId kOne{1};
constexpr RunId kTwo{2};

// A catalog, and the control node that writes its log.
class Side {
 public:
  explicit Side(std::uint64_t writer, Catalog from = {})
      : catalog(std::move(from)), writer_(writer) {}

  bool apply(Command command, Stamp basis = {}) {
    bool took_effect = false;
    catalog.apply(encode_entry({writer_ * 1000 + catalog.index(), {command}, writer_, basis}),
                  [&](const Command&) { took_effect = true; });
    return took_effect;
  }
  void confirm(Duration at = {}) {
    apply(Barrier{});
    ASSERT_TRUE(apply(Confirm{catalog.identity(), {}, WallTime(at)}));
  }
  // A run of two trains, from 100 times its number.
  void start() {
    const std::uint64_t number = raw(catalog.newest_run()) + 1;
    const RunSettings settings{.shape = {1, 1, 1, 1}, .builders = 1, .storage = 2};
    const TrainId first{100 * number};
    ASSERT_TRUE(apply(StartRun{writer_ * 100 + number, settings, first, first + 1}));
  }
  void lose(RunId run, unsigned train, Reason reason = Reason::overload) {
    ASSERT_TRUE(apply(Decide{run, {catalog.find(run)->first + train, Outcome::lost, reason}}));
  }
  bool restore(const Side& from) {
    const std::string copy = from.catalog.snapshot();
    const Digest whole = digest_of(Bytes::copy_of(copy));
    EXPECT_FALSE(apply(Restore{whole, 0, copy.substr(0, 10)}));
    EXPECT_FALSE(apply(Restore{whole, 0, copy.substr(0, 10)})) << "a repeated part is ignored";
    return apply(Restore{whole, 10, copy.substr(10)});
  }

  Catalog catalog;

 private:
  std::uint64_t writer_;
};

Side with_an_open_run() {
  Side side(1);
  side.confirm();
  side.start();
  return side;
}

TEST(Merge, AnEmptyCatalogBecomesTheCopyAndKeepsItsPlaceInTheLog) {
  const Side old = with_an_open_run();
  Side empty(2);
  EXPECT_TRUE(empty.restore(old));
  EXPECT_EQ(empty.catalog.index(), 3);
  EXPECT_EQ(empty.catalog.hall(), old.catalog.hall());
  EXPECT_EQ(empty.catalog.open_runs(), std::set{kOne});
  EXPECT_TRUE(empty.catalog.covers(old.catalog));
  EXPECT_FALSE(empty.restore(old));
}

TEST(Merge, AnotherHallsCopyChangesNoCatalogThatHasRuns) {
  Side other(2);
  other.confirm();
  other.start();
  other.start();
  Side own = with_an_open_run();
  EXPECT_FALSE(own.restore(other));
  EXPECT_EQ(own.catalog.newest_run(), kOne);
}

TEST(Merge, ALateCopyAddsItsRunsAndDeletionsAndRevivesNothing) {
  Side late = with_an_open_run();
  late.lose(kOne, 0);
  late.lose(kOne, 1);
  late.start();
  late.lose(kTwo, 0);
  late.lose(kTwo, 1);
  Side served(2, late.catalog);
  served.confirm();
  ASSERT_TRUE(served.apply(DeleteRun{kOne}));
  ASSERT_TRUE(late.apply(DeleteRun{kTwo}));
  late.start();

  EXPECT_TRUE(served.restore(late));
  EXPECT_THAT(served.catalog.runs(), testing::ElementsAre(testing::Key(RunId{3})));
  EXPECT_EQ(served.catalog.deleted_runs().size(), 2);
  EXPECT_EQ(served.catalog.newest_run(), RunId{3});
}

TEST(Merge, WhereVerdictsDisagreeTheCatalogThatWasServedLastPrevailsFromEitherSide) {
  Side late = with_an_open_run();
  Side served(2, late.catalog);
  late.lose(kOne, 0, Reason::overload);
  late.lose(kOne, 1, Reason::overload);
  served.confirm();
  served.lose(kOne, 0, Reason::hall_down);

  Side old_log(3, late.catalog);
  EXPECT_TRUE(old_log.restore(served));
  EXPECT_TRUE(served.restore(late));
  for (const Side* side : {&old_log, &served}) {
    EXPECT_EQ(side->catalog.find(kOne)->verdicts.at(TrainId{100}).reason, Reason::hall_down);
    EXPECT_TRUE(side->catalog.covers(late.catalog));
  }
}

TEST(Merge, ALongerHistoryThatWasAbandonedDisplacesNoRunOfTheOneThatWasServedSince) {
  Side backup(1);
  backup.confirm(1h);
  Side abandoned(2, backup.catalog);
  abandoned.confirm(2h);
  abandoned.confirm(3h);
  abandoned.start();
  abandoned.lose(kOne, 0);
  abandoned.lose(kOne, 1);
  Side served(3, backup.catalog);
  served.confirm(4h);
  served.start();
  const RunUid uid = served.catalog.find(kOne)->uid;

  Side old_log(4, abandoned.catalog);
  EXPECT_TRUE(old_log.restore(served));
  EXPECT_TRUE(served.restore(abandoned));
  for (const Side* side : {&old_log, &served}) EXPECT_EQ(side->catalog.find(kOne)->uid, uid);
}

TEST(Merge, AnEntryThatWasWrittenForAnotherLogIsIgnored) {
  Side current = with_an_open_run();
  Side old(2, current.catalog);
  current.lose(kOne, 0);
  EXPECT_FALSE(old.apply(StopRun{kOne, TrainId{100}}, current.catalog.log_end()));
  EXPECT_TRUE(old.apply(StopRun{kOne, TrainId{100}}, old.catalog.log_end()));

  EXPECT_TRUE(old.restore(current));
  EXPECT_FALSE(old.apply(SkipRunNumbers{kTwo}, current.catalog.log_end()))
      << "its writer has not seen the copy being restored";
}

}  // namespace
}  // namespace trainline
