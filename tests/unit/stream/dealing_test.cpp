#include <gmock/gmock.h>

#include <deque>
#include <random>
#include <set>

#include "control/streams/stream_dealer.h"
#include "stream/group_seat.h"

namespace trainline {
namespace {

constexpr unsigned kControls = 3;
constexpr unsigned kWorkers = 4;
constexpr unsigned kTrains = 400;
constexpr Duration kStep = 10ms;

// Dealers and workers that freeze now and then. Any number of the dealers may think that they
// coordinate. Links keep their order.
class World {
 public:
  World(std::uint64_t seed, Duration max_lag) : random_(seed) {
    config_.hall.control = kControls;
    for (unsigned at = 0; at < kControls; ++at) {
      dealers_.emplace_back(ends_.emplace_back(*this, control_node(at)), catalog_);
    }
    for (unsigned at = 0; at < kWorkers; ++at) {
      seats_.emplace_back(ends_.emplace_back(*this, NodeId{Role::client, at}), config_, "g",
                          max_lag);
    }
  }

  // Returns how many trains were lost.
  unsigned record(std::uint32_t block = 0) {
    for (unsigned step = 0; step < 50; ++step) advance();
    const Beat beat{.period = 10 * kStep};
    const TrainId first = beat.train_at(wall()) + 1;
    apply(StartRun{
        1,
        {.shape = {1, 1, 1, 1}, .beat = beat, .builders = 2, .storage = 3, .block_trains = block},
        first,
        first + (kTrains - 1)});
    unsigned lost = 0;
    unruly_ = true;
    const unsigned each = std::max(block, 1U);
    for (unsigned number = 0; number < kTrains / each; ++number) {
      for (unsigned step = 0; step < 10 * each; ++step) advance();
      const TrainId train = first + (number ^ 1U) * each;  // Verdicts come out of order.
      const bool is_lost = one_in(20);
      lost += is_lost ? each : 0;
      Verdict verdict = is_lost ? Verdict{train, Outcome::lost, Reason::overload}
                                : Verdict{train, Outcome::complete, {}, AttemptId{1}, 1, {{10, 1}}};
      verdict.block = {block, std::vector<BlockTrain>(block)};
      apply(Decide{RunId{1}, verdict});
    }
    unruly_ = false;
    coordinates_ = {true};
    for (unsigned step = 0; step < 1000 * (1 + dead_.size()); ++step) advance();
    return lost;
  }

  // The dealer restarts, and learns of a saved train before the workers have found it again.
  void save_one_as_the_dealer_restarts() {
    for (unsigned step = 0; step < 50; ++step) advance();
    const Beat beat{.period = 10 * kStep};
    const TrainId train = beat.train_at(wall()) + 1;
    apply(StartRun{
        1, {.shape = {1, 1, 1, 1}, .beat = beat, .builders = 2, .storage = 3}, train, train});
    dealers_.pop_front();
    dealers_.emplace_front(ends_.front(), catalog_);
    apply(Decide{RunId{1}, Verdict{train, Outcome::complete, {}, AttemptId{1}, 1, {{10, 1}}}});
    time_ += 500ms;
    dealers_.front().on_tick(true);
    for (unsigned step = 0; step < 1000; ++step) advance();
  }

  // All workers are paused while a train is saved, and the dealer restarts.
  void save_one_in_a_pause() {
    for (unsigned step = 0; step < 50; ++step) advance();
    for (unsigned at = 0; at < kWorkers; ++at) frozen_until_[{Role::client, at}] = time_ + 5s;
    for (unsigned step = 0; step < 50; ++step) advance();
    save_one_as_the_dealer_restarts();
  }

  // The first dealer's link is slow, so the second takes over. It takes office again while the
  // workers' wishes are still queued behind that link.
  void save_twenty_as_a_link_is_slow() {
    for (unsigned step = 0; step < 50; ++step) advance();
    const Beat beat{.period = 10 * kStep};
    const TrainId first = beat.train_at(wall()) + 1;
    apply(StartRun{
        1, {.shape = {1, 1, 1, 1}, .beat = beat, .builders = 2, .storage = 3}, first, first + 19});
    for (unsigned step = 0; step < 50; ++step) advance();
    is_first_deaf_ = true;
    coordinates_ = {false, true};
    for (unsigned number = 0; number < 20; ++number) {
      for (unsigned step = 0; step < 20; ++step) advance();
      apply(Decide{RunId{1},
                   Verdict{first + number, Outcome::complete, {}, AttemptId{1}, 1, {{10, 1}}}});
    }
    coordinates_ = {true};
    for (unsigned step = 0; step < 100; ++step) advance();
    is_first_deaf_ = false;
    for (unsigned step = 0; step < 1000; ++step) advance();
  }

