#include "protocol/transfer/grant_scheduler.h"

#include <gmock/gmock.h>

#include <deque>
#include <ranges>

#include "still_host.h"

namespace trainline {
namespace {

constexpr std::uint32_t kQueue = 256 << 10;
constexpr std::uint32_t kStream = 64 << 20;

class GrantSchedulerTest : public testing::Test {
 protected:
  using Scheduler = GrantScheduler<int>;
  struct Given : Grant<int> {
    NodeId sender;
  };

  void grant() {
    scheduler.grant([&](NodeId sender, const Grant<int>& grant) {
      granted.push_back({grant, sender});
    });
  }
  std::size_t arrive(NodeId sender, int key, std::uint32_t offset, std::size_t size) {
    return scheduler.accept(sender, key, offset, payload.slice(0, size)).size();
  }
  Given deliver_oldest() {
    const Given oldest = granted.front();
    granted.pop_front();
    EXPECT_TRUE(scheduler.expects(oldest.sender, oldest.key, oldest.offset, oldest.size));
    EXPECT_EQ(arrive(oldest.sender, oldest.key, oldest.offset, oldest.size), oldest.size);
    grant();
    return oldest;
  }
  std::vector<std::pair<int, unsigned>> deliver_all() {
    grant();
    std::vector<std::pair<int, unsigned>> order;
    while (!granted.empty()) {
      const auto grant = deliver_oldest();
      order.emplace_back(grant.key, grant.sender.index);
    }
    return order;
  }
  // Before it has seen any rate, it grants so little that many senders fit the queue.
  void learn_rate() {
    scheduler.want(frontend_node(15), -1, 0, kStream / 4);
    for (grant(); !granted.empty(); host.time += 50us) deliver_oldest();
    scheduler.forget(frontend_node(15), -1);
  }

  Bytes payload = Bytes::allocate(kStream);
  StillHost host;
  Scheduler scheduler{host, {kQueue}};
  std::deque<Given> granted;
};

// Sixteen senders behind one port, in steps of 0.1 ms. A sender that has been granted bytes sends
// at its own rate, and at most a window in each round trip. What the port cannot pass waits in its
// queue, and what does not fit that is lost.
class PortTest : public GrantSchedulerTest {
 protected:
  static constexpr std::uint32_t kFragment = 36 << 20;
  static constexpr Duration kStep = 100us;
  static constexpr Duration kStallEvery = 200ms;
  struct Outcome {
    double link_used = 0;
    double lossy_share = 0;  // Of the time.
    std::uint32_t largest_grant = 0;
    std::uint64_t most_in_flight = 0;
  };

  PortTest() {
    for (unsigned sender = 0; sender < 16; ++sender) senders.push_back(frontend_node(sender));
  }

  Outcome pull_trains(int trains) {
    Outcome outcome;
    Duration busy{};
    Duration lossy{};
    for (int train = 0; train < trains; ++train, ++key) {
      began = host.time += 3s;
      for (const NodeId sender : senders) scheduler.want(sender, key, 0, kFragment);
      std::vector<Flow> flows(16);
      for (grant(); scheduler.bytes_in_flight() > 0; busy += kStep) {
        for (const auto& grant : std::exchange(granted, {})) {
          flows[grant.sender.index].coming.emplace_back(host.time + trip(), grant.size);
          outcome.largest_grant = std::max(outcome.largest_grant, grant.size);
        }
        outcome.most_in_flight = std::max(outcome.most_in_flight, scheduler.bytes_in_flight());
        host.time += kStep;
        if (!step(flows)) lossy += kStep;
        if ((host.time - began) % kStallEvery >= kStallEvery - stall) continue;
        read(flows);
        grant();
      }
      for (const NodeId sender : senders) scheduler.forget(sender, key);
    }
    outcome.link_used = 16.0 * kFragment * trains / port_rate / to_seconds(busy);
    outcome.lossy_share = to_seconds(lossy) / to_seconds(busy);
    return outcome;
  }

  double port_rate = 1.25e9;
  std::vector<double> sender_rates = std::vector(16, port_rate);
  double queue_bytes = kQueue;
  std::vector<NodeId> senders;
  Duration stall{};  // For this long in every kStallEvery, the receiver neither reads nor grants.
  std::vector<Duration> finished = std::vector<Duration>(16);  // Each sender, in the last train.
  std::uint32_t repair_beside_beam = 0;  // What the first sender had sent when the last was done.

 private:
  struct Flow {
    std::deque<std::pair<Instant, std::uint32_t>> coming;
    std::uint32_t unsent = 0;
    std::uint32_t unread = 0;
    std::uint32_t read = 0;
  };

