#include <gtest/gtest.h>

#include <set>
#include <string>
#include <utility>

#include "catalog/catalog.h"

namespace trainline {
namespace {

constexpr RunId kOne{1};
constexpr HallId kHall{7};

// A catalog, and the control node that writes its log.
class Log {
 public:
  explicit Log(std::uint64_t writer, Catalog from = {})
      : catalog(std::move(from)), writer_(writer) {}

  bool apply(const Command& command, Stamp basis = {}, std::uint64_t identity = 0) {
    bool took_effect = false;
    catalog.apply(
        encode_entry({writer_ * 1000 + 2 * catalog.index(), {command}, writer_, basis, identity}),
        [&](const Command& /*command*/) { took_effect = true; });
    return took_effect;
  }
  bool call(unsigned epoch) {
    const bool took_effect = apply(CallEpoch{Epoch{epoch}, catalog.called()});
    writer_ += 100;
    return took_effect;
  }
  void begin(unsigned epoch) {
    ASSERT_TRUE(call(epoch));
    ASSERT_TRUE(apply(BeginEpoch{Epoch{epoch}, kHall}));
  }
  void restore(unsigned epoch, const Log& from) {
    const std::string copy = from.catalog.snapshot_with_promise(Epoch{epoch});
    const BeginEpoch begin{Epoch{epoch}, kHall, {}, digest_of(Bytes::copy_of(copy))};
    ASSERT_TRUE(call(epoch));
    EXPECT_TRUE(apply(RestorePart{*begin.copy, 0, copy.substr(0, 10)}));
    EXPECT_FALSE(apply(RestorePart{*begin.copy, 0, copy.substr(0, 10)})) << "a repeated part";
    EXPECT_FALSE(apply(begin)) << "a part is missing";
    EXPECT_TRUE(apply(RestorePart{*begin.copy, 10, copy.substr(10)}));
    EXPECT_TRUE(apply(begin));
  }
  void start() {
    const std::uint64_t number = raw(catalog.next_run());
    const RunSettings settings{.shape = {1, 1, 1, 1}, .builders = 1, .storage = 2};
    ASSERT_TRUE(apply(
        StartRun{writer_ + number, settings, TrainId{100 * number}, TrainId{100 * number + 1}}));
  }

  Catalog catalog;

 private:
  std::uint64_t writer_;
};

Log with_an_open_run() {
  Log log(1);
  log.begin(1);
  log.start();
  return log;
}

TEST(Epochs, AnEmptyLogBecomesTheCopyAndKeepsItsPlace) {
  const Log witness = with_an_open_run();
  Log empty(2);
  empty.restore(2, witness);
  EXPECT_EQ(empty.catalog.index(), 6);
  EXPECT_EQ(empty.catalog.open_runs(), std::set{kOne});
  EXPECT_TRUE(empty.catalog.find(kOne)->in_doubt_through.has_value());
  EXPECT_TRUE(empty.catalog.continues(witness.catalog.last_change()));
  EXPECT_EQ(empty.catalog.promised(), Epoch{});
  EXPECT_EQ(empty.catalog.next_run(), RunId{2});
}

TEST(Epochs, WhatOnlyTheLogHadIsDroppedAndNotSaidToBeContinued) {
  const Log witness = with_an_open_run();
  Log log(2, witness.catalog);
  ASSERT_TRUE(log.apply(WithdrawStart{9}));
  const Catalog before = log.catalog;
  log.restore(2, witness);
  EXPECT_FALSE(log.catalog.is_withdrawn(9));
  EXPECT_FALSE(log.catalog.continues(before.last_change()));
  EXPECT_TRUE(log.catalog.covers(before));
  EXPECT_FALSE(before.covers(log.catalog));
}

TEST(Epochs, OnlyTheLastToBeCalledBeginsAndOnlyOnce) {
  Log log = with_an_open_run();
  EXPECT_FALSE(log.call(1));
  ASSERT_TRUE(log.call(2));
  EXPECT_FALSE(log.apply(CallEpoch{Epoch{9}, Epoch{1}})) << "a late copy";
  ASSERT_TRUE(log.call(3));
  EXPECT_FALSE(log.apply(BeginEpoch{Epoch{2}, kHall}));
  EXPECT_TRUE(log.apply(BeginEpoch{Epoch{3}, kHall}));
  EXPECT_FALSE(log.apply(BeginEpoch{Epoch{3}, kHall}));
}

TEST(Epochs, ANodeThatIsOnlySlowToReadEndsNone) {
  Log log = with_an_open_run();
  EXPECT_FALSE(log.apply(CallEpoch{Epoch{2}, Epoch{1}, position_of(log.catalog)}));
  Log further(2, log.catalog);
  ASSERT_TRUE(further.apply(WithdrawStart{9}));
  EXPECT_TRUE(log.apply(CallEpoch{Epoch{2}, Epoch{1}, position_of(further.catalog)}));
}

TEST(Epochs, AnEntryThatWasWrittenForAnotherLogOrEpochIsIgnored) {
  Log log = with_an_open_run();
  const Stamp basis = log.catalog.log_end();
  const std::uint64_t identity = log.catalog.identity();
  EXPECT_FALSE(log.apply(WithdrawStart{8}, {basis.writer, basis.index + 5}, identity));
  EXPECT_TRUE(log.apply(WithdrawStart{8}, basis, identity));
  ASSERT_TRUE(log.call(2));
  EXPECT_FALSE(log.apply(WithdrawStart{9}, basis, identity));
}

TEST(Epochs, WritingANodeOffTakesItFromTheRosterAndGivesOpenRunsUp) {
  Log log = with_an_open_run();
  BeginEpoch begin{.epoch = Epoch{2}, .written_off = StorageSet::only(2), .roster = {1}};
  for (const unsigned node : {0, 1, 2}) begin.roster.members[storage_node(node)] = {};
  ASSERT_TRUE(log.call(2));
  ASSERT_TRUE(log.apply(begin));
  EXPECT_EQ(log.catalog.roster().storage(), StorageSet::first(2));
  EXPECT_EQ(log.catalog.written_off_in(2), Epoch{2});
  EXPECT_EQ(log.catalog.written_off_in(1), Epoch{});
  EXPECT_TRUE(log.catalog.find(kOne)->gives_up);
}

}  // namespace
}  // namespace trainline
