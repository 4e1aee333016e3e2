#include "catalog/catalog.h"

#include <gmock/gmock.h>

#include "catalog/dark_runs.h"

namespace trainline {
namespace {

constexpr TrainId kFirst{1000};
constexpr RunId kOne{1};
constexpr RunId kTwo{2};

RunSettings settings() {
  return {.shape = {2, 1, 1, 1}, .trains_per_file = 2, .builders = 2, .storage = 3};
}

Verdict saved(TrainId train, std::uint64_t attempt = 1) {
  return {train, Outcome::complete, Reason::none, AttemptId{attempt}, 1, {{10, 1}, {20, 2}}};
}

Verdict lost(TrainId train) { return {train, Outcome::lost, Reason::overload}; }

class CatalogTest : public testing::Test {
 protected:
  // Whether the command took effect.
  bool apply(Command command) {
    bool took_effect = false;
    catalog.apply(encode_entry({++nonce_, {std::move(command)}}),
                  [&](const Command&) { took_effect = true; });
    return took_effect;
  }
  bool start(TrainId first, std::optional<TrainId> last, RunSettings with = settings()) {
    return apply(StartRun{++nonce_, std::move(with), first, last});
  }
  void settle(RangeKey range, StorageSet nodes = StorageSet::first(3)) {
    const std::uint32_t version = catalog.placement(range)->version + 1;
    ASSERT_TRUE(apply(Place{range, version, nodes}));
    for (const unsigned node : nodes.members()) ASSERT_TRUE(apply(Hold{range, version, node}));
  }
  void record_dark_run() {
    RunSettings dark = settings();
    dark.dark = true;
    ASSERT_TRUE(start(kFirst, kFirst, dark));
    ASSERT_TRUE(apply(Decide{kOne, saved(kFirst)}));
    settle({kOne, 0});
    for (const unsigned module : {0, 1}) apply(RecordConstants{kOne, module, {{8, 8}, 1}});
  }
  // A whole dark run, whose two modules get these constants.
  RunId take_dark(const ModuleConstants& first, const ModuleConstants& second) {
    RunSettings dark = settings();
    dark.dark = true;
    const TrainId train = kFirst + raw(catalog.newest_run());
    start(train, train, dark);
    const RunId id = catalog.newest_run();
    apply(Decide{id, saved(train)});
    settle({id, 0});
    apply(RecordConstants{id, 0, first});
    apply(RecordConstants{id, 1, second});
    EXPECT_EQ(pending_dark(catalog, dark.shape), &run(id));
    settle({id, RangeKey::kConstants});
    EXPECT_EQ(pending_dark(catalog, dark.shape), nullptr);
    return id;
  }
  RunId in_use() {
    const trainline::Run* dark = dark_in_use(catalog, settings().shape);
    return dark == nullptr ? RunId{} : dark->id;
  }
  static RunSettings offset_settings() {
    RunSettings offset = settings();
    offset.processing = Processing::offset;
    offset.dark_run = kOne;
    return offset;
  }
  const trainline::Run& run(RunId id = kOne) { return *catalog.find(id); }

  Catalog catalog;

