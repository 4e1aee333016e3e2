// Halls on links like 10 GbE, in which a storage node works but cannot keep up.

#include <set>

#include "sim/limps.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr unsigned kTrains = 400;
constexpr unsigned kLame = 3;

class LimpingStorage : public Script {
 protected:
  // `used` is the part of a storage node's port that a piece of every train takes.
  void open_capped(unsigned storage, double used = 0.3) {
    Plan plan = small_hall();
    plan.config.detector.shape = {.modules = 16, .frames = 4, .rows = 16, .cols = 32};
    const std::uint64_t train_bytes = plan.config.detector.shape.train_bytes();
    plan.config.hall.builders = 40;
    plan.config.hall.storage = storage;
    plan.config.hall.survive = {1, Domain::node};  // What the links are sized for.
    plan.config.hall.trains_per_file = 128;
    plan.config.hall.builder_memory_bytes = 20 * train_bytes;
    plan.config.hall.storage_memory_bytes = 20 * train_bytes;
    plan.config.network.port_queue_bytes = 2048;
    plan.network.latency = 100us;
    plan.job_time = 200us;
    hall = &open(plan);

    const auto& sample = start(2);
    rest();
    piece_time_ = plan.config.detector.beat.period * 2 * 16 / sample.stored_bytes;
    for (const NodeId node : hall->config.nodes()) {
      hall->machine(node).byte_time = from_seconds(to_seconds(piece_time_) * used);
    }
    share_ = (storage == 8 ? 19.0 : 17.0) / storage;
  }
  // What a byte takes at this part of the speed that the node's share needs.
  [[nodiscard]] Duration at(double part) const {
    return from_seconds(to_seconds(piece_time_) / share_ / part);
  }

  // 18 nodes whose links differ by up to 15% either way. The largest module and parity are 1.3
  // times an average piece, so 17 nodes have about 10% more than a train with two rows of parity
  // needs.
  void open_uneven() {
    open_capped(18);
    std::vector<double> speeds;
    for (unsigned node = 0; node < 18; ++node) speeds.push_back(0.85 + 0.3 * node / 17);
    for (unsigned node = 0; node < 18; ++node) {
      std::swap(speeds[node], speeds[node + world.random.below(18 - node)]);
      const double pieces = speeds[node] * 1.27;
      hall->machine(storage_node(node)).byte_time = at(pieces / share_);
    }
  }

  // Records through the fault, which is never mended.
  void record_with(const std::function<Fault()>& fault) {
    run = &start(kTrains);
    until_trigger(run->first + 40);
    fault_ = fault();
    hall->wait(5s);
    complaints = warnings(Role::control);
    until([&] {
      ever_relieved = ever_relieved | run->tables.back().relieved;
      for (const auto& [node, limp] : run->tables.back().limping) causes_.insert(limp);
      return run->all_decided();
    });
    const Duration ended = world.now();
    until([&] { return run->finished(); });
    sealing = world.now() - ended;
    if (std::getenv("TRAINLINE_FIGURES") != nullptr) {
      fmt::print(
          "slowest {:.2f} s, 5th {:.2f} s, median {:.2f} s, sealed after {:.1f} s, moved {:.1f} "
          "pieces, {} tables, {} relieved\n",
          to_seconds(waits().back()), to_seconds(waits().at(kTrains - 5)),
          to_seconds(waits().at(kTrains / 2)), to_seconds(sealing), moved_pieces(),
          run->tables.back().revision, ever_relieved.size());
    }
    EXPECT_EQ(run->tally.complete, kTrains);
  }

  void expect_little_cost(const std::string& cause) {
    const Duration median = waits().at(kTrains / 2);
    EXPECT_LT(median, 900ms);
    EXPECT_LT(waits().at(kTrains * 98 / 100), 2 * median);
    EXPECT_LT(waits().back(), 2500ms);
    EXPECT_LT(sealing, 3s);
    EXPECT_LT(moved_pieces(), 3 * 10 * share_);
    EXPECT_EQ(complaints, "storage-3 cannot take its share, because of a " + cause + "\n");
    EXPECT_LE(causes_.size(), 1U);
    mend();
  }
  // The slowest two of the others cannot take a large piece of every train.
  void expect_no_spread() {
    EXPECT_LE(ever_relieved.size(), 3U);
    EXPECT_LT(waits().at(kTrains / 2), 2s);
    mend();
  }
  void mend() {
    fault_.heal();
    rest();
    EXPECT_TRUE(reads_back(*run));
  }

