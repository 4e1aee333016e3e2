#include "live/live_feed.h"

#include <gmock/gmock.h>

namespace trainline {
namespace {

using testing::ElementsAre;

class Feed : public testing::Test, public Host {
 protected:
  Feed() { config.detector.shape = {.modules = 1, .frames = 4, .rows = 1, .cols = 2}; }

  [[nodiscard]] NodeId self() const override { return {Role::client, 0}; }
  Instant now() override { return time; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> /*work*/, Done /*done*/) override {}
  void send(NodeId /*to*/, const Message& message, Bytes /*payload*/) override {
    if (const auto* request = std::get_if<FramesRequest>(&message)) asked.push_back(*request);
  }

  void announce(std::uint64_t train, unsigned builder, std::vector<std::uint32_t> hits = {}) {
    const LiveTrain live{
        .train = TrainId{train}, .frames = 4, .lit = {5, 9, 1, 7}, .hits = std::move(hits)};
    feed.on_message(builder_node(builder), live, {});
  }
  void answer(const FramesRequest& request) {
    feed.on_message(
        builder_node(0), FramesReply{request.token},
        Bytes::allocate(live_frame_bytes(config.detector.shape) * request.positions.size()));
  }
  void wish(FrameChoice choice = {}) {
    feed.next_frames(std::move(choice), {},
                     [this](const LiveFrames& it) { got.push_back(raw(it.train.train)); });
  }

  Config config;
  Instant time{1h};
  std::vector<FramesRequest> asked;
  std::vector<std::uint64_t> got;
  std::vector<std::pair<std::uint64_t, bool>> told;
  LiveFeed feed{
      *this, config, {.frames = true, .on_train = [this](const LiveTrain& it, bool newest) {
                        told.emplace_back(raw(it.train), newest);
                      }}};
};

TEST_F(Feed, TellsOfARetriedTrainOnce) {
  announce(11, 0);
  announce(10, 1);
  announce(11, 2);
  EXPECT_THAT(told, ElementsAre(std::pair(11, true), std::pair(10, false)));
}

TEST_F(Feed, GivesASlowViewerOnlyTheNewestTrain) {
  for (unsigned train = 1; train <= 50; ++train) announce(train, train % 4);
  EXPECT_TRUE(asked.empty());
  wish({.most = 2});
  ASSERT_EQ(asked.size(), 1U);
  EXPECT_THAT(asked[0].positions, ElementsAre(1, 3));
  answer(asked[0]);
  EXPECT_THAT(got, ElementsAre(50));
}

TEST_F(Feed, AWishThatIsWaitingOutlastsIdsThatGoBack) {
  wish({.kind = FrameChoice::Kind::hits});
  announce(10'000, 0);
  time += 4s;
  announce(5, 0, {1});
  ASSERT_EQ(asked.size(), 1U);
  EXPECT_EQ(asked[0].train, TrainId{5});
}

TEST_F(Feed, PassesOverTrainsWithoutHits) {
  wish({.kind = FrameChoice::Kind::hits, .most = 4});
  announce(1, 0);
  announce(2, 0, {0, 3});
  ASSERT_EQ(asked.size(), 1U);
  EXPECT_THAT(asked[0].positions, ElementsAre(0, 3));
}

TEST_F(Feed, TurnsFromASilentBuilderToANewerTrain) {
  wish();
  announce(1, 0);
  time += 1s;
  announce(2, 1);
  ASSERT_EQ(asked.size(), 2U);
  answer(asked[1]);
  answer(asked[0]);
  EXPECT_THAT(got, ElementsAre(2));
}

TEST_F(Feed, LetsFewAnswersPileUpAtOneBuilder) {
  wish();
  for (unsigned train = 1; train <= 50; ++train) {
    announce(train, 0);
    time += 1s;
  }
  EXPECT_EQ(asked.size(), 4U);
}

}  // namespace
}  // namespace trainline
