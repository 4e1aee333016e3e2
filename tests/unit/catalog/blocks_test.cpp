#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/homes.h"
#include "catalog/ledger_row.h"
#include "catalog/trigger_time.h"

namespace trainline {
namespace {

using ::testing::ElementsAre;

// One run of two modules, with cells of 8 trains and ranges of 32. Its IDs go in steps of 3.
class Blocks : public ::testing::Test {
 protected:
  static constexpr RunId kRun{1};
  static constexpr WallTime kNoon{1'800'000'000s};

  static TrainId id(std::uint64_t number) { return TrainId{300} + 3 * number; }

  void start(IdentifiedBy by = IdentifiedBy::clock) {
    RunSettings settings{.shape = {.modules = 2, .frames = 1, .rows = 1, .cols = 1},
                         .beat = {1ms, {{id(0), kNoon}}, 3},
                         .trains_per_file = 32,
                         .builders = 1,
                         .storage = 2,
                         .identified_by = by};
    settings.block_trains = 8;
    catalog_ = {};
    ASSERT_TRUE(apply(StartRun{1, settings, id(0), id(63)}));
  }
  bool apply(Command command) {
    bool took_effect = false;
    catalog_.apply(encode_entry({1, {std::move(command)}}),
                   [&](const Command& /*it*/) { took_effect = true; });
    return took_effect;
  }
  Verdict saved(std::uint64_t first, std::uint32_t count, std::vector<BlockGap> gaps = {}) {
    return {.train = id(first),
            .outcome = gaps.empty() ? Outcome::complete : Outcome::partial,
            .attempt = AttemptId{++attempts_},
            .frames = count,
            .pieces = {{10, 1}, {10, 2}},
            .block = {count, std::vector<BlockTrain>(count, {1}), std::move(gaps)},
            .results = {count, TrainResult{.frames = 1, .hits = 1}}};
  }
  bool decide(Verdict verdict) { return apply(Decide{kRun, std::move(verdict)}); }
  [[nodiscard]] const trainline::Run& run() const { return *catalog_.find(kRun); }
  [[nodiscard]] std::vector<LedgerRow> rows() const { return rows_of(run().ledger_block(0), 3); }

  Catalog catalog_;
  std::uint64_t attempts_ = 0;
};

TEST_F(Blocks, TheFirstVerdictCountsForEachId) {
  start();
  ASSERT_TRUE(decide(saved(2, 2)));
  ASSERT_TRUE(decide(saved(5, 1)));
  EXPECT_FALSE(catalog_.is_closed({kRun, id(2), 4}));
  EXPECT_TRUE(catalog_.is_closed({kRun, id(2), 2}));
  ASSERT_TRUE(decide(saved(2, 6)));

  EXPECT_THAT(run().verdicts.at(id(4)).trimmed, ElementsAre(BlockSpan{0, 2}, BlockSpan{3, 1}));
  std::vector<std::uint64_t> attempts;
  for (const LedgerRow& row : rows()) attempts.push_back(raw(row.attempt));
  EXPECT_THAT(attempts, ElementsAre(1, 1, 3, 2, 3, 3));
  EXPECT_EQ(run().undecided, id(0));
  EXPECT_FALSE(decide(saved(3, 4)));
  EXPECT_EQ(run().tally.complete, 6U);
  EXPECT_EQ(run().harvest.hits, 6U);
}

TEST_F(Blocks, ARunStopsWithinABlockThatIsStored) {
  start();
  ASSERT_TRUE(apply(StopRun{kRun, id(4), EndCause::stopped}));
  ASSERT_TRUE(decide(saved(0, 8)));
  EXPECT_EQ(rows().size(), 5U);
  EXPECT_EQ(run().newest_decided, id(4));
  EXPECT_TRUE(run().all_decided());
  EXPECT_NE(run().placement(0), nullptr);
}

TEST_F(Blocks, EachTrainHasItsOwnOutcome) {
  start();
  const FrameHeader header{.number = 7};
  ASSERT_TRUE(decide(saved(0, 8,
                           {{{1, 2}, ModuleSet::only(0), Reason::packets_missing, 4},
                            {{2, 2}, ModuleSet::only(1), Reason::overload},
                            {{5, 1}, ModuleSet::first(2), Reason::no_trigger},
                            {{6, 1}, ModuleSet::only(1), Reason::out_of_step, 0, "", {header}}})));
  const std::vector<LedgerRow> all = rows();
  std::vector<std::string_view> outcomes;
  outcomes.reserve(all.size());
  for (const LedgerRow& row : all) outcomes.push_back(outcome_name(row));
  EXPECT_THAT(outcomes, ElementsAre("complete", "partial", "lost", "partial", "complete", "unused",
                                    "partial", "complete"));
  EXPECT_EQ(all[1].present(), ModuleSet::only(1));
  EXPECT_EQ(all[1].lost_packets.at(0), 4U);
  EXPECT_EQ(all[6].present(), ModuleSet::first(2));
  EXPECT_EQ(all[6].out_of_step.at(1), header);

  EXPECT_EQ(run().tally.complete, 3U);
  EXPECT_EQ(run().tally.partial, 3U);
  EXPECT_EQ(run().tally.lost, 1U);
  EXPECT_EQ(run().tally.unused, 1U);
  EXPECT_EQ(run().by_reason.at(Reason::packets_missing), 2U);
  EXPECT_THAT(run().missing_by_module, ElementsAre(1, 2));
  EXPECT_EQ(run().harvest.frames, 6U);
}

TEST_F(Blocks, OneThatIsLeftWithNoFramesIsLost) {
  start();
  ASSERT_TRUE(decide(saved(1, 1)));
  ASSERT_TRUE(decide(saved(0, 2, {{{0, 1}, ModuleSet::first(2), Reason::overload}})));
  EXPECT_FALSE(run().verdicts.at(id(0)).saved());
  EXPECT_EQ(rows().front().reason, Reason::overload);
  EXPECT_EQ(run().stored_bytes, 20U);
}

TEST_F(Blocks, MalformedOnesAreRefused) {
  start();
  EXPECT_FALSE(decide(saved(6, 3)));
  EXPECT_FALSE(decide(saved(0, 4, {{{3, 2}, ModuleSet::only(0), Reason::overload}})));
  EXPECT_FALSE(decide(saved(0, 4, {{{0, 1}, ModuleSet::only(2), Reason::overload}})));
  Verdict boastful = saved(0, 4, {{{0, 1}, ModuleSet::only(0), Reason::overload}});
  boastful.outcome = Outcome::complete;
  EXPECT_FALSE(decide(boastful));
  Verdict short_of_trains = saved(0, 4);
  short_of_trains.block.trains.pop_back();
  EXPECT_FALSE(decide(short_of_trains));
}

TEST_F(Blocks, ResultsCountOnlyIfTheBuilderKnewOfATuningThatBeginsInsideTheBlock) {
  start();
  const Tuning tuning{.revision = 1, .from = id(5)};
  ASSERT_TRUE(apply(Retune{.tuning = tuning, .horizon = kNoHorizon}));
  Verdict verdict = saved(0, 8);
  EXPECT_FALSE(decide(verdict));
  verdict.attempt = attempt_with(tuning, 1 << 20);
  ASSERT_TRUE(decide(verdict));
  for (const LedgerRow& row : rows()) {
    EXPECT_TRUE(row.result);
    EXPECT_EQ(run().tuning_of(row).revision, row.train < id(5) ? 0U : 1U);
  }
}

TEST_F(Blocks, TrainsWithoutATimeLieBetweenTheirNeighbours) {
  start(IdentifiedBy::facility_id);
  Verdict first = saved(0, 2);
  first.block.trains = {{1, kNoon, TimeQuality::measured}, {1, kNoon + 5s, TimeQuality::measured}};
  ASSERT_TRUE(decide(first));
  Verdict next = saved(2, 4);
  next.block.trains[2] = {1, kNoon + 9s, TimeQuality::measured};
  ASSERT_TRUE(decide(next));
  std::vector<Duration> times;
  for (unsigned train = 0; train < 6; ++train) {
    times.push_back(decided_time(run(), id(train)).value() - kNoon);
  }
  EXPECT_THAT(times, ElementsAre(0s, 5s, 5001ms, 5002ms, 9s, 9001ms));
}

TEST_F(Blocks, FilesAreCutOnlyBetweenCells) {
  start();
  for (unsigned first = 0; first < 32; first += 4) {
    Verdict verdict = saved(first, 4);
    verdict.layout.modules = first < 20 ? NodeList{0, 1} : NodeList{1, 0};
    ASSERT_TRUE(decide(verdict));
  }
  Offers offers{.nodes = StorageSet::first(2)};
  for (const std::vector<Segment>& segments : choose_homes(run(), 0, offers)) {
    ASSERT_EQ(segments.size(), 2U);
    EXPECT_EQ(segments[1].first, 16U);
  }
}

TEST_F(Blocks, InAnyOrderEachIdGetsOneRow) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    start();
    std::mt19937 random(seed);
    std::map<TrainId, AttemptId> due;
    while (due.size() < 32) {
      const unsigned first = random() % 32;
      const Verdict verdict = saved(first, 1 + random() % (8 - first % 8));
      const std::size_t before = due.size();
      for (unsigned more = 0; more < verdict.trains(); ++more) {
        due.try_emplace(id(first + more), verdict.attempt);
      }
      ASSERT_EQ(catalog_.is_closed(verdict.train_key(kRun)), due.size() == before);
      ASSERT_EQ(decide(verdict), due.size() != before);
      ASSERT_EQ(run().placement(0) != nullptr, due.size() == 32);
      for (unsigned train = 0; train < 32; ++train) {
        ASSERT_EQ(run().has_verdict(id(train)), due.contains(id(train)));
      }
    }
    catalog_ = Catalog::from_snapshot(catalog_.snapshot()).value();
    const LedgerBlock ledger = decode_ledger(run().ledger_bytes(0)).value();
    ASSERT_EQ(rows_of(ledger, 3).size(), 32U);
    for (const LedgerRow& row : rows_of(ledger, 3)) {
      EXPECT_EQ(row.attempt, due.at(row.train));
      EXPECT_EQ(run().verdict_of(row.train)->attempt, row.attempt);
      EXPECT_EQ(run().verdict_of(row.train, ledger)->attempt, row.attempt);
      EXPECT_EQ(run().verdict_of(row.key({kRun, 0}, {}), ledger)->attempt, row.attempt);
    }
    EXPECT_EQ(run().tally.complete, 32U);
    EXPECT_EQ(run().undecided, id(32));
  }
}

}  // namespace
}  // namespace trainline
