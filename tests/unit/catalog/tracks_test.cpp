#include "catalog/tracks.h"

#include <gtest/gtest.h>

#include "catalog/catalog.h"

namespace trainline {
namespace {

constexpr RunId kRun{1};
constexpr RunId kTrack = track_id(kRun, 0);

class Tracks : public testing::Test {
 protected:
  bool apply(Command command) {
    const std::uint64_t before = catalog.changes();
    catalog.apply(encode_entry({1, {std::move(command)}}));
    EXPECT_TRUE(catalog.is_indexed_rightly());
    EXPECT_TRUE(Catalog::from_snapshot(catalog.snapshot()));
    return catalog.changes() != before;
  }
  // The run has the trains 100, 104, 108 and so on.
  bool start(std::uint32_t step, std::uint32_t offset) {
    return apply(
        StartRun{.request = 7,
                 .settings = {.beat = {.step = 4}, .builders = 1, .storage = 2, .tracks = 1},
                 .first = TrainId{100},
                 .sources = {{"XGM:output", {{"data.energy"}}, step, offset}}});
  }
  bool lose(RunId run, std::uint64_t train) {
    return apply(Decide{run, {.train = TrainId{train}, .reason = Reason::no_storage}});
  }

  Catalog catalog;
};

TEST(TrackIds, RankBetweenTheirRunAndTheOneBefore) {
  const RangeKey first{track_id(RunId{5}, 0)};
  const RangeKey last{track_id(RunId{5}, kMostTracks - 1)};
  EXPECT_TRUE(RunId{4} < first.run && first.run < last.run && last.run < RunId{5});
  EXPECT_TRUE(RangeKey{RunId{4}} < first && first < last && last < RangeKey{RunId{5}});
  EXPECT_EQ(main_of(track_id(kLastRunWithTracks, 3)), kLastRunWithTracks);
}

TEST_F(Tracks, HaveTheTrainsThatBothStepsGive) {
  ASSERT_TRUE(start(6, 2));
  EXPECT_EQ(catalog.find(kTrack)->first, TrainId{104});
  EXPECT_EQ(catalog.find(kTrack)->step(), 12U);
  EXPECT_EQ(catalog.find(kTrack)->settings.beat.trigger_of(TrainId{128}),
            catalog.find(kRun)->settings.beat.trigger_of(TrainId{128}));
}

TEST_F(Tracks, ThatAreNeverDueHoldNothingUp) {
  ASSERT_TRUE(start(2, 1));
  EXPECT_TRUE(catalog.find(kTrack)->finished());
}

TEST_F(Tracks, EndAndAreDeletedOnlyWithTheirRun) {
  ASSERT_TRUE(start(8, 0));
  EXPECT_FALSE(lose(kTrack, 104));
  EXPECT_FALSE(apply(StopRun{kTrack, TrainId{108}}));
  ASSERT_TRUE(lose(kRun, 100) && lose(kRun, 104) && lose(kRun, 108));
  ASSERT_TRUE(apply(StopRun{kRun, TrainId{108}}));
  EXPECT_EQ(catalog.find(kTrack)->last, TrainId{104});
  EXPECT_FALSE(apply(DeleteRun{kRun}));
  ASSERT_TRUE(lose(kTrack, 104));
  EXPECT_FALSE(apply(DeleteRun{kTrack}));
  EXPECT_TRUE(apply(DeleteRun{kRun}));
  EXPECT_TRUE(catalog.runs().empty());
  EXPECT_TRUE(catalog.deleted_runs().contains(kTrack));
}

}  // namespace
}  // namespace trainline
