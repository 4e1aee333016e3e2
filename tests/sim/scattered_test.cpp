// Eight modules on eight storage nodes, with links that take long over gathering a module.

#include "catalog/ledger_copies.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class Scattered : public Script {
 protected:
  static constexpr unsigned kNodes = 8;
  static constexpr unsigned kTrains = 96;

  void SetUp() override {
    Plan plan = small_hall();
    plan.config.detector.shape = {.modules = kNodes, .frames = 4, .rows = 4, .cols = 32};
    plan.config.detector.buffer = 10s;
    plan.config.hall.storage = kNodes;
    plan.config.hall.storage_memory_bytes = 3 * plan.config.detector.shape.train_bytes();
    plan.config.hall.trains_per_file = kTrains;
    plan.config.network.port_queue_bytes = 512;
    plan.job_time = 200us;
    hall = &open(plan);
    const auto& sample = start(2);
    rest();
    const double piece_bytes = static_cast<double>(sample.stored_bytes) / 2 / kNodes;
    for (const NodeId node : all(Role::storage)) {
      hall->machine(node).byte_time = from_seconds(0.04 / piece_bytes);
    }
  }

  // Each node ignores every fourth train, so those pieces are parked, and none is relieved.
  const trainline::Run& record_with_parking() {
    hall->network.tap = [](NodeId from, NodeId to, const Message& message) {
      const auto* offer = std::get_if<PieceOffer>(&message);
      return offer == nullptr || from.role != Role::builder ||
             raw(offer->info.key.train) % 4 != to.index % 4;
    };
    const auto& run = start(kTrains);
    until([&] { return run.all_decided(); });
    hall->network.tap = nullptr;
    return run;
  }

  static bool lies_scattered(const trainline::Run& run) {
    const Placement& placement = *run.placement(0);
    return !(placement.former ? placement.former->scattered : placement.scattered).empty();
  }

  Hall* hall = nullptr;

 private:
  PureNoise noise_;
};

// At rest, the checker wants every module's trains in order in HDF5 files.
TEST_P(Scattered, ModulesAreSealedAtOnceAndGatheredLater) {
  const auto& run = record_with_parking();
  const Duration decided = world.now();
  until([&] { return run.finished(); });
  EXPECT_LT(world.now() - decided, 300ms);
  EXPECT_TRUE(lies_scattered(run));
  EXPECT_TRUE(reads_back(run));
  rest();
  EXPECT_FALSE(lies_scattered(run));
  EXPECT_EQ(run.tally.complete, kTrains);
}

TEST_P(Scattered, ModulesSurviveTheLossOfAnyNodeBeforeTheyAreGathered) {
  const auto& run = record_with_parking();
  until([&] { return run.finished(); });
  ASSERT_TRUE(lies_scattered(run));
  const Fault loss = swap_disk(*hall, world.random.below(kNodes), {});
  EXPECT_TRUE(reads_back(run));
  suffer(loss, 1s);
  rest();
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Scattered, ACostlyLedgerHasSixCopiesThroughTheLossOfAHolder) {
  const auto& run = start(10);
  rest();
  const auto copies = [&] {
    return std::ranges::count_if(hall->storage_up().members(), [&](unsigned node) {
      return hall->disks[node].intact(ledger_key({run.id, 0})) != nullptr;
    });
  };
  EXPECT_EQ(copies(), 6);
  const unsigned holder = ledger_holders(run, *run.placement(0)).lowest();
  hall->power_off(storage_node(holder));
  until([&] { return !run.placement(0)->depends_on(holder); });
  EXPECT_EQ(copies(), 6);
  EXPECT_TRUE(reads_back(run));
}

INSTANTIATE_TEST_SUITE_P(Sim, Scattered, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