  // The last dealer still reaches the workers, but its catalog stays as it was before the run.
  void cut_off_a_dealer() {
    dealers_.pop_back();
    dealers_.emplace_back(ends_[kControls - 1], stale_catalog_);
    informed_dealers_ = kControls - 1;
  }

  // From now on, all workers but the first die for good at some moment.
  void doom_workers() { are_doomed_ = true; }

  [[nodiscard]] const GroupState& group() const { return seats_.front().group(); }
  std::vector<TrainId> got;
  std::uint64_t told_skipped = 0;

 private:
  struct End final : Host {
    End(World& its_world, NodeId its_id) : world(its_world), id(its_id) {}
    [[nodiscard]] NodeId self() const override { return id; }
    Instant now() override { return world.time_ - world.slept_[id]; }
    WallTime wall() override { return world.wall(); }
    std::uint64_t random() override { return 0; }
    void tick_within(Duration /*wait*/) override {}
    [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
    void offload(Pool /*pool*/, std::function<void()> /*work*/, Done /*done*/) override {}
    void send(NodeId to, const Message& message, Bytes /*payload*/) override {
      world.links_[{id, to}].push_back(message);
    }
    World& world;
    NodeId id;
  };

  [[nodiscard]] WallTime wall() const { return WallTime{time_.time_since_epoch()}; }
  bool one_in(unsigned n) { return random_() % n == 0; }
  bool is_frozen(NodeId node) {
    Instant& until = frozen_until_[node];
    if (unruly_ && one_in(1000)) until = time_ + kStep * (random_() % 250);
    if (unruly_ && are_doomed_ && node.role == Role::client && node.index != 0 &&
        seats_[node.index].is_taking() && one_in(20)) {
      dead_.insert(node);
    }
    if (dead_.contains(node)) return true;
    if (time_ < until) slept_[node] += kStep;
    return time_ < until;
  }

  void apply(const Command& command) {
    catalog_.apply(encode_entry({random_(), {command}}), [this](const Command& applied) {
      for (unsigned at = 0; at < informed_dealers_; ++at) dealers_[at].on_command(applied);
    });
  }

  void advance() {
    time_ += kStep;
    if (unruly_ && one_in(300)) coordinates_ = {one_in(2), one_in(2), one_in(2)};
    for (unsigned at = 0; at < kControls; ++at) {
      if (is_frozen(control_node(at))) continue;
      for (unsigned worker = 0; worker < kWorkers; ++worker) {
        for (const Message& it : arrivals({Role::client, worker}, control_node(at))) {
          dealers_[at].on_wish({Role::client, worker}, std::get<StreamWish>(it));
        }
      }
      dealers_[at].on_tick(coordinates_.at(at));
    }
    for (unsigned at = 0; at < kWorkers; ++at) {
      if (is_frozen({Role::client, at})) continue;
      for (unsigned control = 0; control < kControls; ++control) {
        for (const Message& it : arrivals(control_node(control), {Role::client, at})) {
          seats_[at].on_deal(std::get<StreamDeal>(it));
        }
      }
      work(seats_[at]);
    }
  }

  std::vector<Message> arrivals(NodeId from, NodeId to) {
    if (is_first_deaf_ && to == control_node(0)) return {};
    return one_in(3) ? std::vector<Message>{} : std::exchange(links_[{from, to}], {});
  }

  void work(GroupSeat& seat) {
    seat.on_tick();
    const std::optional<GroupSeat::Dealt> dealt = seat.dealt();
    if (const auto skipped = seat.collect()) {
      TrainKey rest = dealt.value().key;
      do {
        got.push_back(rest.train);
        ++rest.train;
      } while (rest.count != 0 && --rest.count != 0 && !one_in(4));
      if (rest.count != 0) seat.give_back(rest);
      told_skipped += *skipped;
    } else if (dealt && seat.is_asking() && one_in(3)) {
      seat.take();
    } else if (seat.has_joined() && one_in(3)) {
      seat.ask();
    }
  }