 private:
  std::uint64_t nonce_ = 0;
};

TEST_F(CatalogTest, RefusesSettingsOutsideTheirLimits) {
  RunSettings with = settings();
  with.trains_per_file = kMostTrainsPerFile + 1;
  EXPECT_FALSE(start(kFirst, kFirst, with));
  with = settings();
  with.keep = Keep{2};
  EXPECT_FALSE(start(kFirst, kFirst, with));
}

TEST_F(CatalogTest, ADarkRunDoesNotPassOverAnImport) {
  RunSettings dark = settings();
  dark.dark = true;
  RunSettings imported = dark;
  imported.imported = true;
  const auto start_dark = [&] {
    return apply(StartRun{99, dark, kFirst + 9, kFirst + 9, kNoHorizon, true});
  };
  ASSERT_TRUE(apply(BeginImport{98, imported, kFirst, {{8, 8}, {8, 8}}}));
  ASSERT_TRUE(apply(FinishImport{kOne, RunId{}}));
  EXPECT_FALSE(start_dark());
  settle({kOne, RangeKey::kConstants});
  EXPECT_FALSE(start_dark());
  dark.dark_run = kOne;
  EXPECT_TRUE(start_dark());
}

TEST_F(CatalogTest, TheFirstVerdictWins) {
  start(kFirst, kFirst + 5);
  EXPECT_TRUE(apply(Decide{kOne, saved(kFirst + 1, 1)}));
  EXPECT_FALSE(apply(Decide{kOne, saved(kFirst + 1, 2)}));
  EXPECT_FALSE(apply(Decide{kOne, lost(kFirst + 1)}));
  EXPECT_EQ(run().verdicts.at(kFirst + 1), saved(kFirst + 1, 1));
  EXPECT_EQ(run().tally.total(), 1U);
}

TEST_F(CatalogTest, AnArchivedTrainStaysDecidedEvenBehindAnOpenOne) {
  start(kFirst, kFirst + 5);
  apply(Decide{kOne, saved(kFirst + 2)});
  apply(Decide{kOne, saved(kFirst + 3)});
  settle({kOne, 1});
  ASSERT_TRUE(run().verdicts.empty());
  EXPECT_TRUE(catalog.is_closed({kOne, kFirst + 2}));
  EXPECT_FALSE(catalog.is_closed({kOne, kFirst + 1}));
  EXPECT_FALSE(apply(Decide{kOne, saved(kFirst + 2, 9)}));
}

TEST_F(CatalogTest, RefusesVerdictsOutsideTheRunOrAtOddsWithThemselves) {
  start(kFirst, kFirst + 1);
  EXPECT_FALSE(apply(Decide{kOne, saved(kFirst - 1)}));
  EXPECT_FALSE(apply(Decide{kOne, saved(kFirst + 2)}));
  EXPECT_FALSE(apply(Decide{kTwo, saved(kFirst)}));
  Verdict verdict = saved(kFirst);
  verdict.pieces[1] = {};
  EXPECT_FALSE(apply(Decide{kOne, verdict}));
  verdict.outcome = Outcome::partial;
  EXPECT_TRUE(apply(Decide{kOne, verdict}));
  EXPECT_THAT(run().missing_by_module, testing::ElementsAre(0, 1));
}

TEST_F(CatalogTest, RunsNeverOverlapAndARepeatedRequestStartsOne) {
  EXPECT_TRUE(apply(StartRun{77, settings(), kFirst, kFirst + 5}));
  EXPECT_FALSE(apply(StartRun{77, settings(), kFirst + 50, kFirst + 55}));
  EXPECT_FALSE(start(kFirst + 5, kFirst + 9));
  EXPECT_TRUE(start(kFirst + 6, std::nullopt));
  EXPECT_FALSE(start(kFirst + 1'000'000, std::nullopt));
  EXPECT_EQ(catalog.newest_run(), kTwo);
}

TEST_F(CatalogTest, AStopNeverCutsAVerdictOrRaisesTheEnd) {
  start(kFirst, std::nullopt);
  apply(Decide{kOne, saved(kFirst + 4)});
  EXPECT_TRUE(apply(StopRun{kOne, kFirst + 1}));
  EXPECT_EQ(run().last, kFirst + 4);
  EXPECT_FALSE(apply(StopRun{kOne, kFirst + 9}));
  EXPECT_TRUE(catalog.is_closed({kOne, kFirst + 5}));
  EXPECT_NE(catalog.placement({kOne, 2}), nullptr) << "the stop completed the last range";
}

TEST_F(CatalogTest, ARunStoppedBeforeItsFirstTriggerFinishesEmpty) {
  start(kFirst, kFirst + 9);
  EXPECT_TRUE(apply(StopRun{kOne, kFirst - 7}));
  EXPECT_EQ(run().last, kFirst - 1);
  EXPECT_TRUE(run().finished());
  EXPECT_TRUE(catalog.open_runs().empty());
}

TEST_F(CatalogTest, ReadingsJoinTheLedgerBlockOnlyUntilItIsPlaced) {
  const auto record = [&](TrainId first, TrainId last) {
    return apply(RecordReadings{kOne, {first, last, {}, {{"motor", 1}}}});
  };
  start(kFirst, kFirst + 3);
  for (TrainId train = kFirst; train <= kFirst + 3; ++train) apply(Decide{kOne, saved(train)});
  EXPECT_FALSE(record(kFirst, kFirst + 2)) << "it spans two ranges";
  EXPECT_TRUE(record(kFirst, kFirst));
  EXPECT_FALSE(record(kFirst, kFirst + 1)) << "a train has its readings";
  const Bytes block = run().ledger_bytes(0);
  EXPECT_EQ(catalog.placement({kOne, 0})->ledger, digest_of(block));
  EXPECT_EQ(decode_readings(block).value().size(), 1);
  EXPECT_FALSE(decode_ledger(Bytes::copy_of("TLCAT001" + std::string(block.text().substr(8)))));

  EXPECT_TRUE(apply(Place{{kOne, 0}, 1, StorageSet::first(3)}));
  EXPECT_FALSE(record(kFirst + 1, kFirst + 1));
  EXPECT_TRUE(record(kFirst + 2, kFirst + 3));
  settle({kOne, 0});
  EXPECT_EQ(run().readings.size(), 1);
  EXPECT_EQ(run().silent_devices.at("motor"), 2);
}

TEST_F(CatalogTest, VerdictsStayUntilEveryNodeHoldsTheCurrentPlacement) {
  const RangeKey range{kOne, 0};
  start(kFirst, kFirst + 1);
  apply(Decide{kOne, saved(kFirst)});
  EXPECT_FALSE(apply(Place{range, 1, StorageSet::first(3)})) << "a train is still open";
  apply(Decide{kOne, lost(kFirst + 1)});
  EXPECT_EQ(catalog.placement(range)->ledger,
            digest_of(encode_ledger({saved(kFirst), lost(kFirst + 1)})));

  EXPECT_TRUE(apply(Place{range, 1, StorageSet::first(3)}));
  EXPECT_FALSE(apply(Place{range, 1, StorageSet::first(2)}));
  EXPECT_TRUE(apply(Hold{range, 1, 0}));
  EXPECT_TRUE(apply(Place{range, 2, StorageSet::first(2)}));
  EXPECT_FALSE(apply(Hold{range, 1, 1})) << "of an older placement";
  EXPECT_FALSE(apply(Hold{range, 2, 2})) << "from a node that has no share";
  EXPECT_TRUE(apply(Hold{range, 2, 1}));
  EXPECT_FALSE(run().archived(0)) << "node 0 holds only the older placement";
  EXPECT_TRUE(apply(Hold{range, 2, 0}));
  EXPECT_TRUE(run().archived(0));
  EXPECT_TRUE(run().finished());
}

TEST_F(CatalogTest, OneNodeIsNotTrustedWithTheOnlyLedger) {
  start(kFirst, kFirst);
  apply(Decide{kOne, lost(kFirst)});
  settle({kOne, 0}, StorageSet::first(1));
  EXPECT_TRUE(run().finished());
  EXPECT_FALSE(run().archived(0));
}

TEST_F(CatalogTest, AnOffsetRunNeedsStoredConstants) {
  record_dark_run();
  settle({kOne, RangeKey::kConstants}, StorageSet::first(1));
  EXPECT_FALSE(run().finished());
  EXPECT_FALSE(start(kFirst + 1, kFirst + 1, offset_settings()));
  settle({kOne, RangeKey::kConstants});
  EXPECT_EQ(dark_in_use(catalog, settings().shape), &run());
  EXPECT_FALSE(apply(RecordConstants{kOne, 0, {{9, 9}, 1}}));
  EXPECT_TRUE(start(kFirst + 1, kFirst + 1, offset_settings()));
}

TEST_F(CatalogTest, ADarkRunTakesOverUnlessItIsClearlyWorse) {
  const ModuleConstants good{{8, 8}, 32, 10};
  const RunId first = take_dark(good, good);
  take_dark(good, {{8, 8}, 7, 10});
  take_dark(good, {{8, 8}, 0});
  take_dark(good, {{8, 8}, 32, 26});
  EXPECT_EQ(in_use(), first);
  const RunId a_little_worse = take_dark(good, {{8, 8}, 8, 24});
  EXPECT_EQ(in_use(), a_little_worse);
}

TEST_F(CatalogTest, ModulesWithDifferentGainsAreNeverUsed) {
  const RunId mixed = take_dark({{8, 8}, 32, 10, 1}, {{8, 8}, 32, 10, 2});
  EXPECT_EQ(in_use(), RunId{});
  EXPECT_FALSE(apply(UseConstants{mixed, 1}));
  EXPECT_THAT(why_unusable(run(mixed)), testing::HasSubstr("different files"));
}

TEST_F(CatalogTest, AChoiceOfConstantsThatArrivesLateChangesNothing) {
  const ModuleConstants good{{8, 8}, 32, 10};
  take_dark(good, good);
  take_dark(good, good);
  EXPECT_TRUE(apply(UseConstants{kOne, 1}));
  EXPECT_EQ(in_use(), kOne);
  const RunId third = take_dark(good, good);
  EXPECT_FALSE(apply(UseConstants{kOne, 1}));
  EXPECT_EQ(in_use(), third);
}

TEST_F(CatalogTest, ConstantsOutliveTheirDarkRunForAsLongAsARunNeedsThem) {
  record_dark_run();
  settle({kOne, RangeKey::kConstants});
  start(kFirst + 1, kFirst + 1, offset_settings());
  EXPECT_TRUE(apply(DeleteRun{kOne}));
  EXPECT_TRUE(run().has_constants());
  EXPECT_EQ(catalog.placement({kOne, 0}), nullptr);
  EXPECT_EQ(dark_in_use(catalog, settings().shape), nullptr);

  EXPECT_FALSE(apply(DeleteRun{kTwo})) << "a train is still open";
  apply(Decide{kTwo, saved(kFirst + 1)});
  EXPECT_TRUE(apply(DeleteRun{kTwo}));
  EXPECT_TRUE(catalog.runs().empty());
}

TEST_F(CatalogTest, ADarkRunThatIsDeletedWithoutConstantsLeavesNothingToMake) {
  record_dark_run();
  RunSettings measured = settings();
  measured.measured_with = kOne;
  ASSERT_TRUE(start(kFirst + 1, kFirst + 1, measured));
  EXPECT_TRUE(apply(DeleteRun{kOne}));
  EXPECT_EQ(catalog.placement({kOne, RangeKey::kConstants}), nullptr);
}

TEST_F(CatalogTest, ADeletedRunKeepsItsNumberAndStaysClosed) {
  apply(StartRun{77, settings(), kFirst, kFirst});
  apply(Decide{kOne, saved(kFirst)});
  apply(DeleteRun{kOne});
  EXPECT_FALSE(apply(StartRun{77, settings(), kFirst, kFirst})) << "a late repeat";
  EXPECT_TRUE(catalog.is_closed({kOne, kFirst}));
  EXPECT_FALSE(catalog.is_closed({kTwo, kFirst + 1}));
  start(kFirst + 1, kFirst + 1);
  EXPECT_EQ(catalog.newest_run(), kTwo);
}

TEST_F(CatalogTest, ASnapshotCarriesOnLikeTheOriginal) {
  start(kFirst, kFirst + 3);
  apply(Decide{kOne, saved(kFirst + 1)});
  const std::string snapshot = catalog.snapshot();
  Catalog copy = Catalog::from_snapshot(snapshot).value();
  EXPECT_EQ(copy.open_runs(), catalog.open_runs());

  const std::string entry = encode_entry({5, {Decide{kOne, lost(kFirst)}}});
  copy.apply(entry);
  catalog.apply(entry);
  EXPECT_EQ(copy.snapshot(), catalog.snapshot());
  EXPECT_FALSE(Catalog::from_snapshot(snapshot.substr(0, snapshot.size() - 1)));
}

}  // namespace
}  // namespace trainline