  [[nodiscard]] Duration trip() const {
    return std::max(host.path.round_trip, host.path.loaded_round_trip);
  }
  [[nodiscard]] double rate_of(unsigned sender) const {
    if (trip() == 0s) return sender_rates[sender];
    return std::min(sender_rates[sender], host.windows[sender] / to_seconds(trip()));
  }

  void read(std::vector<Flow>& flows) {
    for (unsigned sender = 0; sender < 16; ++sender) {
      Flow& flow = flows[sender];
      if (flow.unread == 0) continue;
      flow.read += arrive(senders[sender], key, flow.read, std::exchange(flow.unread, 0));
      finished[sender] = host.time - began;
      if (sender == 15) repair_beside_beam = flows[0].read;
    }
  }

  // False if packets were lost.
  bool step(std::vector<Flow>& flows) {
    double offered = 0;
    double most_on_way = 0;
    for (unsigned sender = 0; sender < 16; ++sender) {
      Flow& flow = flows[sender];
      for (; !flow.coming.empty() && flow.coming.front().first <= host.time;
           flow.coming.pop_front()) {
        flow.unsent += flow.coming.front().second;
      }
      if (flow.unsent == 0) continue;
      offered += rate_of(sender);
      most_on_way += host.windows[sender];
    }
    queued = std::clamp(queued + (offered - port_rate) * to_seconds(kStep), 0.0, most_on_way);
    const bool fits = queued <= queue_bytes;
    queued = std::min(queued, queue_bytes);
    if (!fits) ++host.path.out_of_order;
    for (unsigned sender = 0; sender < 16; ++sender) {
      const double rate = rate_of(sender) * std::min(1.0, port_rate / offered);
      const auto size = std::min<std::uint32_t>(flows[sender].unsent, rate * to_seconds(kStep));
      flows[sender].unsent -= size;
      flows[sender].unread += size;
    }
    return fits;
  }

  int key = 0;
  Instant began;
  double queued = 0;
};

TEST_F(PortTest, OnEqualLinksThePortIsFilledInLargeGrantsAndSeldomOverflows) {
  pull_trains(10);
  const Outcome outcome = pull_trains(50);
  EXPECT_GT(outcome.link_used, 0.97);
  EXPECT_LT(outcome.lossy_share, 0.001);
  EXPECT_GE(outcome.largest_grant, 4U << 20);
}

TEST_F(PortTest, SendersWithFasterLinksSeldomOverflowIt) {
  sender_rates.assign(16, 10 * port_rate);
  pull_trains(10);
  EXPECT_LT(pull_trains(20).lossy_share, 0.001);
}

TEST_F(PortTest, SlowFlowsOnALongPathFillThePortWithinTheFirstTrain) {
  host.path.round_trip = 3ms;
  port_rate = 400e6;
  sender_rates.assign(16, 40e6);
  queue_bytes = 1e12;
  EXPECT_GT(pull_trains(1).link_used, 0.75);
}

TEST_F(PortTest, TheLastFlowOnALongPathIsNotStarvedOfGrants) {
  host.path.round_trip = host.path.loaded_round_trip = 30ms;
  port_rate = 400e6;
  sender_rates.assign(16, 100e6);
  sender_rates[5] = 15e6;
  queue_bytes = 1e12;
  pull_trains(1);
  EXPECT_GT(pull_trains(2).link_used, 0.40);  // That flow allows 0.42.
}

TEST_F(PortTest, SlowFlowsOnAShortPathAreAdmittedTogether) {
  sender_rates.assign(16, port_rate / 4);
  pull_trains(2);
  EXPECT_GT(pull_trains(10).link_used, 0.7);
}

TEST_F(PortTest, ALoneSenderIsNotHeldBackByTheRoundTrip) {
  host.path.round_trip = 400us;
  senders.resize(1);
  pull_trains(30);
  EXPECT_GT(kFragment / port_rate / to_seconds(finished[0]), 0.8);
}

TEST_F(GrantSchedulerTest, SendersOfSmallStreamsDoNotShrinkTheWindows) {
  for (unsigned sender = 0; sender < 16; ++sender)
    scheduler.want(frontend_node(sender), 0, 0, 1000);
  grant();
  scheduler.want(frontend_node(0), 1, 0, kQueue);
  deliver_all();
  EXPECT_THAT(host.windows, testing::Each(testing::Gt(kQueue * 0.45)));
}

TEST_F(PortTest, ASlowSenderDoesNotHoldItsTurn) {
  pull_trains(10);
  sender_rates[2] = port_rate / 10;  // In its turn alone, it would leave 64% of the link used.
  EXPECT_GT(pull_trains(10).link_used, 0.9);
}

TEST_F(PortTest, AReceiverThatWakesDoesNotOverfillTheQueue) {
  sender_rates.assign(16, 10 * port_rate);
  pull_trains(10);
  stall = 20ms;
  const Outcome stalling = pull_trains(20);
  EXPECT_GT(stalling.most_in_flight, kQueue);
  EXPECT_LT(stalling.lossy_share, 0.001);
}

TEST_F(PortTest, APortThatTurnsVerySlowSoonHoldsUpNoMessageForLong) {
  learn_rate();
  host.path.loaded_round_trip = 100ms;
  senders.resize(4);
  for (const NodeId sender : senders) scheduler.want(sender, 0, 0, kStream);
  constexpr double kRate = 600e3;
  const auto pass = [&](int grants) {
    for (grant(); grants-- > 0; deliver_oldest()) {
      host.time += from_seconds(granted.front().size / kRate);
    }
  };
  pass(100);
  EXPECT_LT(scheduler.bytes_in_flight() / kRate, 0.1);
  EXPECT_GT(scheduler.bytes_in_flight() / kRate, 0.04);
}

// The kernel goes on reporting the shortest round trip that it has seen.
TEST_F(PortTest, ALongPathWhoseRoundTripHasGrownIsFilled) {
  port_rate = 39e6;
  sender_rates.assign(16, port_rate);
  host.path.round_trip = host.path.loaded_round_trip = 1ms;
  pull_trains(1);
  host.path.loaded_round_trip = 15ms;
  EXPECT_GT(pull_trains(1).link_used, 0.95);
}

// A storage node's port. Another storage node sends a piece for repair, and builders send the beam.
class RepairTest : public PortTest {
 protected:
  RepairTest() {
    senders[0] = storage_node(0);
    for (unsigned sender = 1; sender < 16; ++sender) senders[sender] = builder_node(sender);
  }