  std::set<std::string> named_until_the_end() {
    std::set<std::string> named;
    until([&] {
      if (run->tables.empty()) return false;
      for (const auto& [node, limp] : run->tables.back().limping) {
        named.insert(fmt::format("{}: {}", node, limp_name(limp)));
      }
      return run->all_decided();
    });
    return named;
  }

  // From trigger to verdict, rising.
  std::vector<Duration> waits() {
    std::vector<Duration> all;
    for (TrainId train = run->first; train <= run->last.value(); ++train) {
      all.push_back(hall->checker.trains().at({run->id, train}).committed -
                    run->settings.beat.trigger_of(train));
    }
    std::ranges::sort(all);
    return all;
  }
  double moved_pieces() {
    double bytes = 0;
    for (const unsigned node : hall->storage_up().members()) {
      bytes += hall->status(storage_node(node)).value("repaired_bytes", 0.0);
    }
    return bytes * 16 * kTrains / static_cast<double>(run->stored_bytes);
  }
  // How many pieces the node got of each of these trains.
  double load_of(unsigned node, TrainId first, unsigned trains) {
    double pieces = 0;
    for (TrainId train = first; train < first + trains; ++train) {
      const Layout& layout = verdict(*run, train).layout;
      pieces += static_cast<double>(std::ranges::count(layout.modules, node) +
                                    std::ranges::count(layout.parity, node));
    }
    return pieces / trains;
  }

  Hall* hall = nullptr;
  const trainline::Run* run = nullptr;
  std::string complaints;    // The coordinator's, 5 s into the fault.
  StorageSet ever_relieved;  // From then on.
  Duration sealing{};

 private:
  Duration piece_time_{};  // For each byte, if one piece takes a whole period.
  double share_ = 0;
  Fault fault_;
  std::set<Limp> causes_;  // All that the table has given, from 5 s into the fault.
};

TEST_P(LimpingStorage, AHealthyHallBlamesNobodyAndMovesNothing) {
  open_capped(8);
  record_with([] { return Fault{}; });
  EXPECT_EQ(complaints, "");
  EXPECT_EQ(moved_pieces(), 0);
  EXPECT_EQ(run->tables.back().revision, 1U);
}

// The coordinator hears from builders before it hears from the last storage node.
TEST_P(LimpingStorage, NoNodeIsRelievedBecauseTheCoordinatorWasAway) {
  Hall& small = open(small_hall());
  const auto& recording = start(100);
  until_trigger(recording.first + 10);
  suffer(crash(small, control_node(0)), 1500ms);
  small.wait(2s);
  EXPECT_TRUE(recording.tables.back().relieved.empty());
  suffer(isolate(small, control_node(0), Way::both), 1500ms);
  small.wait(2s);
  EXPECT_TRUE(recording.tables.back().relieved.empty());
}

TEST_P(LimpingStorage, NoNodeIsRelievedBecauseAllStalled) {
  Hall& small = open(small_hall());
  const auto& recording = start(100);
  until_trigger(recording.first + 10);
  for (const NodeId node : all(Role::storage)) small.pause(node);
  small.wait(2s);
  for (const NodeId node : all(Role::storage)) small.resume(node);
  small.wait(1s);
  EXPECT_TRUE(recording.tables.back().relieved.empty());
}

TEST_P(LimpingStorage, ADeadNodeCostsNoTrain) {
  open_capped(8);
  record_with([&] { return crash(*hall, storage_node(kLame)); });
  mend();
}

// The links have little to spare, so the others are far from done with a share when its node
// returns.
TEST_P(LimpingStorage, NodesThatDieInTurnLeaveNoSealingBehind) {
  open_capped(8);
  run = &start(600);
  until_trigger(run->first + 110);
  for (const unsigned node : {1U, 6U, 4U}) {
    suffer(crash(*hall, storage_node(node)), 9s);
    EXPECT_THAT(warnings(Role::storage), Not(HasSubstr("cannot complete")));
    hall->wait(3s);
  }
  hall->wait(5s);
  for (const unsigned range : {0U, 1U, 2U}) EXPECT_TRUE(run->placement(range)->sealed) << range;
  rest();
  EXPECT_EQ(run->tally.complete, 600U);
}

