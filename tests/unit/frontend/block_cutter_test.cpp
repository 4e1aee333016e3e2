// Trains are named by their number in the run, and a block as "first+count".

#include "frontend/dispatch/block_cutter.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "catalog/commands.h"

namespace trainline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BlockCutting : public testing::Test, private Host {
 protected:
  static constexpr RunId kRun{1};
  static constexpr TrainId kFirst{1003};

  BlockCutting() {
    RunSettings settings{.shape = config_.detector.shape, .beat = config_.detector.beat};
    settings.builders = 1;
    settings.storage = 3;
    settings.block_trains = 8;
    commit(StartRun{1, settings, kFirst, kFirst + 18});
  }

  static TrainKey key(unsigned number, unsigned count = 0) {
    return {kRun, kFirst + number, count};
  }
  void commit(const Command& command) {
    catalog_.apply(encode_entry({catalog_.index() + 1, {command}}));
  }
  // Each fills one slot.
  void read_out(unsigned from, unsigned through) {
    const std::uint32_t size = config_.detector.shape.fragment_bytes();
    for (unsigned number = from; number <= through; ++number) {
      EncodedTrain encoded{{Bytes::copy_of(std::string(size, 'x'))},
                           {{.size = size}},
                           {.train = key(number).train, .frames = {{.bytes = size}}}};
      cutter.add(key(number), std::move(encoded), {}, false);
    }
  }
  Fragment& claim(unsigned first, unsigned count) {
    Fragment& fragment = cutter.follow(key(first, count));
    fragment.claimants[0];
    return fragment;
  }
  void decide(unsigned first, unsigned count) {
    commit(Decide{kRun, {.train = key(first).train, .reason = Reason::overload, .block = {count}}});
    cutter.forget_closed(key(first, count));
  }
  // The blocks that have been made since the last call.
  std::vector<std::string> made_within(Duration time) {
    now_ += time;
    cutter.advance();
    return std::exchange(made_, {});
  }
  [[nodiscard]] std::size_t used_slots() const { return buffer.room() - buffer.free_slots(); }

 private:
  static Config fast_config() {
    Config config;
    config.detector.shape = {.modules = 2, .frames = 1, .rows = 2, .cols = 8};
    config.detector.beat.period = 5ms;
    config.hall.builders = 4;
    config.hall.block_trains = 8;
    return config;
  }

