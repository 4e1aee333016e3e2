#include <gmock/gmock.h>

#include "catalog/catalog.h"
#include "catalog/exports.h"

namespace trainline {
namespace {

constexpr RunId kOne{1};
constexpr RunId kTwo{2};
constexpr ArchiveId kArchive{7};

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
  void confirm(Duration at = {}, bool provisional = false) {
    apply(Barrier{});
    const HallId hall = as_in_release_2 ? HallId{} : HallId{writer_};
    ASSERT_TRUE(apply(Confirm{
        catalog.identity(), {}, WallTime(at), hall, provisional ? 100U : 0U, WallTime(at), true}));
  }
  // A run from 100 times its number.
  void start(unsigned trains = 2, bool dark = false) {
    const std::uint64_t number = raw(catalog.next_run());
    const RunSettings settings{.shape = {1, 1, 1, 1}, .dark = dark, .builders = 1, .storage = 2};
    const TrainId first{100 * number};
    ASSERT_TRUE(apply(StartRun{writer_ * 100 + number, settings, first, first + (trains - 1)}));
  }
  void lose(RunId run, unsigned train, Reason reason = Reason::overload) {
    ASSERT_TRUE(apply(Decide{run, {catalog.find(run)->first + train, Outcome::lost, reason}}));
  }
  [[nodiscard]] Verdict saved(RunId run, unsigned train) const {
    return {
        catalog.find(run)->first + train, Outcome::complete, {}, AttemptId{writer_}, 1, {{9, 9}}};
  }
  void save(RunId run, unsigned train) { ASSERT_TRUE(apply(Decide{run, saved(run, train)})); }
  void seal(RunId run, std::uint32_t index = 0) {
    const RangeKey range{run, index};
    ASSERT_TRUE(apply(Place{range, 1, StorageSet::first(2)}));
    for (const unsigned node : {0, 1}) ASSERT_TRUE(apply(Hold{range, 1, node}));
  }
  // These two are for the run's first range, and this side's own export to the archive.
  void archive(RunId run) {
    apply(BeginExport{run, ExportId{writer_}, "/archive/r", kArchive});
    const ExportId id = export_to(*catalog.find(run), kArchive)->id;
    for (const auto finding : {NoteExport::Finding::written, NoteExport::Finding::listed}) {
      const Digest ledger = catalog.placement({run, 0})->ledger;
      ASSERT_TRUE(apply(NoteExport{{run, 0}, id, ledger, finding, ModuleSet::first(1)}));
    }
  }
  bool free(RunId run) {
    const ExportId id = export_to(*catalog.find(run), kArchive)->id;
    return apply(FreeRange{{run, 0}, id, catalog.placement({run, 0})->ledger});
  }
  void tune(const std::function<void(Tuning&)>& change, TrainId from) {
    Tuning tuning = catalog.newest_tuning();
    change(tuning);
    ++tuning.revision;
    tuning.from = from;
    ASSERT_TRUE(apply(Retune{tuning}));
  }
  bool restore(const Side& from, WallTime at = {}) {
    const std::string copy = from.catalog.snapshot();
    const Digest whole = digest_of(Bytes::copy_of(copy));
    EXPECT_FALSE(apply(Restore{whole, 0, copy.substr(0, 10)}));
    EXPECT_FALSE(apply(Restore{whole, 0, copy.substr(0, 10)})) << "a repeated part is ignored";
    return apply(Restore{whole, 10, copy.substr(10), !as_in_release_2, at});
  }

