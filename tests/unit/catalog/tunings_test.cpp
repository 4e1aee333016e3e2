#include <gtest/gtest.h>

#include <utility>

#include "catalog/catalog.h"

namespace trainline {
namespace {

constexpr WallTime kNoon{1'800'000'000s};

class Tunings : public ::testing::Test {
 protected:
  void apply(Command command) { catalog_.apply(encode_entry({1, {std::move(command)}})); }
  void follow(std::uint64_t train) {
    const TrainId now{train};
    const bool has_begun_anew = now < std::exchange(newest_, now);
    apply(FollowIds{catalog_.newest_tuning().revision, now, has_begun_anew ? now : now + 30,
                    tuning_horizon({}, now)});
  }
  void tune(std::uint64_t now, std::uint64_t from, bool names_train = false) {
    apply(Retune{.tuning = {catalog_.newest_tuning().revision + 1, TrainId{from}, 5},
                 .now = TrainId{now},
                 .names_train = names_train});
  }
  const trainline::Run& start(std::uint64_t first) {
    const RunSettings settings{
        .builders = 1, .storage = 2, .identified_by = IdentifiedBy::facility_id};
    apply(StartRun{first, settings, TrainId{first}});
    return *catalog_.find(catalog_.newest_run());
  }
  [[nodiscard]] std::uint32_t revision_at(std::uint64_t train) const {
    return catalog_.tuning_at(TrainId{train}).revision;
  }

  Catalog catalog_;
  TrainId newest_{};
};

TEST_F(Tunings, OnlyThoseThatAreOverAreForgotten) {
  tune(100, 105);
  for (unsigned step = 0; step < 100; ++step) tune(110, 1000 + step, true);
  EXPECT_EQ(revision_at(111), 1U);
  EXPECT_EQ(revision_at(1000), 2U);
  tune(2000, 2005);
  EXPECT_EQ(catalog_.tunings().size(), 64U);
}

TEST_F(Tunings, AChangeSharesItsTrainWithTheLastUnlessThatWasNamed) {
  tune(100, 105);
  tune(100, 105);
  EXPECT_EQ(revision_at(105), 2U);
  tune(100, 200, true);
  tune(100, 200);
  EXPECT_EQ(revision_at(200), 3U);
}

TEST_F(Tunings, OneThatWasMadeWhileTheDetectorStoodHoldsFromItsFirstTrain) {
  tune(220, 225);
  tune(220, 230, true);
  follow(101);
  EXPECT_EQ(revision_at(101), 1U);
  EXPECT_EQ(revision_at(229), 1U) << "a train that was named is waited for";
  EXPECT_EQ(revision_at(230), 2U);
}

TEST_F(Tunings, NoneComesBackWhenTheCounterIsReset) {
  tune(100, 105);
  tune(100, 200, true);
  const trainline::Run& run = start(200);
  apply(Decide{run.id, {.train = TrainId{200}}});
  apply(StopRun{run.id, TrainId{200}});
  follow(3);
  EXPECT_EQ(start(150).tuning_at(TrainId{150}).revision, 2U);
}

TEST_F(Tunings, ANamedTrainIsWaitedForIfAJumpLeavesItAhead) {
  tune(100, 105);
  tune(100, 198, true);
  tune(100, 6000, true);
  follow(200);
  follow(195);
  EXPECT_EQ(revision_at(195), 2U) << "train 198 had come";
  const trainline::Run& run = start(196);
  EXPECT_EQ(run.tuning_at(TrainId{5999}).revision, 2U);
  EXPECT_EQ(run.tuning_at(TrainId{6000}).revision, 3U);
}

TEST_F(Tunings, OneIsCancelledIfAJumpPutsItsNamedTrainOutOfReach) {
  follow(100'000);
  tune(100'000, 106'000, true);
  follow(100'010);
  follow(99'000);
  EXPECT_EQ(revision_at(99'000), 0U);
  follow(99'010);
  follow(1);
  EXPECT_EQ(catalog_.newest_tuning().lit_photons, Tuning{}.lit_photons);
  EXPECT_EQ(catalog_.cancelled_tuning(), TrainId{106'000});
}

TEST_F(Tunings, AnOpenRunKeepsToTheTrainThatWasAnnounced) {
  const trainline::Run& run = start(100);
  tune(105, 110);
  follow(104);
  tune(104, 109);
  tune(104, 110);
  EXPECT_EQ(run.tuning_at(TrainId{109}).revision, 0U);
  EXPECT_EQ(run.tuning_at(TrainId{110}).revision, 2U);
}

TEST(LongestRun, HasTriggersToCome) {
  const RunSettings settings{.beat = {10s}, .builders = 1, .storage = 2};
  const TrainId first = settings.beat.train_at(kNoon);
  Catalog catalog;
  catalog.apply(encode_entry({1, {StartRun{1, settings, first, first + 999'999'999}}}));
  EXPECT_NE(catalog.triggering_at(kNoon + 1h), nullptr);
}

TEST_F(Tunings, ANamedTrainThatWasDueDuringALongRestIsWaitedFor) {
  tune(100, 500, true);
  follow(101);
  EXPECT_EQ(revision_at(101), 0U);
}

}  // namespace
}  // namespace trainline
