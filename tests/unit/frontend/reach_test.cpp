#include "frontend/dispatch/reach.h"

#include <gtest/gtest.h>

#include <set>

namespace trainline {
namespace {

constexpr Offer::Kind kBuild = Offer::Kind::build;
constexpr Offer::Kind kAnswer = Offer::Kind::answer;

Config with_buffer(Duration buffer) {
  Config config;
  config.hall.builders = 3;
  config.detector.buffer = buffer;
  return config;
}

class ReachTest : public testing::Test, protected Host {
 protected:
  // The builder renews its claims, and has had no word since `heard`.
  void hear(unsigned builder, Duration time, Instant heard = kStart - 1s) {
    for (const Instant end = clock + time; clock < end; clock += 80ms) {
      reach.note_claims(builder, {.last_heard = clock - heard});
    }
  }

  static constexpr Instant kStart{24h};
  Instant clock = kStart;
  std::set<unsigned> unlinked;
  const Config config = with_buffer(2s);
  Reach reach{*this, config};

 private:
  void send(NodeId /*to*/, const Message& /*message*/, Bytes /*payload*/) override {}
  [[nodiscard]] NodeId self() const override { return frontend_node(0); }
  Instant now() override { return clock; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId peer) const override { return !unlinked.contains(peer.index); }
  void offload(Pool /*pool*/, std::function<void()> /*work*/, Done /*done*/) override {}
};

TEST_F(ReachTest, ItTakesTwoBuildersThatIgnoreOffers) {
  clock += 5s;
  EXPECT_FALSE(reach.has_held_up(kStart));
  reach.note_offer(0, kBuild);
  clock += 5s;
  EXPECT_FALSE(reach.has_held_up(kStart));
  EXPECT_FALSE(reach.may_be_cut_off());
  reach.note_offer(1, kBuild);
  EXPECT_FALSE(reach.has_held_up(kStart));
  clock += 100ms;
  EXPECT_TRUE(reach.has_held_up(kStart));
}

TEST_F(ReachTest, AShortBufferHasTimeForOnlyOne) {
  const Config brief = with_buffer(400ms);
  Reach hurried(*this, brief);
  hurried.note_offer(0, kBuild);
  clock += 100ms;
  EXPECT_TRUE(hurried.may_be_cut_off() && !hurried.has_held_up(kStart));
  clock += 150ms;
  EXPECT_TRUE(hurried.has_held_up(kStart));
}

TEST_F(ReachTest, ThereIsDoubtFromTheLapseOfClaimsUntilACutIsCertain) {
  hear(0, 80ms);
  clock += 100ms;
  reach.note_offer(0, kBuild);
  reach.note_offer(1, kBuild);
  clock += 200ms;
  EXPECT_FALSE(reach.may_be_cut_off());
  for (clock = kStart + 800ms; !reach.has_held_up(kStart); clock += 10ms) {
    ASSERT_TRUE(reach.may_be_cut_off());
  }
  EXPECT_GT(clock, kStart + 1s);
}

TEST_F(ReachTest, AnAnswerEndsTheOutageOnlyForLaterFragments) {
  unlinked = {0, 1, 2};
  reach.watch_links();
  clock += 1s;
  reach.note_answer();
  EXPECT_TRUE(reach.has_held_up(kStart));
  EXPECT_FALSE(reach.has_held_up(clock));
}

TEST_F(ReachTest, AnAnswerToAClaimIsLostOnlyIfTheBuilderSaysSo) {
  reach.note_offer(0, kAnswer);
  reach.note_offer(1, kAnswer);
  clock += 2s;
  EXPECT_FALSE(reach.has_held_up(kStart));
  hear(0, 80ms);
  hear(1, 80ms);
  EXPECT_TRUE(reach.has_held_up(clock));
  hear(1, 80ms, clock);
  EXPECT_FALSE(reach.has_held_up(clock));
}

TEST_F(ReachTest, ClaimsThatAreNotRenewedRaiseDoubtUntilOneComes) {
  hear(0, 80ms);
  clock += 100ms;
  reach.expect_claims(0);
  clock += 100ms;
  EXPECT_FALSE(reach.can_blame_link(2, 0s));
  hear(0, 80ms);
  EXPECT_TRUE(reach.can_blame_link(2, 0s));
}

TEST_F(ReachTest, GivingATrainUpAnswersOnlyAFreshOffer) {
  reach.note_offer(0, kBuild);
  reach.note_abandon(0);
  clock += 1s;
  EXPECT_TRUE(reach.can_blame_link(2, 0s));
  reach.note_offer(0, kBuild);
  clock += 1s;
  reach.note_abandon(0);
  EXPECT_FALSE(reach.can_blame_link(2, 0s));
}

TEST_F(ReachTest, ABuilderIsBlamedForSilenceOnlyWhileOthersAreHeard) {
  hear(1, 1s);
  EXPECT_TRUE(reach.can_blame_silence(0));
  clock += 300ms;
  EXPECT_FALSE(reach.can_blame_silence(0));
  hear(1, 80ms);
  EXPECT_FALSE(reach.can_blame_silence(0));
  hear(1, 400ms);
  EXPECT_TRUE(reach.can_blame_silence(0));
}

TEST_F(ReachTest, ALinkThatTimesOutOnADeafFrontendIsNotTheBuildersFault) {
  EXPECT_TRUE(reach.can_blame_link(0, 50ms));
  EXPECT_FALSE(reach.can_blame_link(0, 3s));
}

}  // namespace
}  // namespace trainline