  bool is_first_deaf_ = false;
  std::mt19937_64 random_;
  Config config_;
  Catalog catalog_;
  Catalog stale_catalog_;
  unsigned informed_dealers_ = kControls;
  Instant time_{1h};
  bool unruly_ = false;
  bool are_doomed_ = false;
  std::set<NodeId> dead_;
  std::array<bool, kControls> coordinates_{true};
  std::map<NodeId, Instant> frozen_until_;
  std::map<NodeId, Duration> slept_;  // Host::now stands still meanwhile.
  std::map<std::pair<NodeId, NodeId>, std::vector<Message>> links_;
  std::deque<End> ends_;
  std::deque<StreamDealer> dealers_;
  std::deque<GroupSeat> seats_;
};

void expect_each_train_settled_once(World& world) {
  std::ranges::sort(world.got);
  EXPECT_EQ(std::ranges::adjacent_find(world.got), world.got.end());
  EXPECT_EQ(world.got.size(), world.group().taken);
  EXPECT_EQ(world.got.size() + world.group().skipped, kTrains);
  EXPECT_EQ(world.told_skipped + world.group().untold, world.group().skipped);
  EXPECT_EQ(world.group().unconfirmed, 0U);
}

TEST(Dealing, ATrainThatAWorkerTakesAsItDiesCountsAsUnconfirmed) {
  std::uint64_t unconfirmed = 0;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    World world(seed, kLongestStreamLag);
    world.doom_workers();
    world.record();
    EXPECT_EQ(world.got.size() + world.group().skipped + world.group().unconfirmed, kTrains);
    unconfirmed += world.group().unconfirmed;
  }
  EXPECT_GT(unconfirmed, 0U);
}

TEST(Dealing, PatientWorkersGetEachSavedTrainOnceUnderRivalDealers) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    World world(seed, kLongestStreamLag);
    const unsigned lost = world.record();
    expect_each_train_settled_once(world);
    EXPECT_EQ(world.group().skipped, lost);
  }
}

TEST(Dealing, WhatIsGivenBackOfABlockGoesToAnotherOrIsSkipped) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    const bool is_patient = seed % 2 == 0;
    World world(seed, is_patient ? kLongestStreamLag : 200ms);
    const unsigned lost = world.record(8);
    expect_each_train_settled_once(world);
    EXPECT_EQ(world.group().skipped == lost, is_patient);
  }
}

TEST(Dealing, ADealerThatHasNotHeardOfARunDoesNotDropIt) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    World world(seed, kLongestStreamLag);
    world.cut_off_a_dealer();
    world.record();
    expect_each_train_settled_once(world);
  }
}

TEST(Dealing, ADealerThatRestartsSkipsNothingWhileItsWorkersReconnect) {
  World world(0, kLongestStreamLag);
  world.save_one_as_the_dealer_restarts();
  EXPECT_EQ(world.got.size(), 1U);
  EXPECT_EQ(world.group().skipped, 0U);
}

TEST(Dealing, ADealerThatRestartsGivesWorkersTheTrainsOfTheirPause) {
  World world(0, kLongestStreamLag);
  world.save_one_in_a_pause();
  EXPECT_EQ(world.got.size(), 1U);
  EXPECT_EQ(world.group().skipped, 0U);
}

TEST(Dealing, ADealerThatHearsNoWorkerDoesNotGoOnFromItsOwnOldState) {
  World world(1, 60s);
  world.save_twenty_as_a_link_is_slow();
  EXPECT_EQ(world.got.size(), 20);
  EXPECT_EQ(std::set(world.got.begin(), world.got.end()).size(), 20);
  EXPECT_EQ(world.group().taken, 20);
}

TEST(Dealing, WhatWaitsTooLongIsCountedOnce) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    World world(seed, 200ms);
    const unsigned lost = world.record();
    expect_each_train_settled_once(world);
    EXPECT_GT(world.group().skipped, lost);
  }
}

}  // namespace
}  // namespace trainline
