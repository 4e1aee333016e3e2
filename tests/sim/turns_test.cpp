// Twelve modules on twelve storage nodes, none of whose links could take two.

#include "sim/script.h"

namespace trainline::sim {
namespace {

class ModulesByTurns : public Script {
 protected:
  static constexpr unsigned kNodes = 12;
  static constexpr unsigned kTrains = 192;
  static constexpr double kPiecesOnALink = 1.6;  // In each period.

  void SetUp() override {
    Plan plan = small_hall();
    plan.config.detector.shape = {.modules = kNodes, .frames = 4, .rows = 4, .cols = 32};
    plan.config.detector.buffer = 10s;
    plan.config.hall.storage = kNodes;
    plan.config.hall.survive = {1, Domain::node};
    plan.config.hall.trains_per_file = 96;
    plan.config.network.port_queue_bytes = 512;
    plan.network.latency = 100us;
    plan.job_time = 200us;
    hall = &open(plan);
    const auto& sample = start(2);
    rest();
    piece_bytes_ = static_cast<double>(sample.stored_bytes) / 2 / kNodes;
    for (const NodeId node : all(Role::storage)) {
      hall->machine(node).byte_time = from_seconds(0.1 / kPiecesOnALink / piece_bytes_);
    }
  }

  double moved_pieces() {
    double bytes = 0;
    for (const unsigned node : hall->storage_up().members()) {
      bytes += hall->status(storage_node(node)).value("repaired_bytes", 0.0);
    }
    return bytes / piece_bytes_;
  }

  Hall* hall = nullptr;

 private:
  PureNoise noise_;
  double piece_bytes_ = 0;
};

TEST_P(ModulesByTurns, ALostNodesModuleDelaysNoTrainAndIsSealedWhereItLands) {
  const auto& run = start(kTrains);
  hall->power_off(storage_node(5));
  until([&] { return run.all_decided(); });
  const Duration decided = world.now();
  until([&] { return run.finished(); });

  EXPECT_EQ(run.tally.complete, kTrains);
  EXPECT_LT(longest_wait(run), 1500ms);
  EXPECT_LT(world.now() - decided, 1s);
  EXPECT_LT(moved_pieces(), 0.1 * kTrains);
  EXPECT_LT(run.tables.back().revision, kTrains / 2);
  EXPECT_TRUE(reads_back(run));
}

INSTANTIATE_TEST_SUITE_P(Sim, ModulesByTurns, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
