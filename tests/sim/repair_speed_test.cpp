// Repair beside a run uses what the run leaves of the storage links, and no more.

#include "sim/script.h"

namespace trainline::sim {
namespace {

class RepairSpeed : public Script {
 protected:
  static constexpr unsigned kEmptied = 2;
  static constexpr unsigned kStored = 256;

  // `load` is the part of a storage node's link that a run takes.
  void expect_spare_bandwidth_used(double load) {
    Plan plan = small_hall();
    plan.config.detector.shape = {.modules = 8, .frames = 4, .rows = 16, .cols = 32};
    plan.config.hall.storage = 5;
    plan.config.hall.trains_per_file = kStored;
    plan.config.network.port_queue_bytes = 512;  // Scaled down with the frames.
    plan.config.recovery.scrub_bytes_per_s = 0;
    plan.network.latency = 100us;
    plan.job_time = 200us;
    Hall& hall = open(plan);
    const auto& old = start(kStored);
    rest();
    const auto held = [&] {
      double bytes = 0;
      for (const auto& [name, file] : hall.disks[kEmptied].image().files) {
        if (raw(name.range.run) > 2 || !is_of_train(name.part)) continue;
        for (const auto& [key, record] : file.records) bytes += record.piece.info.digest.size;
      }
      return bytes;
    };
    const double link = held() / to_seconds(kStored * old.settings.beat.period) / load;
    for (const NodeId node : all(Role::storage)) {
      hall.machine(node).byte_time = from_seconds(1 / link);
    }
    // A run's first trains meet what repair had begun at full speed.
    const auto slowest = [&](const trainline::Run& run) {
      Duration longest{};
      for (TrainId train = run.first + 50; train <= run.last.value(); ++train) {
        longest = std::max(longest, hall.checker.trains().at({run.id, train}).committed -
                                        run.settings.beat.trigger_of(train));
      }
      return to_seconds(longest);
    };
    const auto& alone = start(100);
    rest();
    hall.wait(10s);  // A node that restarts sooner is left out of the next run at first.

    swap_disk(hall, kEmptied, {}).heal();
    hall.wait(1500ms);
    const auto& beside = start(100);
    hall.wait(2s);
    const double before = held();
    hall.wait(8s);
    EXPECT_GT((held() - before) / 8 / (link * (1 - load)), 0.7);
    until([&] { return beside.all_decided(); });
    EXPECT_LT(slowest(beside), 1.25 * slowest(alone));
    EXPECT_EQ(beside.tally.complete, 100U);
  }
};

TEST_P(RepairSpeed, AtHalfLoad) { expect_spare_bandwidth_used(0.5); }

TEST_P(RepairSpeed, RangesThatHaveLostMostNodesGoFirst) {
  Plan plan = small_hall();
  plan.config.hall.storage = 6;
  plan.config.hall.survive = {2, Domain::node};
  Hall& hall = open(plan);
  const Fault away = crash(hall, storage_node(5));
  hall.wait(6s);
  const auto& older = start(64);
  rest();
  suffer(away, 0s);
  hall.wait(20s);
  const auto& newer = start(64);
  rest();
  ASSERT_FALSE(older.placement(0)->nodes.contains(5));
  ASSERT_TRUE(newer.placement(0)->nodes.contains(5));

  hall.crash(storage_node(5));
  hall.crash(storage_node(4));
  const auto has_moved = [](const auto& entry) { return !entry.second.nodes.contains(4); };
  until([&] { return std::ranges::all_of(newer.placements, has_moved); });
  EXPECT_FALSE(std::ranges::all_of(older.placements, has_moved));
  rest();
}

INSTANTIATE_TEST_SUITE_P(Sim, RepairSpeed, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