  [[nodiscard]] NodeId self() const override { return frontend_node(0); }
  Instant now() override { return now_; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void tick_within(Duration /*wait*/) override {}
  void send(NodeId /*to*/, const Message& /*message*/, Bytes /*payload*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> /*work*/, Done /*done*/) override {}

  const Config config_ = fast_config();
  Instant now_{24h};
  Catalog catalog_;
  TrainLog log_{*this};
  std::vector<std::string> made_;

 protected:
  std::map<TrainKey, WhyGone> passed;
  FragmentBuffer buffer{*this, config_, log_};
  BlockCutter cutter{
      *this,
      config_,
      catalog_,
      buffer,
      {.why_absent = [this](TrainKey train) -> std::optional<WhyGone> {
         return passed.contains(train) ? std::optional(passed.at(train)) : std::nullopt;
       },
       .made =
           [this](TrainKey block) {
             made_.push_back(fmt::format("{}+{}", block.train - kFirst, block.count));
           }}};
};

TEST_F(BlockCutting, ABlockEndsWithItsCellOrItsRun) {
  read_out(0, 18);
  EXPECT_THAT(made_within(0ms), ElementsAre("0+8", "8+8", "16+3"));
}

TEST_F(BlockCutting, NoTrainWaitsForALaterTrigger) {
  read_out(0, 0);
  EXPECT_THAT(made_within(BlockCutter::kLongestWait - 10ms), IsEmpty());
  read_out(1, 2);
  EXPECT_EQ(cutter.advance(), 10ms);
  EXPECT_THAT(made_within(10ms), ElementsAre("0+3"));
  read_out(3, 8);
  EXPECT_THAT(made_within(0ms), ElementsAre("3+5"));
}

TEST_F(BlockCutting, ATuningBeginsABlock) {
  commit(Retune{{.revision = 1, .from = key(5).train, .hit_percent = 50}});
  read_out(0, 7);
  EXPECT_THAT(made_within(0ms), ElementsAre("0+5", "5+3"));
}

TEST_F(BlockCutting, FailedAndMissedTrainsAreGapsInOneBlock) {
  cutter.add_gap(key(7), {Reason::packets_missing, 2});  // It overtakes those that are encoded.
  passed[key(3)] = {Reason::missed_trigger};
  read_out(0, 2);
  read_out(4, 6);
  EXPECT_THAT(made_within(BlockCutter::kLongestWait), ElementsAre("0+8"));
  EXPECT_THAT(buffer.find(key(0, 8))->contents.gaps(),
              ElementsAre(BlockGap{{3, 1}, {}, Reason::missed_trigger},
                          BlockGap{{7, 1}, {}, Reason::packets_missing, 2}));
}

TEST_F(BlockCutting, AClaimTakesThePlaceOfACutThatNoBuilderKnows) {
  read_out(0, 4);
  EXPECT_THAT(made_within(BlockCutter::kLongestWait), ElementsAre("0+5"));
  EXPECT_EQ(claim(0, 3).contents.kept(), 3U);
  EXPECT_EQ(buffer.find(key(0, 5)), nullptr);
  EXPECT_THAT(made_within(0ms), ElementsAre("3+2"));
}

TEST_F(BlockCutting, AClaimedBlockWaitsForItsLastTrain) {
  read_out(0, 2);
  EXPECT_EQ(claim(0, 4).state, Fragment::State::expected);
  EXPECT_THAT(made_within(100ms), IsEmpty());
  read_out(3, 3);
  EXPECT_THAT(made_within(0ms), ElementsAre("0+4"));
}

TEST_F(BlockCutting, TheTrainsOfALapsedClaimAreCutAnyway) {
  read_out(0, 2);
  Fragment& fragment = claim(0, 4);
  EXPECT_THAT(made_within(100ms), IsEmpty());
  fragment.claimants.clear();
  EXPECT_THAT(made_within(BlockCutter::kLongestWait), ElementsAre("0+3"));
}

TEST_F(BlockCutting, ATrainOfTwoBlocksCountsOnceAndStaysUntilItIsDecided) {
  read_out(0, 5);
  claim(0, 4);
  EXPECT_EQ(claim(2, 4).contents.kept(), 4U);
  EXPECT_EQ(used_slots(), 6U);
  decide(0, 4);
  EXPECT_EQ(used_slots(), 4U);
  decide(4, 2);
  EXPECT_EQ(used_slots(), 0U);
  EXPECT_TRUE(buffer.all().empty());
}

TEST_F(BlockCutting, ALateBlockGetsNoAnswerWithoutFramesThatAreStored) {
  read_out(0, 7);
  claim(0, 3).stored = true;
  Fragment& rest = claim(3, 5);
  buffer.drop(key(0, 3), Reason::no_builder);
  EXPECT_EQ(cutter.let_go_of(key(0, 8)), BlockCutter::LetGo::some);
  EXPECT_EQ(cutter.follow(key(0, 8)).state, Fragment::State::expected);
  rest.stored = true;
  EXPECT_EQ(cutter.let_go_of(key(0, 8)), BlockCutter::LetGo::all);
}

TEST_F(BlockCutting, AnAstrayTrainLeavesItsBlockAndKeepsItsId) {
  read_out(0, 7);
  claim(0, 8);
  made_within(0ms);
  cutter.discard_astray(key(6));
  cutter.discard_astray(key(7));
  EXPECT_THAT(made_within(BlockCutter::kLongestWait), ElementsAre("0+6", "6+2"));
  EXPECT_EQ(buffer.find(key(6, 2))->why_gone.reason, Reason::other_ids);
  read_out(6, 7);
  EXPECT_EQ(buffer.find(key(6, 2))->contents.kept(), 2U);
}

}  // namespace
}  // namespace trainline