TEST_P(LimpingStorage, ASlowLinkCostsLittle) {
  open_capped(8);
  const double part = std::array{0.9, 0.75, 0.5, 0.25, 0.05}.at(GetParam() % 5);
  record_with([&] { return narrow_link(*hall, kLame, at(part)); });
  expect_little_cost("slow link");
}

TEST_P(LimpingStorage, ASlowDiskCostsLittle) {
  open_capped(8);
  const double part = std::array{0.9, 0.75, 0.5, 0.25, 0.05}.at(GetParam() % 5);
  record_with([&] { return narrow_disk(*hall, kLame, at(part)); });
  expect_little_cost("slow disk");
}

TEST_P(LimpingStorage, ASpareNodeTakesTheSlowOnesModule) {
  open_capped(18);
  const double part = std::array{0.9, 0.75, 0.5, 0.25, 0.05}.at(GetParam() % 5);
  record_with([&] { return narrow_link(*hall, kLame, at(part)); });
  EXPECT_EQ(verdict(*run, *run->last).layout.parity.size(), 1U);
  expect_little_cost("slow link");
}

TEST_P(LimpingStorage, ShortPausesCostLittle) {
  open_capped(8);
  record_with([&] {
    return recurring(
        *hall, [&] { return pause(*hall, storage_node(kLame)); }, 200ms, 300ms);
  });
  expect_little_cost("process that keeps pausing");
}

TEST_P(LimpingStorage, AFlappingLinkCostsLittle) {
  open_capped(8);
  record_with([&] {
    return recurring(
        *hall, [&] { return isolate(*hall, storage_node(kLame), Way::both); }, 2s, 3s);
  });
  expect_little_cost("slow link");
}

// The other six have 18 places for 19 pieces, and with four rows of parity their links would not
// do.
TEST_P(LimpingStorage, TwoSlowNodesEachCarryAPart) {
  open_capped(8);
  record_with([&] {
    const std::array both{narrow_link(*hall, kLame, at(0.6)), narrow_link(*hall, 6, at(0.6))};
    return Fault{[both] {
      for (const Fault& fault : both) fault.heal();
    }};
  });
  EXPECT_GT(load_of(kLame, *run->last - 100, 100), 0.4);
  EXPECT_GT(load_of(6, *run->last - 100, 100), 0.4);
  EXPECT_LT(waits().at(kTrains / 10), 1200ms);  // It has caught up.
  EXPECT_LT(sealing, 3s);
  mend();
}

TEST_P(LimpingStorage, TwoSlowDisksAreNeverCalledSlowLinks) {
  open_capped(8);
  run = &start(kTrains);
  until_trigger(run->first + 20);
  const double part = std::array{0.6, 0.8, 0.3}.at(GetParam() % 3);
  const std::array both{narrow_disk(*hall, kLame, at(part)), narrow_disk(*hall, 6, at(part))};
  EXPECT_THAT(named_until_the_end(), testing::ElementsAre("3: slow disk", "6: slow disk"));
  for (const Fault& fault : both) fault.heal();
  rest();
}

TEST_P(LimpingStorage, ALinkThatStumbledOnceIsNotCalledSlowAfterwards) {
  open_capped(GetParam() % 2 == 0 ? 8 : 18);
  run = &start(200);
  until_trigger(run->first + 2);
  suffer(narrow_link(*hall, kLame, at(0.3)), 400ms);
  EXPECT_THAT(named_until_the_end(), testing::IsEmpty());
  rest();
}

TEST_P(LimpingStorage, NoLinkIsBlamedForADiskThatIsSlowAtTimes) {
  open_capped(8);
  run = &start(300);
  until_trigger(run->first + 20);
  const Fault fault = recurring(
      *hall, [&] { return narrow_disk(*hall, kLame, at(0.2)); }, 700ms, 1500ms);
  EXPECT_THAT(named_until_the_end(), testing::Each("3: slow disk"));
  fault.heal();
  rest();
}

TEST_P(LimpingStorage, NoLinkIsBlamedForLongPauses) {
  open_capped(8);
  run = &start(200);
  until_trigger(run->first + 20);
  const Fault fault = recurring(
      *hall, [&] { return pause(*hall, storage_node(kLame)); }, 2s, 5s);
  EXPECT_THAT(named_until_the_end(), testing::Each("3: process that keeps pausing"));
  fault.heal();
  rest();
}