  Catalog catalog;
  bool as_in_release_2 = false;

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

TEST(Merge, ADarkRunKeepsItsConstantsThoughTheOtherSideHasSealedAsMuch) {
  Side own(1);
  own.confirm();
  own.start(1, /*dark=*/true);
  own.save(kOne, 0);
  Side late(2, own.catalog);
  own.seal(kOne);
  ASSERT_TRUE(late.apply(RecordConstants{kOne, 0, {.digest = {8, 8}}}));
  late.seal(kOne, RangeKey::kConstants);
  ASSERT_TRUE(own.restore(late));
  EXPECT_TRUE(own.catalog.find(kOne)->has_constants());
  EXPECT_EQ(own.catalog.find(kOne)->constants[0].digest.size, 8U);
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

// The catalogs that come of restoring each into the other.
std::array<Catalog, 2> merged(const Side& one, const Side& other) {
  Side first(8, one.catalog);
  Side second(9, other.catalog);
  EXPECT_TRUE(first.restore(other));
  EXPECT_TRUE(second.restore(one));
  return {first.catalog, second.catalog};
}

TEST(Merge, ADeletedDarkRunKeepsItsConstantsForARunOfTheOtherSide) {
  Side user(1);
  user.confirm();
  user.start(1, /*dark=*/true);
  user.save(kOne, 0);
  ASSERT_TRUE(user.apply(RecordConstants{kOne, 0, {.digest = {8, 8}}}));
  user.seal(kOne, RangeKey::kConstants);
  Side deleter(2, user.catalog);
  ASSERT_TRUE(deleter.apply(DeleteRun{kOne}));
  RunSettings settings = user.catalog.find(kOne)->settings;
  settings.dark = false;
  settings.processing = Processing::offset;
  settings.dark_run = kOne;
  ASSERT_TRUE(user.apply(StartRun{7, settings, TrainId{200}, TrainId{200}}));

  for (const Catalog& catalog : merged(user, deleter)) {
    ASSERT_NE(catalog.find(kTwo), nullptr);
    ASSERT_NE(catalog.find(kOne), nullptr);
    EXPECT_TRUE(catalog.find(kOne)->deleted);
    EXPECT_TRUE(catalog.find(kOne)->has_constants());
  }
}

TEST(Merge, ADeletedDarkRunKeepsItsConstantsWhileAbsentNodesMayKnowOfMoreRuns) {
  Side side(1);
  side.confirm();
  side.start(1, /*dark=*/true);
  side.save(kOne, 0);
  ASSERT_TRUE(side.apply(RecordConstants{kOne, 0, {.digest = {8, 8}}}));
  side.seal(kOne, RangeKey::kConstants);
  Side deleter(2, side.catalog);
  ASSERT_TRUE(deleter.apply(DeleteRun{kOne}));
  side.confirm(0s, /*provisional=*/true);
  for (const Catalog& catalog : merged(side, deleter)) {
    EXPECT_TRUE(catalog.runs().empty()) << "those constants have been removed already";
  }
  side.start(1);
  const RunId later = side.catalog.newest_run();
  side.save(later, 0);

  ASSERT_TRUE(side.apply(DeleteRun{kOne}));
  ASSERT_NE(side.catalog.find(kOne), nullptr);
  EXPECT_TRUE(side.catalog.find(kOne)->has_constants());
  ASSERT_TRUE(side.apply(CancelRunNumberGap{}));
  ASSERT_TRUE(side.apply(DeleteRun{later}));
  EXPECT_TRUE(side.catalog.runs().empty());
}

TEST(Merge, ARunThatOnlyMeasuresWithRemovedConstantsDoesNotKeepThem) {
  Side stale(1);
  stale.confirm();
  stale.start(1, /*dark=*/true);
  stale.save(kOne, 0);
  ASSERT_TRUE(stale.apply(RecordConstants{kOne, 0, {.digest = {8, 8}}}));
  stale.seal(kOne, RangeKey::kConstants);
  RunSettings settings = stale.catalog.find(kOne)->settings;
  settings.dark = false;
  settings.measured_with = kOne;
  Side deleter(2, stale.catalog);
  ASSERT_TRUE(deleter.apply(DeleteRun{kOne}));
  ASSERT_TRUE(deleter.apply(StartRun{7, settings, TrainId{200}, TrainId{200}}));
  stale.confirm(0s, /*provisional=*/true);

  for (const Catalog& catalog : merged(stale, deleter)) EXPECT_EQ(catalog.find(kOne), nullptr);
}

TEST(Merge, ARunWhoseLastRangeIsArchivedGrowsToWhatTheOtherSideSaved) {
  Side stopped(1);
  stopped.confirm();
  stopped.start(9);
  Side longer(2, stopped.catalog);
  ASSERT_TRUE(stopped.apply(StopRun{kOne, TrainId{101}}));
  for (const unsigned train : {0, 1}) stopped.save(kOne, train);
  const std::string ledger(stopped.catalog.find(kOne)->ledger_bytes(0).text());
  stopped.seal(kOne);
  longer.save(kOne, 3);

  for (const Catalog& catalog : merged(stopped, longer)) {
    Side side(3, catalog);
    const trainline::Run& run = *side.catalog.find(kOne);
    const RangeKey range{kOne, 0};
    ASSERT_EQ(run.range_to_reopen(), range);
    side.archive(kOne);
    EXPECT_FALSE(side.free(kOne));
    EXPECT_FALSE(side.apply(ReopenRange{range, 0, std::string(ledger.size(), 'x')}));
    EXPECT_FALSE(side.apply(ReopenRange{range, 0, ledger.substr(0, 10)}));
    ASSERT_TRUE(side.apply(ReopenRange{range, 10, ledger.substr(10)}));
    EXPECT_FALSE(side.apply(ReopenRange{range, 0, ledger}));
    EXPECT_FALSE(side.apply(StopRun{kOne, TrainId{101}, EndCause::hall_down}));

    side.lose(kOne, 2, Reason::hall_down);
    side.save(kOne, 3);
    EXPECT_EQ(run.verdicts.at(TrainId{100}), stopped.saved(kOne, 0));
    side.seal(kOne);
    EXPECT_TRUE(run.finished());
    EXPECT_EQ(run.tally.complete, 3);
  }
}

// Seals the run's first range, and returns what would give its ledger back.
ReopenRange seal_first_range(Side& side) {
  const std::string ledger(side.catalog.find(kOne)->ledger_bytes(0).text());
  side.seal(kOne);
  return {{kOne, 0}, 0, ledger};
}

TEST(Merge, ADarkRunGrowsAndKeepsItsConstantsWhicheverSideSavedMore) {
  for (const unsigned more : {1, 3}) {
    Side stopped(1);
    stopped.confirm();
    stopped.start(9, /*dark=*/true);
    Side longer(2, stopped.catalog);
    ASSERT_TRUE(stopped.apply(StopRun{kOne, TrainId{101}}));
    for (const unsigned train : {0, 1}) stopped.save(kOne, train);
    const ReopenRange reopen = seal_first_range(stopped);
    ASSERT_TRUE(stopped.apply(RecordConstants{kOne, 0, {.digest = {8, 8}}}));
    stopped.seal(kOne, RangeKey::kConstants);
    RunSettings settings = stopped.catalog.find(kOne)->settings;
    settings.dark = false;
    settings.dark_run = kOne;
    ASSERT_TRUE(stopped.apply(StartRun{7, settings, TrainId{200}, TrainId{200}}));
    for (unsigned train = 2; train < 2 + more; ++train) longer.save(kOne, train);

    for (const Catalog& catalog : merged(stopped, longer)) {
      Side side(3, catalog);
      side.apply(reopen);
      const trainline::Run& run = *side.catalog.find(kOne);
      EXPECT_EQ(run.last, TrainId{101 + more});
      EXPECT_TRUE(run.has_constants());
      EXPECT_EQ(run.constants[0].digest.size, 8U);
    }
  }
}

TEST(Merge, AFreedRangeGrowsAndIsFreedAgainOnlyWithNewFiles) {
  Side stopped(1);
  stopped.confirm();
  stopped.start(9);
  Side longer(2, stopped.catalog);
  ASSERT_TRUE(stopped.apply(StopRun{kOne, TrainId{100}}));
  stopped.save(kOne, 0);
  const ReopenRange reopen = seal_first_range(stopped);
  stopped.archive(kOne);
  ASSERT_TRUE(stopped.free(kOne));
  longer.save(kOne, 1);

  for (const Catalog& catalog : merged(stopped, longer)) {
    Side side(3, catalog);
    ASSERT_TRUE(side.apply(reopen));
    side.save(kOne, 1);
    ASSERT_TRUE(side.apply(Place{reopen.range, 1, StorageSet::first(2)}));
    EXPECT_FALSE(side.free(kOne));
    side.archive(kOne);
    EXPECT_TRUE(side.free(kOne));
  }
}

TEST(Merge, WhatWasLostToAnOutageIsOpenedIfTheOtherSidesLedgerMayHaveIt) {
  for (const bool is_sealed : {false, true}) {
    Side winner(1);
    winner.confirm();
    winner.start(4);
    Side other(2, winner.catalog);
    for (const unsigned train : {2, 3}) winner.save(kOne, train);
    winner.lose(kOne, 0, Reason::hall_down);
    winner.lose(kOne, 1, Reason::overload);
    const ReopenRange reopen = is_sealed ? seal_first_range(winner) : ReopenRange{};
    other.save(kOne, 0);
    for (const unsigned train : {1, 2, 3}) other.lose(kOne, train);
    other.seal(kOne);

    for (const Catalog& catalog : merged(winner, other)) {
      Side side(3, catalog);
      const trainline::Run& run = *side.catalog.find(kOne);
      for (const unsigned node : {0, 1}) EXPECT_FALSE(side.apply(Hold{{kOne, 0}, 2, node}));
      EXPECT_FALSE(run.finished());
      EXPECT_EQ(side.apply(reopen), is_sealed);
      EXPECT_FALSE(side.apply(reopen));
      EXPECT_EQ(side.catalog.open_runs(), std::set{kOne});
      side.save(kOne, 0);
      side.seal(kOne);
      EXPECT_TRUE(run.finished());
      EXPECT_EQ(run.tally.complete, 3);
      EXPECT_EQ(run.tally.lost, 1);
      EXPECT_THAT(run.by_reason, testing::ElementsAre(testing::Pair(Reason::overload, 1)));
    }
  }
}

TEST(Merge, TheChangesOfTuningOfBothSidesAreJoined) {
  const auto region = [](const char* name) { return Region{name, 0, 0, 0, 1, 1}; };
  Side one(1);
  one.confirm();
  one.tune([&](Tuning& it) { it.regions = {region("kept"), region("dropped")}; }, TrainId{10});
  Side other(2, one.catalog);
  one.tune([](Tuning& it) { it.lit_photons = it.hit_percent = 2; }, TrainId{20});
  one.tune([&](Tuning& it) { it.regions.back() = region("inner"); }, TrainId{21});
  other.tune(
      [&](Tuning& it) {
        it.hit_percent = 3;
        it.regions.push_back(region("outer"));
      },
      TrainId{30});

  for (const Catalog& catalog : merged(one, other)) {
    const Tuning& tuning = catalog.newest_tuning();
    EXPECT_EQ(tuning.lit_photons, 2);
    EXPECT_EQ(tuning.hit_percent, 3);
    EXPECT_THAT(tuning.regions,
                testing::ElementsAre(region("kept"), region("outer"), region("inner")));
  }
}

TEST(Merge, TheRunThatIsRecordingGoesOverToTheTuningThatIsShown) {
  Side late(1);
  late.confirm();
  Side served(2, late.catalog);
  late.tune([](Tuning& it) { it.hit_percent = 2; }, TrainId{20});
  served.start(1000);
  const TrainId present{200};
  ASSERT_TRUE(served.restore(late, served.catalog.find(kOne)->settings.beat.trigger_of(present)));

  const trainline::Run& run = *served.catalog.find(kOne);
  EXPECT_EQ(run.tuning_at(present), Tuning{});
  EXPECT_EQ(run.tuning_at(*run.last), served.catalog.newest_tuning());
  EXPECT_EQ(run.tuning_at(*run.last).hit_percent, 2);
}

TEST(Merge, ATrainComesWithTheTuningThatMeasuredIt) {
  Side winner(1);
  winner.confirm();
  winner.start(3);
  Side tuned(2, winner.catalog);
  for (const unsigned train : {0, 1}) winner.save(kOne, train);
  winner.lose(kOne, 2);
  tuned.tune([](Tuning& it) { it.hit_percent = 2; }, TrainId{101});
  Verdict verdict = tuned.saved(kOne, 2);
  verdict.attempt = attempt_with(tuned.catalog.newest_tuning(), 0);
  verdict.result = TrainResult{.frames = 1, .hits = 1};
  ASSERT_TRUE(tuned.apply(Decide{kOne, verdict}));

  for (const Catalog& catalog : merged(winner, tuned)) {
    EXPECT_EQ(catalog.find(kOne)->tally.complete, 3);
    EXPECT_EQ(catalog.find(kOne)->verdicts.at(verdict.train), verdict);
    EXPECT_EQ(catalog.find(kOne)->tuning_at(verdict.train).hit_percent, 2);
    EXPECT_EQ(catalog.find(kOne)->tuning_at(verdict.train - 1), Tuning{});
  }
}

TEST(Merge, GivingUpSparesARunThatBeganAfterTheOrder) {
  Side side = with_an_open_run();
  side.start();
  ASSERT_TRUE(side.apply(GiveUp{kOne}));
  EXPECT_TRUE(side.catalog.find(kOne)->gives_up);
  EXPECT_FALSE(side.catalog.find(kTwo)->gives_up);
}

TEST(Merge, ARangeStaysFreedWhicheverSidePrevails) {
  Side freeing = with_an_open_run();
  for (const unsigned train : {0, 1}) freeing.save(kOne, train);
  freeing.seal(kOne);
  Side other(2, freeing.catalog);
  other.confirm();
  other.archive(kOne);
  freeing.archive(kOne);
  ASSERT_TRUE(freeing.free(kOne));

  for (const Catalog& catalog : merged(freeing, other)) {
    const trainline::Run& run = *catalog.find(kOne);
    ASSERT_EQ(run.exports.size(), 1);
    EXPECT_EQ(freed_to(run, 0), &run.exports.front());
    EXPECT_TRUE(Catalog::from_snapshot(catalog.snapshot()));
  }
}

TEST(Merge, ARangeThatWasFreedUnderAnotherLedgerNeedsItsOwnProof) {
  Side freeing = with_an_open_run();
  Side other(2, freeing.catalog);
  other.confirm();
  for (Side* side : {&freeing, &other}) {
    for (const unsigned train : {0, 1}) side->save(kOne, train);
    side->seal(kOne);
  }
  freeing.archive(kOne);
  ASSERT_TRUE(freeing.free(kOne));

  ASSERT_TRUE(other.restore(freeing));
  EXPECT_TRUE(other.catalog.find(kOne)->exports.at(0).range(0).is_overdue);
  EXPECT_FALSE(other.free(kOne));
  other.archive(kOne);
  EXPECT_TRUE(other.free(kOne));
}

TEST(Merge, SavedTrainsOutrankLostOnesAndAnEarlyEndWhateverTheClocksSaid) {
  Side late(1);
  late.confirm();
  late.start(3);
  Side stale(2, late.catalog);
  for (const unsigned train : {0, 1, 2}) late.save(kOne, train);
  late.seal(kOne);
  stale.confirm(24h * 365 * 100);
  ASSERT_TRUE(stale.apply(StopRun{kOne, TrainId{101}, EndCause::hall_down}));
  for (const unsigned train : {0, 1}) stale.lose(kOne, train, Reason::hall_down);
  stale.seal(kOne);

  for (const Catalog& catalog : merged(late, stale)) {
    const trainline::Run& run = *catalog.find(kOne);
    EXPECT_EQ(run.tally.complete, 3);
    EXPECT_EQ(run.tally.lost, 0);
    EXPECT_EQ(run.placement(0)->ledger, late.catalog.placement({kOne, 0})->ledger);
    EXPECT_EQ(run.placement(0)->version, 2) << "each side had given 1 to another placement";
  }
}

TEST(Merge, EachSideKeepsWhatItSaved) {
  Side one(1);
  one.confirm();
  one.start(4);
  Side other(2, one.catalog);
  ASSERT_TRUE(one.apply(StopRun{kOne, TrainId{102}, EndCause::hall_down}));
  for (const unsigned train : {0, 1}) one.save(kOne, train);
  one.lose(kOne, 2);
  other.save(kOne, 2);
  other.save(kOne, 3);

  for (const Catalog& catalog : merged(one, other)) {
    EXPECT_EQ(catalog.find(kOne)->tally.complete, 4);
    EXPECT_EQ(catalog.find(kOne)->tally.lost, 0);
    EXPECT_TRUE(catalog.find(kOne)->by_reason.empty());
    EXPECT_TRUE(catalog.open_runs().empty());
  }
}

TEST(Merge, OfTwoRunsWithOneNumberTheOneWithSavedTrainsKeepsIt) {
  Side backup(1);
  backup.confirm();
  Side abandoned(2, backup.catalog);
  abandoned.confirm(9h);
  abandoned.start();
  abandoned.lose(kOne, 0);
  abandoned.lose(kOne, 1);
  Side served(3, backup.catalog);
  served.confirm(4h);
  served.start();
  served.save(kOne, 0);

  for (const Catalog& catalog : merged(abandoned, served)) {
    EXPECT_EQ(catalog.find(kOne)->uid, served.catalog.find(kOne)->uid);
  }
}

TEST(Merge, AProvisionalCatalogLeavesRoomForTheRunsThatItMayHaveMissed) {
  Side late = with_an_open_run();
  Side stale(2, late.catalog);
  late.start();
  stale.confirm(1h, /*provisional=*/true);
  Side reassured(3, stale.catalog);
  ASSERT_TRUE(reassured.apply(CancelRunNumberGap{}));
  EXPECT_EQ(reassured.catalog.next_run(), kTwo);

  stale.start();
  EXPECT_TRUE(stale.restore(late));
  using testing::Key;
  EXPECT_THAT(stale.catalog.runs(), testing::ElementsAre(Key(kOne), Key(kTwo), Key(RunId{102})));
  EXPECT_EQ(stale.catalog.next_run(), RunId{103});
}

TEST(Merge, AnOpenRunThatComesBackEndsBeforeTheRunThatHasBegunSince) {
  Side backup(1);
  backup.confirm();
  Side late(2, backup.catalog);
  late.start(20'000);
  Side stale(3, backup.catalog);
  stale.confirm(0s, /*provisional=*/true);
  stale.start();

  EXPECT_TRUE(stale.restore(late));
  EXPECT_EQ(stale.catalog.find(kOne)->last, stale.catalog.find(RunId{101})->first - 1);
  EXPECT_EQ(stale.catalog.find(RunId{101})->end_cause, EndCause::none);
}

TEST(Merge, OnlyATrainThatWasGivenUpCanBeRevised) {
  Side side = with_an_open_run();
  side.lose(kOne, 0, Reason::hall_down);
  side.lose(kOne, 1, Reason::given_up);
  side.seal(kOne);
  const trainline::Run& run = *side.catalog.find(kOne);
  EXPECT_TRUE(run.finished());

  EXPECT_FALSE(side.apply(Decide{kOne, side.saved(kOne, 1)}));
  EXPECT_FALSE(side.apply(ReviseVerdict{kOne, side.saved(kOne, 0)}));
  EXPECT_TRUE(side.apply(ReviseVerdict{kOne, side.saved(kOne, 1)}));
  EXPECT_EQ(run.tally.complete, 1);
  EXPECT_EQ(run.tally.lost, 1);
  EXPECT_FALSE(run.finished()) << "its range must be sealed again";
}

TEST(Merge, ADarkRunThatWasCutShortOnAGuessGetsNoConstantsAndCanStillGrow) {
  Side side(1);
  side.confirm();
  const RunSettings settings{.shape = {1, 1, 1, 1}, .dark = true, .builders = 1, .storage = 2};
  ASSERT_TRUE(side.apply(StartRun{7, settings, TrainId{100}, TrainId{109}}));
  side.save(kOne, 0);
  ASSERT_TRUE(side.apply(GiveUp{}));
  ASSERT_TRUE(side.apply(StopRun{kOne, TrainId{100}, EndCause::hall_down}));

  EXPECT_EQ(side.catalog.find(kOne)->placement(RangeKey::kConstants), nullptr);
  EXPECT_TRUE(side.apply(LengthenRun{kOne, TrainId{101}}));
}

TEST(Merge, InALogOfRelease2TheCatalogThatWasServedLastStillPrevails) {
  Side late(1);
  late.as_in_release_2 = true;
  late.confirm();
  late.start();
  Side served(2, late.catalog);
  served.as_in_release_2 = true;
  late.save(kOne, 0);
  served.confirm(1h);
  served.lose(kOne, 0, Reason::hall_down);

  Side old_log(3, late.catalog);
  old_log.as_in_release_2 = true;
  EXPECT_TRUE(old_log.restore(served));
  EXPECT_TRUE(served.restore(late));
  for (const Side* side : {&old_log, &served}) EXPECT_EQ(side->catalog.find(kOne)->tally.lost, 1);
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