  [[nodiscard]] double repair_s() const { return to_seconds(finished[0]); }
  [[nodiscard]] double beam_s() const {
    return to_seconds(*std::max_element(finished.begin() + 1, finished.end()));
  }
  [[nodiscard]] double fragment_s() const { return kFragment / port_rate; }
};

TEST_F(RepairTest, ItEndsLastAndLeavesThePortNoIdleTime) {
  EXPECT_GT(pull_trains(10).link_used, 0.97);
  EXPECT_GE(repair_s(), beam_s());
}

TEST_F(RepairTest, ItGetsWhatTheBeamLeaves) {
  sender_rates[1] = port_rate / 32;
  pull_trains(10);
  EXPECT_LT(beam_s(), 33 * fragment_s());
  EXPECT_LT(repair_s(), 16 * fragment_s());
}

TEST_F(RepairTest, ItGetsALittleOfAPortThatTheBeamFills) {
  host.path.round_trip = 1ms;  // So that all have a turn.
  queue_bytes = 1e12;
  pull_trains(10);
  EXPECT_GT(repair_beside_beam, 0.01 * 15 * kFragment);
  EXPECT_LT(repair_beside_beam, 0.04 * 15 * kFragment);
}

// Each builder feeds many ports, so all wait for grants although this one has time.
TEST_F(RepairTest, ManySlowBuildersDoNotStarveIt) {
  host.path.round_trip = 1ms;
  queue_bytes = 1e12;
  pull_trains(3);
  std::fill(sender_rates.begin() + 1, sender_rates.end(), port_rate / 30);
  pull_trains(1);
  EXPECT_LT(beam_s(), 31 * fragment_s());
  EXPECT_LT(repair_s(), beam_s() / 2);
}

TEST_F(GrantSchedulerTest, TheOldestTrainGoesFirstAndItsModulesTwoAtATimeInOrder) {
  learn_rate();
  for (const int train : {2, 1}) {
    for (unsigned sender = 16; sender-- > 0;) {
      scheduler.want(frontend_node(sender), train, 0, kStream);
    }
  }
  auto order = deliver_all();
  for (auto& [train, sender] : order) sender /= 2;
  EXPECT_TRUE(std::ranges::is_sorted(order));
  EXPECT_EQ(order.back(), std::pair(2, 7U));
  EXPECT_EQ(scheduler.bytes_in_flight(), 0U);
}

TEST_F(GrantSchedulerTest, TheBeamGoesBeforeRepair) {
  learn_rate();
  scheduler.want(storage_node(2), 1, 0, kStream);
  scheduler.want(builder_node(0), 2, 0, kStream);
  scheduler.want(builder_node(1), 2, 0, kStream);
  const auto order = deliver_all();
  const auto after_first_grant = order | std::views::drop(1);  // Repair may have saved up for one.
  EXPECT_TRUE(
      std::ranges::is_sorted(after_first_grant, std::greater(), &std::pair<int, unsigned>::first));
  EXPECT_EQ(order.back().first, 1);
}

TEST_F(GrantSchedulerTest, BesideTheBeamAllRepairTogetherOwesNoMoreThanOneBuilder) {
  host.path.round_trip = 1ms;  // So that 16 senders have a turn.
  learn_rate();
  scheduler.want(builder_node(0), 2, 0, kStream);
  for (unsigned node = 0; node < 8; ++node) scheduler.want(storage_node(node), 1, 0, kStream);
  std::map<Role, std::size_t> owed;
  scheduler.grant([&](NodeId sender, const auto& grant) { owed[sender.role] += grant.size; });
  EXPECT_GT(owed[Role::storage], 0U);
  EXPECT_LE(owed[Role::storage], owed[Role::builder]);
}

TEST_F(GrantSchedulerTest, RepairGoesOnAtOnceWhenTheBeamHasArrived) {
  learn_rate();
  for (unsigned node = 0; node < 3; ++node) scheduler.want(builder_node(node), 2, 0, kStream);
  scheduler.want(storage_node(0), 1, 0, kStream);
  const Instant began = host.time;
  EXPECT_EQ(deliver_all().back().first, 1);
  EXPECT_EQ(host.time, began);
  EXPECT_EQ(scheduler.bytes_in_flight(), 0U);
}

TEST_F(GrantSchedulerTest, AnOlderTrainTakesItsTurnFromTheNewest) {
  learn_rate();
  scheduler.want(builder_node(0), 2, 0, kStream);
  scheduler.want(builder_node(1), 3, 0, kStream);
  grant();
  scheduler.want(builder_node(2), 1, 0, kStream);
  const auto order = deliver_all();
  EXPECT_LT(std::ranges::find(order, std::pair(1, 2U)) - order.begin(), 8);
  EXPECT_EQ(order.back().first, 3);
}

TEST_F(GrantSchedulerTest, SmallStreamsGoTogetherAsFarAsTheyFitTheQueue) {
  learn_rate();
  for (unsigned sender = 0; sender < 16; ++sender) {
    scheduler.want(frontend_node(sender), 0, 0, kQueue / 8);
  }
  grant();
  EXPECT_EQ(granted.size(), 7U);
}

TEST_F(GrantSchedulerTest, ExpectsOnlyTheNextGrantedBytes) {
  const NodeId sender = frontend_node(0);
  scheduler.want(sender, 0, 100, 300);
  EXPECT_FALSE(scheduler.expects(sender, 0, 100, 1));
  grant();
  EXPECT_TRUE(scheduler.expects(sender, 0, 100, 200));
  EXPECT_FALSE(scheduler.expects(sender, 0, 100, 201));
  EXPECT_FALSE(scheduler.expects(sender, 0, 101, 1));
  EXPECT_FALSE(scheduler.expects(sender, 1, 100, 1));
  EXPECT_FALSE(scheduler.expects(frontend_node(1), 0, 100, 1));
}

TEST_F(GrantSchedulerTest, AcceptsOnlyThePartThatContinuesTheStream) {
  const NodeId sender = frontend_node(0);
  scheduler.want(sender, 0, 100, 300);
  grant();
  EXPECT_EQ(arrive(sender, 0, 101, 50), 0U);
  EXPECT_EQ(arrive(sender, 0, 0, 100), 0U);
  EXPECT_EQ(scheduler.accept(sender, 0, 60, payload.slice(0, 90)).data(), payload.data() + 40);
  EXPECT_EQ(arrive(sender, 0, 100, 1000), 150U);
  EXPECT_EQ(scheduler.bytes_in_flight(), 0U);
}

TEST_F(GrantSchedulerTest, ForgettingAStreamReturnsItsGrants) {
  scheduler.want(frontend_node(0), 0, 0, kStream);
  grant();
  EXPECT_GT(scheduler.bytes_in_flight(), 0U);
  scheduler.forget(frontend_node(0), 0);
  EXPECT_EQ(scheduler.bytes_in_flight(), 0U);
}

TEST_F(GrantSchedulerTest, ASilentSenderDoesNotKeepItsTurn) {
  learn_rate();
  scheduler.want(frontend_node(2), 0, 0, kStream);
  scheduler.want(frontend_node(0), 0, 0, kStream);
  grant();
  granted.clear();
  scheduler.want(frontend_node(1), 0, 0, kStream);
  grant();
  EXPECT_TRUE(granted.empty());
  host.time += 200ms;
  grant();
  ASSERT_FALSE(granted.empty());
  for (const auto& grant : granted) EXPECT_EQ(grant.sender, frontend_node(1));
}

TEST_F(GrantSchedulerTest, WithGrantsOffAllIsGrantedAtOnce) {
  Scheduler off(host, {0});
  for (unsigned sender = 0; sender < 16; ++sender) off.want(frontend_node(sender), 0, 0, kStream);
  off.grant([](NodeId, const auto& grant) { EXPECT_EQ(grant.size, kStream); });
  EXPECT_EQ(off.bytes_in_flight(), 16ULL * kStream);
}

}  // namespace
}  // namespace trainline
