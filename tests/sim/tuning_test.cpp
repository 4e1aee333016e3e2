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
    by_older_tuning += is_older ? 1 : 0;
  }
  EXPECT_EQ(run.filtered_by_older_tuning, by_older_tuning);
  EXPECT_TRUE(reads_back(run));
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
