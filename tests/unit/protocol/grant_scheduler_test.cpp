#include "protocol/grant_scheduler.h"

#include <gmock/gmock.h>

#include <deque>

namespace trainline {
namespace {

constexpr std::uint32_t kQueue = 256 << 10;
constexpr std::uint32_t kStream = 4 << 20;

class StillHost final : public Host {
 public:
  explicit StillHost(Role role) : id{role, 0} {}

  Instant time{1h};
  bool near = false;
  NodeId id;

  [[nodiscard]] NodeId self() const override { return id; }
  Instant now() override { return time; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void send(NodeId, const Message&, Bytes) override {}
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId) const override { return true; }
  [[nodiscard]] bool is_near(NodeId) const override { return near; }
  void offload(Pool, std::function<void()>, Done) override {}
};

class GrantSchedulerTest : public testing::Test {
 protected:
  using Scheduler = GrantScheduler<int>;

  explicit GrantSchedulerTest(Role role = Role::builder) : host(role) {}

  void grant() {
    scheduler.grant([&](const Scheduler::Grant& grant) { granted.push_back(grant); });
  }
  Scheduler::Grant deliver_oldest() {
    const Scheduler::Grant oldest = granted.front();
    granted.pop_front();
    EXPECT_TRUE(scheduler.expects(oldest.sender, oldest.key, oldest.offset, oldest.size));
    scheduler.arrived(oldest.sender, oldest.key, oldest.size);
    grant();
    return oldest;
  }

  StillHost host;
  Scheduler scheduler{host, {kQueue}, 1};
  std::deque<Scheduler::Grant> granted;
};

TEST_F(GrantSchedulerTest, SixteenSendersShareTheQueueEvenlyAndNeverOverfillIt) {
  for (unsigned sender = 0; sender < 16; ++sender) {
    scheduler.want(frontend_node(sender), 0, 0, kStream);
  }
  grant();
  std::vector<std::uint32_t> received(16);
  while (!granted.empty()) {
    ASSERT_LE(scheduler.bytes_in_flight(), kQueue);
    const auto grant = deliver_oldest();
    received[grant.sender.index] += grant.size;
    ASSERT_LE(std::ranges::max(received) - std::ranges::min(received), kQueue);
  }
  EXPECT_THAT(received, testing::Each(kStream));
  EXPECT_EQ(scheduler.bytes_in_flight(), 0U);
}

// Sixteen senders behind one port, whose receiver stalls for 20 ms in every `stall_every`.
class DistantSendersTest : public GrantSchedulerTest {
 protected:
  using GrantSchedulerTest::GrantSchedulerTest;
  static constexpr double kRate = 39e6;
  struct Outcome {
    double link_used = 0;
    double most_queued = 0;
    std::uint64_t most_in_flight = 0;
  };

  Outcome pull_a_train(Duration trip, Duration stall_every = 1h) {
    const Instant began = host.time += 3s;
    for (unsigned sender = 0; sender < 16; ++sender) {
      scheduler.want(frontend_node(sender), key, 0, kStream);
    }
    grant();
    Outcome outcome;
    std::deque<Instant> arrivals;
    Instant port_free{};
    while (!granted.empty()) {
      for (std::size_t i = arrivals.size(); i < granted.size(); ++i) {
        const Instant at_port = host.time + trip;
        port_free = std::max(port_free, at_port) + from_seconds(granted[i].size / kRate);
        arrivals.push_back(port_free);
        outcome.most_queued =
            std::max(outcome.most_queued, to_seconds(port_free - at_port) * kRate);
      }
      outcome.most_in_flight = std::max(outcome.most_in_flight, scheduler.bytes_in_flight());
      host.time = std::max(host.time, arrivals.front());
      const Duration until_awake = stall_every - (host.time - began) % stall_every;
      if (until_awake < 20ms) host.time += until_awake;
      arrivals.pop_front();
      deliver_oldest();
    }
    for (unsigned sender = 0; sender < 16; ++sender) scheduler.forget(frontend_node(sender), key);
    ++key;
    outcome.link_used = 16.0 * kStream / kRate / to_seconds(host.time - began);
    return outcome;
  }

