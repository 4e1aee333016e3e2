// The nodes that have a train's pieces share the work of rebuilding the lost ones.

#include <ranges>

#include "sim/script.h"

namespace trainline::sim {
namespace {

class Rebuilding : public Script {
 protected:
  static constexpr NodeId kLost = storage_node(0);
  static constexpr unsigned kTrains = 70;
  static constexpr unsigned kModules = 16;

  // A finished run in the real hall's layout. From then on, pieces are counted as they arrive.
  const trainline::Run& record(unsigned trains = kTrains, unsigned storage = 8) {
    Plan plan = small_hall();
    plan.config.detector.shape.modules = kModules;
    plan.config.hall.storage = storage;
    plan.config.hall.trains_per_file = 256;
    plan.config.network.port_queue_bytes = 1024;  // Scaled down with the frames.
    plan.byte_time = 100us;
    hall = &open(plan);
    const auto& run = start(trains);
    rest();
    hall->network.tap = [this](NodeId from, NodeId to, const Message& message) {
      if (const auto* offer = std::get_if<PieceOffer>(&message); offer != nullptr && from != to) {
        const std::tuple transfer(from, to, offer->info.key);
        if (sliced_.erase(transfer) == 0) ++taken_in[to];
        if (!offer->whole) sliced_.insert(transfer);
      }
      if (std::holds_alternative<RebuildRequest>(message)) ++orders;
      return passes(to, message);
    };
    return run;
  }
  void refill() { suffer(swap_disk(*hall, kLost.index, {}), 100ms); }
  bool is_refilled() {
    const nlohmann::json status = hall->status(kLost);
    return status["repaired_bytes"] > 0 && status["ranges_to_check"] == 0;
  }
  [[nodiscard]] unsigned most_taken_in() const {
    return std::ranges::max(taken_in | std::views::values);
  }

  Hall* hall = nullptr;
  std::map<NodeId, unsigned> taken_in;
  unsigned orders = 0;
  std::function<bool(NodeId, const Message&)> passes = [](NodeId, const Message&) { return true; };

 private:
  std::set<std::tuple<NodeId, NodeId, PieceKey>> sliced_;  // Their next offer is of the same piece.
};

TEST_P(Rebuilding, IsNotNeededByAReaderWhosePiecesWaitLongForTheirTurn) {
  const auto& run = record();
  const Duration began = world.now();
  EXPECT_TRUE(reads_back(run));
  EXPECT_GT(world.now() - began, 10s);
  EXPECT_EQ(most_taken_in(), kTrains * kModules + 1);  // And the ledger.
}

// A spare node takes over a module late in the range, and offers those pieces at once.
TEST_P(Rebuilding, IsNotNeededByAReaderThatIsSlowToComeToANode) {
  record(3, 18);
  const auto& run = start(kTrains);
  until_trigger(run.first + kTrains / 2);
  const Fault fault = crash(*hall, kLost);
  until([&] { return run.finished(); });
  hall->machine(kClient).byte_time = 400us;
  EXPECT_TRUE(reads_back(run));
  EXPECT_EQ(taken_in[kClient], kTrains * kModules + 1);
  suffer(fault, 1s);
  rest();
}

TEST_P(Rebuilding, IsNotHeldUpByAReaderOnASlowLink) {
  const auto& run = record();
  hall->machine(kClient).byte_time = 1ms;
  const auto reading = hall->client().read_back(run.id);
  hall->wait(1s);
  const Duration began = world.now();
  refill();
  until([&] { return is_refilled(); });
  EXPECT_LT(to_seconds(world.now() - began), 8);
  EXPECT_FALSE(reading->has_value());
}

TEST_P(Rebuilding, AnEmptyNodeTakesInOnlyWhatItStores) {
  const auto& run = record();
  refill();
  rest();
  EXPECT_EQ(orders, kTrains);
  EXPECT_LT(most_taken_in(), kTrains * 5 / 2);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Rebuilding, TheHeirsOfADeadNodeShareOneRebuildOfEachTrain) {
  const auto& run = record();
  const Fault fault = crash(*hall, kLost);
  until([&] { return run.placement(0)->version == 2 && run.placement(0)->settled(); });
  unsigned total = 0;
  for (const auto& [node, pieces] : taken_in) total += pieces;
  EXPECT_LT(total, kTrains * kModules * 3 / 2);
  EXPECT_LT(most_taken_in(), kTrains * 5);
  EXPECT_TRUE(reads_back(run));
  suffer(fault, 1s);
  rest();
}

TEST_P(Rebuilding, OfOldRunsDoesNotKeepANewOneFromClosing) {
  record();
  hall->network.tap = nullptr;
  for (unsigned old = 0; old < 4; ++old) {
    start(kTrains * 3);
    rest();
  }
  const auto& run = start(kTrains * 2);
  until_trigger(run.first + kTrains / 2);
  const Fault fault = crash(*hall, kLost);
  until([&] { return run.all_decided(); });
  const Duration decided = world.now();
  until([&] { return run.finished(); });
  EXPECT_LT(to_seconds(world.now() - decided), 20);  // The whole repair takes twice that.
  suffer(fault, 1s);
  hall->await_rest(2 * kLimit);
}

TEST_P(Rebuilding, GoesOnWhenAHelperIgnoresItsOrders) {
  const auto& run = record();
  passes = [](NodeId to, const Message& message) {
    return to != storage_node(4) || !std::holds_alternative<RebuildRequest>(message);
  };
  refill();
  rest();
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Rebuilding, GoesOnWhenAHelperCannotReachAnotherNode) {
  const auto& run = record();
  const Fault fault = cut(*hall, storage_node(4), {storage_node(5)}, Way::both);
  refill();
  until([&] { return is_refilled(); });
  suffer(fault, 1s);
  rest();
  EXPECT_TRUE(reads_back(run));
}

INSTANTIATE_TEST_SUITE_P(Sim, Rebuilding, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
