// At high train rates, trains share wake-ups, writes and log entries.

#include "sim/process.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class FastTrains : public Script {
 protected:
  static constexpr unsigned kTrains = 501;  // The run ends inside a group.

  Hall& open_at_a_kilohertz() {
    Plan plan = small_hall();
    plan.config.detector.beat.period = 1ms;
    plan.config.hall.trains_per_file = 256;
    return open(plan);
  }
};

TEST_P(FastTrains, AreAllSavedSoonAndShareLogEntries) {
  Hall& hall = open_at_a_kilohertz();
  const std::uint64_t entries_before = hall.catalog().index();
  const auto& run = start(kTrains);
  until([&] { return run.tally.total() == kTrains; });
  EXPECT_LT(hall.catalog().index() - entries_before, kTrains / 10);
  rest();
  EXPECT_EQ(run.tally.complete, kTrains);
  EXPECT_LT(longest_wait(run), 300ms);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(FastTrains, SurviveACrashOfStorageWhilePiecesWaitToShareAWrite) {
  Hall& hall = open_at_a_kilohertz();
  const auto& run = start(kTrains);
  until_trigger(run.first + 200 + world.random.below(75));
  hall.crash(storage_node(0));
  until([&] { return run.tally.total() == kTrains; });
  EXPECT_EQ(run.tally.complete, kTrains);
}

TEST_P(FastTrains, AreRebuiltBesideARunFasterThanTheyCame) {
  Hall& hall = open_at_a_kilohertz();
  const auto& old = start(3000);
  rest();
  const auto held = [&] {
    std::size_t pieces = 0;
    for (const auto& [name, file] : hall.disks[1].image().files) {
      if (name.range.run == old.id && is_of_train(name.part)) pieces += file.records.size();
    }
    return pieces;
  };
  const std::size_t share = held();
  const auto& beside = start(5000);
  until_trigger(beside.first + 100);
  swap_disk(hall, 1, {}).heal();
  until([&] { return held() != 0; });
  hall.wait(3s);
  EXPECT_GE(held(), share);
  rest();
  EXPECT_EQ(beside.tally.complete, 5000U);
  EXPECT_TRUE(reads_back(old));
}

TEST_P(FastTrains, AreRebuiltThoughAHelperFailsMeanwhile) {
  Hall& hall = open_at_a_kilohertz();
  const auto& run = start(6000);
  rest();
  const std::size_t files = hall.disks[1].image().files.size();
  swap_disk(hall, 1, {}).heal();
  until([&] { return !hall.disks[1].image().files.empty(); });
  hall.wait(world.random.between(0ms, 100ms));
  ASSERT_LT(hall.disks[1].image().files.size(), files);
  suffer(GetParam() % 2 == 0 ? pause(hall, storage_node(0)) : crash(hall, storage_node(0)), 3s);
  rest();
  hall.crash(storage_node(2));
  until([&] { return hall.network.linked(*hall.machine(kClient).process, storage_node(0)); });
  EXPECT_TRUE(reads_back(run));
}

class ManyFastTrains : public Script {};

TEST_P(ManyFastTrains, WaitForStalledStorageWhileBuildersHaveMemory) {
  constexpr unsigned kMany = 32'000;
  Plan plan = small_hall();
  plan.config.detector.beat.period = 500us;
  plan.config.hall.trains_per_file = 2048;
  plan.config.hall.builders = 2;
  plan.config.hall.builder_memory_bytes = Config().hall.builder_memory_bytes;
  plan.config.recovery.patience = Config().recovery.patience;
  Hall& hall = open(plan);
  const auto& run = start(kMany);
  until_trigger(run.first + 200);
  suffer(on_all(hall, Role::storage, pause), 16s);
  until([&] { return run.tally.total() == kMany; });
  EXPECT_EQ(run.tally.complete, kMany);
}

TEST_P(FastTrains, SurviveAPauseOfAFrontend) {
  Hall& hall = open_at_a_kilohertz();
  const auto& run = start(kTrains);
  until_trigger(run.first + 200 + world.random.below(16));
  suffer(pause(hall, frontend_node(0)), 500ms);
  rest();
  EXPECT_EQ(run.tally.complete, kTrains);
}

// In these, the buffers get so full that new blocks wait in the front-ends.
TEST_P(FastTrains, SurviveAPauseOfAllBuildersThatNearlyFillsTheBuffers) {
  Hall& hall = open_at_a_kilohertz();
  const auto& run = start(2500);
  until_trigger(run.first + 100);
  suffer(on_all(hall, Role::builder, pause), 1600ms);
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 2500U);
}

TEST_P(FastTrains, ThatHaveQueuedAreOfferedWithoutModule0) {
  Hall& hall = open_at_a_kilohertz();
  const auto& run = start(1700);
  until_trigger(run.first);
  const Fault stall = on_all(hall, Role::builder, pause);
  hall.crash(frontend_node(0));
  suffer(stall, 1800ms);
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.lost, 0U);
  EXPECT_EQ(run.missing_by_module[1] + run.missing_by_module[2], 0U);
}

TEST_P(FastTrains, ThatWereShedUnaskedGetTheirReasonAndLeaveNothingBehind) {
  Hall& hall = open_at_a_kilohertz();
  const auto& run = start(20'000);
  until_trigger(run.first + 100);
  const Fault stall = on_all(hall, Role::builder, pause);
  hall.wait(4s);
  ASSERT_EQ(hall.await(hall.client().stop(), kLimit).value().result, Reply::Result::done);
  suffer(stall, 200ms);
  rest();
  EXPECT_GT(run.tally.lost, 1500U);
  EXPECT_GT(run.tally.complete, 1500U);
  for (TrainId train = run.first; train <= run.last.value(); ++train) {
    ASSERT_NE(row(run, train).reason, Reason::not_read_out);
  }
  for (const NodeId node : all(Role::frontend)) {
    EXPECT_EQ(hall.status(node)["free_slots"], hall.status(node)["slots"]);
  }
}

INSTANTIATE_TEST_SUITE_P(Sim, FastTrains, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Sim, ManyFastTrains, testing::Values(0));

}  // namespace
}  // namespace trainline::sim
