// Retuning while attempts are under way. The checker compares every train's hits with its tuning.

#include "sim/script.h"

namespace trainline::sim {
namespace {

class Retuning : public Script {
 protected:
  const trainline::Run& start_calibrated(Keep keep, unsigned trains = 30) {
    start({.trains = 5, .dark = true});
    rest();
    return start({.trains = trains, .keep = keep});
  }

  // Holds back the proposals for one train until `held` is false, and returns the first.
  Decide intercept(Hall& hall, TrainId train) {
    hall.network.tap = [this, train](NodeId, NodeId, const Message& message) {
      for (const Decide& decide : proposed(message)) {
        if (decide.verdict.train < train || !held) continue;
        if (!first_ && decide.verdict.train == train) first_ = decide;
        return false;
      }
      return true;
    };
    until([&] { return first_.has_value(); });
    return first_.value();
  }

  static Retune all_hits_from(TrainId train) { return {{1, train, 0, 0, {}}}; }

  bool held = true;

 private:
  std::optional<Decide> first_;
};

TEST_P(Retuning, AVerdictFromTheOldTuningIsRefusedAndItsTrainIsBuiltAgain) {
  Hall& hall = open();
  const auto& run = start_calibrated(Keep::hits);
  const TrainId train = run.first + 10;
  const Decide stale = intercept(hall, train);
  hall.log.commit(encode_entry({1, {all_hits_from(train), stale}}));
  held = false;
  rest();
  EXPECT_EQ(run.tuning_at(train).revision, 1U);
  EXPECT_EQ(run.tuning_at(train - 1).revision, 0U);
  EXPECT_NE(verdict(run, train).attempt, stale.verdict.attempt);
  EXPECT_EQ(run.filtered_by_older_tuning, 0U);
  EXPECT_EQ(run.tally.complete, 30U);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Retuning, ARunThatIsStartedJustAfterOneDropsNoFrameByTheOldTuning) {
  Hall& hall = open();
  const auto& dark = start({.trains = 5, .dark = true});
  rest();
  const TrainId from = dark.settings.beat.train_at(hall.world.wall() + 700ms);
  hall.log.commit(encode_entry({1, {all_hits_from(from)}}));
  const auto& run = start({.trains = 5, .keep = Keep::hits});
  rest();
  EXPECT_EQ(run.first, from);
  EXPECT_EQ(run.tuning_at(run.first).revision, 1U);
}

TEST_P(Retuning, OneThatBeginsInsideAStoredBlockLeavesEachTrainItsResult) {
  Plan plan = small_hall();
  plan.config.hall.block_trains = 8;
  plan.config.detector.beat.period = 5ms;
  Hall& hall = open(plan);
  const auto& run = start_calibrated(Keep::hits, 64);
  const Decide stale = intercept(hall, run.first + 16);
  ASSERT_GT(stale.verdict.trains(), 3U);
  const TrainId from = run.first + 19;
  hall.log.commit(encode_entry({1, {all_hits_from(from), stale}}));
  held = false;
  rest();
  EXPECT_EQ(run.tally.complete, 64U);
  EXPECT_EQ(run.harvest.frames, 64U * run.settings.frames());
  EXPECT_EQ(run.filtered_by_older_tuning, 0U);
  for (TrainId train = run.first; train <= run.last.value(); ++train) {
    const LedgerRow& row = *hall.checker.deciding({run.id, train})->row(train);
    EXPECT_EQ(row.frames, row.result.value().hits);
    EXPECT_EQ(run.tuning_of(row).revision, train < from ? 0U : 1U);
  }
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Retuning, SpotsAreJudgedAlikeWhileBuildersDieAndSettingsChange) {
  Plan plan = small_hall();
  plan.config.detector.shape = {.modules = 2, .frames = 8, .rows = 12, .cols = 24};
  Hall& hall = open(plan);
  start({.trains = 9, .dark = true});
  rest();
  const auto& run = start({.trains = 60,
                           .processing = Processing::photons,
                           .keep = Keep::spots,
                           .audited_per_million = kMillion / 10});
  until_trigger(run.first + 10);
  const Tuning lenient{.revision = 1, .from = run.first + 30, .spots = {1, 1, 1, 900}};
  hall.log.commit(encode_entry({1, {Retune{lenient}}}));
  until_trigger(run.first + 29);
  suffer(crash(hall, builder_node(0)), 1s);
  rest();
  EXPECT_EQ(run.tally.complete, 60U);
  std::set<FrameReason> reasons;
  for (TrainId train = run.first; train <= run.last.value(); ++train) {
    const std::optional<TrainResult>& result = verdict(run, train).result;
    if (result) reasons.insert(result->by_frame.reasons.begin(), result->by_frame.reasons.end());
  }
  using enum FrameReason;
  EXPECT_THAT(reasons, testing::ElementsAre(blank, hit, audit, crowded));
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Retuning, ALateOneCostsNoTrainThatOnlyABuilderHolds) {
  Hall& hall = open();
  const auto& run = start_calibrated(Keep::all);
  const TrainId train = run.first + 2;
  intercept(hall, train);
  until_trigger(train + 25);
  hall.log.commit(encode_entry({1, {all_hits_from(train)}}));
  held = false;
  rest();
  EXPECT_EQ(run.tally.complete, 30U);
  EXPECT_FALSE(verdict(run, train).result);
  EXPECT_TRUE(verdict(run, run.last.value()).result);
}

TEST_P(Retuning, ALateOneCostsNoTrainOfARunThatKeepsHits) {
  Hall& hall = open();
  const auto& run = start_calibrated(Keep::hits, 60);
  const TrainId train = run.first + 2;
  intercept(hall, train);
  until_trigger(train + 40);
  hall.log.commit(encode_entry({1, {all_hits_from(train)}}));
  held = false;
  rest();
  EXPECT_EQ(run.tally.complete, 60U);
  EXPECT_FALSE(verdict(run, train).result);
  EXPECT_EQ(run.tuning_of(verdict(run, train)).revision, 0U);
  EXPECT_TRUE(verdict(run, train + 35).result);
  // Trains 0 to 19 had left the front-ends' buffers. Builders start those from 31 on again, and
  // one in between has the new tuning if a front-end happened to offer it again just then.
  unsigned by_older_tuning = 0;
  for (unsigned later = 0; train + later <= run.last.value(); ++later) {
    const bool is_older = run.tuning_of(verdict(run, train + later)).revision == 0;
    EXPECT_TRUE(is_older ? later <= 30 : later >= 20) << later;
    by_older_tuning +=
        is_older && verdict(run, train + later).frames < run.settings.frames() ? 1 : 0;
  }
  EXPECT_EQ(run.filtered_by_older_tuning, by_older_tuning);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Retuning, OneThatNoBuilderHearsOfCostsNoFrame) {
  Hall& hall = open();
  const auto& run = start_calibrated(Keep::hits, 150);
  until_trigger(run.first + 20);
  std::vector<Fault> cuts;
  for (const NodeId control : all(Role::control)) {
    for (const Role role : {Role::frontend, Role::builder, Role::storage}) {
      cuts.push_back(cut(hall, control, all(role), Way::both));
    }
  }
  const TrainId from = run.first + 30;
  hall.log.commit(encode_entry({1, {all_hits_from(from)}}));
  hall.wait(6s);
  for (const Fault& fault : cuts) fault.heal();
  rest();
  EXPECT_EQ(run.tally.complete, 150U);
  EXPECT_EQ(run.filtered_by_older_tuning, 0U);
  for (TrainId train = from; train <= run.last.value(); ++train) {
    EXPECT_EQ(verdict(run, train).frames, run.settings.frames()) << train - from;
  }
}

TEST_P(Retuning, ABuilderThatIsInTouchKeepsOnlyTheHits) {
  open();
  const auto& run = start_calibrated(Keep::hits, 60);
  rest();
  EXPECT_LT(run.harvest.hits, run.harvest.frames);
  for (TrainId train = run.first; train <= run.last.value(); ++train) {
    EXPECT_EQ(verdict(run, train).frames, verdict(run, train).result.value().hits);
  }
}

TEST_P(Retuning, OneThatReachesAControlNodeLateIsDropped) {
  Hall& hall = open();
  const auto& run = start_calibrated(Keep::hits, 60);
  const TrainId train = run.first + 2;
  intercept(hall, train);
  until_trigger(train + 40);
  hall.client().mirror().propose({all_hits_from(train)});
  hall.wait(100ms);
  held = false;
  rest();
  EXPECT_EQ(hall.catalog().newest_tuning().revision, 0U);
  EXPECT_EQ(run.tally.complete, 60U);
}

TEST_P(Retuning, CannotReachBackPastAVerdict) {
  Hall& hall = open();
  const auto& run = start_calibrated(Keep::hits);
  until([&] { return run.has_verdict(run.first + 5); });
  hall.log.commit(encode_entry({1, {all_hits_from(run.first + 5)}}));
  rest();
  EXPECT_EQ(hall.catalog().newest_tuning().revision, 0U);
  EXPECT_EQ(run.tally.complete, 30U);
}

INSTANTIATE_TEST_SUITE_P(Sim, Retuning, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
