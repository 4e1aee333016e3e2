// A run that fills the disks must leave room to move its parked pieces, or it cannot be sealed.

#include "sim/full_disks.h"

#include "sim/script.h"

namespace trainline::sim {
namespace {

class FullDisks : public Script {
 protected:
  void shrink_unevenly(Hall& hall) {
    Random& random = world.random;
    shrink_disks(hall);
    const unsigned spread = random.pick({0U, 100U, 400U});
    for (Disk& disk : hall.disks) {
      const std::uint64_t room = *disk.capacity - disk.used_bytes() - reserve_of(hall.config);
      *disk.capacity += room * random.between(0, spread) / 100;
    }
    hall.wait(1s);
  }
  void expect_sealed_without_loss(Hall& hall, const trainline::Run& run) {
    EXPECT_TRUE(hall.await([&] { return run.finished(); }, kLimit));
    EXPECT_EQ(run.end_cause, EndCause::storage_full);
    EXPECT_EQ(run.tally.complete, run.tally.total());
  }
};

TEST_P(FullDisks, ANodeThatWasAwayKeepsRoomForItsParkedPieces) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = 1;
  plan.config.hall.trains_per_file = 256;
  Hall& hall = open(plan);
  shrink_disks(hall);
  const trainline::Run& run = start(StartRequest{});
  suffer(crash(hall, storage_node(0)), 1500ms);
  hall.wait(200ms);
  suffer(crash(hall, storage_node(0)), 1500ms);
  expect_sealed_without_loss(hall, run);
}

TEST_P(FullDisks, NodesThatFillOneAfterAnotherLeaveRoomToSeal) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = 2;
  plan.config.hall.storage = 8;
  plan.config.hall.trains_per_file = 64;
  Hall& hall = open(plan);
  for (unsigned round = 0; round < 8; ++round) {
    shrink_disks(hall);
    expect_sealed_without_loss(hall, start(StartRequest{}));
    for (Disk& disk : hall.disks) disk.capacity.reset();
    rest();
  }
}

TEST_P(FullDisks, AModuleThatHasBeenOnMoreNodesThanItHasFilesIsSealed) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = 1;
  plan.config.hall.storage = 9;
  plan.config.hall.trains_per_file = 256;
  Hall& hall = open(plan);
  for (unsigned round = 0; round < 4; ++round) {
    shrink_disks(hall);
    expect_sealed_without_loss(hall, start(StartRequest{}));
    for (Disk& disk : hall.disks) disk.capacity.reset();
    rest();
  }
}

TEST_P(FullDisks, NodesThatWereJustFullTakeTheirShareOfTheNextRun) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = world.random.between(1, 3);
  plan.config.hall.storage = world.random.between(3, 9);
  plan.config.hall.trains_per_file = world.random.pick({4U, 8U, 256U});
  Hall& hall = open(plan);
  Schedule schedule(hall);
  for (unsigned round = 0; round < 3; ++round) {
    record_until_full(hall, schedule, false);
    rest();
  }
}

TEST_P(FullDisks, SealingThatHasFallenBehindIsLeftItsRoom) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = 1;
  plan.config.detector.beat.period = 20ms;
  plan.config.hall.storage = 5;
  plan.config.hall.trains_per_file = 1;
  plan.job_time = 40ms;
  Hall& hall = open(plan);
  shrink_disks(hall);
  expect_sealed_without_loss(hall, start(StartRequest{}));
  EXPECT_FALSE(std::ranges::any_of(hall.disks, &Disk::ran_out));
}

using MovingModules = FullDisks;

TEST_P(MovingModules, AreSealedOnFullDisksAtAnyRate) {
  Plan plan = small_hall();
  Random& random = world.random;
  plan.config.detector.shape.modules = random.pick({1U, 1U, 2U, 3U});
  plan.config.detector.beat.period = random.pick<Duration>({20ms, 50ms, 100ms, 200ms});
  plan.config.hall.storage = random.between(5, 20);
  plan.config.hall.trains_per_file = random.pick({32U, 256U, 256U, 1000U});
  plan.network.one_host = random.percent(25);
  plan.job_time = random.pick<Duration>({200us, 2ms, 10ms});
  plan.log.latency = random.pick<Duration>({1ms, 5ms, 20ms});
  const bool pauses = random.percent(50);
  SCOPED_TRACE(pauses ? "with pauses" : "with no fault");
  SCOPED_TRACE(fmt::format("{} modules on {} nodes, every {} ms, {} trains a file",
                           plan.config.detector.shape.modules, plan.config.hall.storage,
                           plan.config.detector.beat.period / 1ms,
                           plan.config.hall.trains_per_file));
  Hall& hall = open(plan);
  shrink_unevenly(hall);
  const trainline::Run& run = start(StartRequest{});
  while (pauses && !run.last && !world.failed()) {
    hall.wait(random.between(1s, 3s));
    if (run.last || run.tables.empty()) break;
    suffer(pause(hall, storage_node(run.tables.back().modules[0])), 1s);
  }
  expect_sealed_without_loss(hall, run);
}

using CrowdedNodes = FullDisks;

TEST_P(CrowdedNodes, ThatKeepPausingLeaveRoomToSeal) {
  Plan plan = small_hall();
  Random& random = world.random;
  plan.config.hall.storage = random.between(3, 6);
  plan.config.detector.shape.modules = plan.config.hall.storage + random.between(1, 12);
  plan.config.detector.beat.period = random.pick<Duration>({20ms, 50ms, 100ms, 200ms});
  plan.config.hall.trains_per_file = random.pick({32U, 256U, 256U, 1000U});
  plan.job_time = random.pick<Duration>({200us, 2ms, 10ms});
  SCOPED_TRACE(fmt::format("{} modules on {} nodes, every {} ms, {} trains a file",
                           plan.config.detector.shape.modules, plan.config.hall.storage,
                           plan.config.detector.beat.period / 1ms,
                           plan.config.hall.trains_per_file));
  Hall& hall = open(plan);
  shrink_unevenly(hall);
  const trainline::Run& run = start(StartRequest{});
  while (!run.last && !world.failed()) {
    hall.wait(random.between(200ms, 3s));
    if (run.last || run.tables.empty()) break;
    suffer(pause(hall, storage_node(run.tables.back().modules[0])), random.between(1s, 2s));
  }
  expect_sealed_without_loss(hall, run);
}

INSTANTIATE_TEST_SUITE_P(Sim, CrowdedNodes, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(OnceUnsealed, CrowdedNodes, testing::Values(100, 118));
INSTANTIATE_TEST_SUITE_P(Sim, FullDisks, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Sim, MovingModules, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(OnceUnsealed, MovingModules,
                         testing::Values(14, 45, 121, 149, 190, 212, 220, 267));

}  // namespace
}  // namespace trainline::sim