  int key = 0;
};

TEST_F(DistantSendersTest, ALongRoundTripIsFilledOnceTheRateIsKnown) {
  EXPECT_LE(pull_a_train(10ms).most_queued, kQueue);
  const Outcome second = pull_a_train(10ms);
  EXPECT_GT(second.link_used, 0.95);
  EXPECT_LE(second.most_queued, kQueue);
}

TEST_F(DistantSendersTest, AReceiverThatWakesDoesNotOverfillTheQueue) {
  pull_a_train(10ms);
  const Outcome stalling = pull_a_train(10ms, 500ms);
  EXPECT_GT(stalling.most_in_flight, kQueue);
  EXPECT_LE(stalling.most_queued, kQueue);
}

class DistantClientTest : public DistantSendersTest {
 protected:
  DistantClientTest() : DistantSendersTest(Role::client) {}
};

TEST_F(DistantClientTest, ALinkWhoseRoundTripWasOnceShortIsFilled) {
  scheduler.set_leeway(25ms);
  pull_a_train(1ms);
  const Outcome slower = pull_a_train(15ms);
  EXPECT_GT(slower.link_used, 0.95);
  EXPECT_LT(slower.most_in_flight, kRate * 0.05);
}

TEST_F(DistantSendersTest, AShortRoundTripGetsNoMoreThanTheQueueHolds) {
  for (int train = 0; train < 3; ++train) EXPECT_LE(pull_a_train(50us).most_in_flight, kQueue);
}

TEST_F(GrantSchedulerTest, OneSendersStreamsGoInKeyOrder) {
  scheduler.want(frontend_node(0), 2, 0, kStream);
  scheduler.want(frontend_node(0), 1, 0, kStream);
  grant();
  std::vector<int> keys;
  while (!granted.empty()) keys.push_back(deliver_oldest().key);
  EXPECT_TRUE(std::ranges::is_sorted(keys));
  EXPECT_EQ(keys.back(), 2);
}

TEST_F(GrantSchedulerTest, BuildersGoOldestTrainFirstAndLeaveOtherSendersTheirShare) {
  constexpr int kBuilders = 20;
  for (int train = 1; train <= kBuilders; ++train) {
    scheduler.want(builder_node(kBuilders - train), train, 0, kStream);
  }
  scheduler.want(storage_node(0), 0, 0, kStream);
  grant();
  std::map<int, int> grants;
  for (int turn = 0; turn < 10 * (kBuilders + 1); ++turn) ++grants[deliver_oldest().key];
  EXPECT_NEAR(grants[0], 10, 3);
  EXPECT_GT(grants[1], 25);
  EXPECT_EQ(grants[kBuilders / 2], 0);
}

TEST_F(GrantSchedulerTest, ExpectsOnlyTheNextGrantedBytes) {
  const NodeId sender = frontend_node(0);
  scheduler.want(sender, 0, 100, 300);
  EXPECT_FALSE(scheduler.expects(sender, 0, 100, 1));
  grant();
  EXPECT_TRUE(scheduler.expects(sender, 0, 100, 200));
  EXPECT_FALSE(scheduler.expects(sender, 0, 100, 201));
  EXPECT_FALSE(scheduler.expects(sender, 0, 100, 0));
  EXPECT_FALSE(scheduler.expects(sender, 0, 101, 1));
  EXPECT_FALSE(scheduler.expects(sender, 1, 100, 1));
  EXPECT_FALSE(scheduler.expects(frontend_node(1), 0, 100, 1));
}

TEST_F(GrantSchedulerTest, ForgettingAStreamReturnsItsGrants) {
  scheduler.want(frontend_node(0), 0, 0, kStream);
  grant();
  EXPECT_GT(scheduler.bytes_in_flight(), 0U);
  scheduler.forget(frontend_node(0), 0);
  EXPECT_EQ(scheduler.bytes_in_flight(), 0U);
}

TEST_F(GrantSchedulerTest, ASilentSenderDoesNotKeepTheWindow) {
  scheduler.want(frontend_node(0), 0, 0, kStream);
  grant();
  granted.clear();
  scheduler.want(frontend_node(1), 0, 0, kStream);
  grant();
  EXPECT_TRUE(granted.empty());
  host.time += 1s;
  grant();
  ASSERT_FALSE(granted.empty());
  for (const auto& grant : granted) EXPECT_EQ(grant.sender, frontend_node(1));
}

TEST_F(GrantSchedulerTest, GrantsAreWholeUnits) {
  Scheduler by_frames(host, {kQueue}, 5000);
  by_frames.want(frontend_node(0), 0, 0, 5000 * 1000);
  std::vector<std::uint32_t> remainders;
  by_frames.grant([&](const auto& grant) { remainders.push_back(grant.size % 5000); });
  EXPECT_THAT(remainders, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(0)));
}

TEST_F(GrantSchedulerTest, SendersOnThisMachineAreNotHeldToTheSwitchsQueue) {
  host.near = true;
  scheduler.want(frontend_node(0), 0, 0, kStream);
  grant();
  EXPECT_GT(scheduler.bytes_in_flight(), kQueue);
}

TEST_F(GrantSchedulerTest, WithGrantsOffAllIsGrantedAtOnce) {
  Scheduler off(host, {0}, 1);
  for (unsigned sender = 0; sender < 16; ++sender) off.want(frontend_node(sender), 0, 0, kStream);
  off.grant([](const auto& grant) { EXPECT_EQ(grant.size, kStream); });
  EXPECT_EQ(off.bytes_in_flight(), 16ULL * kStream);
}

}  // namespace
}  // namespace trainline