// Each link can take one piece of every train and some parity, but not two pieces.
TEST_P(LimpingStorage, NoSoundNodeIsGivenMoreThanItCanTake) {
  open_capped(18);
  for (const NodeId node : all(Role::storage)) hall->machine(node).byte_time = at(1.5);
  record_with([&] {
    const Fault dead = crash(*hall, storage_node(kLame));
    const Fault slow = narrow_link(*hall, 6, at(0.8));
    suffer(narrow_link(*hall, 9, at(0.5)), 2s);
    return Fault{[dead, slow] {
      dead.heal();
      slow.heal();
    }};
  });
  for (unsigned node = 0; node < 18; ++node) {
    EXPECT_LT(load_of(node, run->first + 160, 90), 1.4) << "storage-" << node;
  }
  mend();
}

TEST_P(LimpingStorage, ReliefDoesNotSpreadFromASlowLinkAmongUnevenNodes) {
  open_uneven();
  record_with([&] { return narrow_link(*hall, kLame, at(0.75)); });
  expect_no_spread();
}

TEST_P(LimpingStorage, ReliefDoesNotSpreadFromADeadNodeAmongUnevenNodes) {
  open_uneven();
  record_with([&] { return crash(*hall, storage_node(kLame)); });
  expect_no_spread();
}

TEST_P(LimpingStorage, ANodeThatRecoversTakesItsShareAgain) {
  open_capped(8);
  run = &start(kTrains);
  until_trigger(run->first + 20);
  suffer(narrow_link(*hall, kLame, at(0.25)), 5s);
  EXPECT_THAT(warnings(Role::storage), HasSubstr("slow link"));
  until([&] { return run->all_decided(); });
  EXPECT_THAT(warnings(Role::storage), Not(HasSubstr("slow link")));
  EXPECT_EQ(load_of(kLame, run->first + 40, 30), 0);
  EXPECT_GE(load_of(kLame, run->first + 256, 128), 2.3);
  EXPECT_EQ(run->tally.complete, kTrains);
  rest();
}

// The others then take in far more than a share, which is no measure for its trial.
TEST_P(LimpingStorage, SoDoesOneWhoseReliefCalledForMoreParity) {
  open_capped(GetParam() % 2 == 0 ? 3 : 4, 0.02);
  run = &start(kTrains);
  until_trigger(run->first + 20);
  const Fault fault = narrow_link(*hall, 1, at(0.25));
  until([&] { return run->tables.back().relieved.contains(1); });
  fault.heal();
  until([&] { return run->all_decided(); });
  EXPECT_GT(load_of(1, run->first + 256, 128), 5);
  EXPECT_EQ(run->tally.complete, kTrains);
  rest();
}

// With so little to carry they mostly wait for builders, and seem slower than they are.
TEST_P(LimpingStorage, NodesThatRecoverWhileTheyCarryAPartTakeTheirShareAgain) {
  open_capped(8);
  run = &start(kTrains);
  until_trigger(run->first + 20);
  const Fault other = narrow_link(*hall, 6, at(0.3));
  suffer(narrow_link(*hall, kLame, at(0.3)), 4s);
  other.heal();
  until([&] { return run->all_decided(); });
  EXPECT_EQ(run->tables.back().relieved, StorageSet{});
  EXPECT_EQ(run->tally.complete, kTrains);
  rest();
}

TEST_P(LimpingStorage, WithoutControlNodesBuildersParkByThemselves) {
  open_capped(8);
  run = &start(100);
  until_trigger(run->first + 10);
  const Fault lame = narrow_link(*hall, kLame, at(0.05));
  suffer(on_all(*hall, Role::control, crash), 10s);
  until([&] { return run->all_decided(); });
  EXPECT_EQ(run->tally.complete, 100U);
  lame.heal();
  rest();
}

TEST_P(LimpingStorage, SlowBuildersPutNoStorageNodeUnderSuspicion) {
  open_capped(8, 0.15);
  record_with([&] {
    for (const unsigned builder : {2U, 7U}) hall->machine(builder_node(builder)).byte_time *= 8;
    return Fault{};
  });
  EXPECT_EQ(complaints, "");
  EXPECT_EQ(run->tables.back().revision, 1U);
}

INSTANTIATE_TEST_SUITE_P(Sim, LimpingStorage, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
