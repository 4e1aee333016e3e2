// How long trains wait for a front-end that is away, and how many builders get each.

#include <gtest/gtest-spi.h>

#include "processing/piece.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class AbsentFrontend : public Script {
 protected:
  unsigned attempts(Hall& hall) {
    unsigned count = 0;
    for (const NodeId node : all(Role::builder))
      count += hall.status(node).value("accepted_trains", 0U);
    return count;
  }
  // Each seed takes another, since module 0 also chooses the builders.
  static NodeId absentee() { return frontend_node(GetParam() % 3); }
  static void expect_only_its_module_missing(const trainline::Run& run) {
    EXPECT_EQ(run.tally.lost, 0U);
    for (unsigned module = 0; module < 3; ++module) {
      EXPECT_EQ(run.missing_by_module[module], module == absentee().index ? run.tally.partial : 0);
    }
  }
};

// Attempts are older than `buffer_s` here without having waited for anybody.
TEST_P(AbsentFrontend, ForLessThanItsBufferLastsIsWaitedForWhereTrainsEnterSlowly) {
  const PureNoise noise;
  Plan plan = small_hall();
  DetectorConfig& detector = plan.config.detector;
  detector.shape = {.modules = 3, .frames = 16, .rows = 4, .cols = 32};
  detector.beat.period = 2s;
  detector.affordable_bytes = 1000 * detector.shape.fragment_bytes();
  plan.config.network.port_queue_bytes = 512;
  plan.byte_time = 2 * detector.buffer / detector.shape.train_bytes();
  Hall& hall = open(plan);
  std::ptrdiff_t given_up = 0;
  hall.network.tap = [&](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    if (const auto* claims = std::get_if<Claims>(&message)) {
      given_up += std::ranges::count(claims->claims, Claim::Need::lacking, &Claim::need);
    }
    return true;
  };
  const auto& run = start(10);
  until_trigger(run.first + 5);
  hall.wait(100ms);
  suffer(pause(hall, frontend_node(2)), 1500ms);
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 10U);
  EXPECT_EQ(given_up, 0);
  hall.network.tap = nullptr;
}

TEST_P(AbsentFrontend, ThatStaysDeadSendsNoTrainToTwoBuilders) {
  Hall& hall = open();
  const auto& run = start(200);
  until_trigger(run.first + 10);
  crash(hall, absentee());
  until_trigger(run.first + 50);
  const unsigned before = attempts(hall);
  until([&] { return run.all_decided(); });
  EXPECT_LE(attempts(hall) - before, 150U);
  expect_only_its_module_missing(run);
}

TEST_P(AbsentFrontend, ThatStaysDeadLeavesNoTrainWithASoleCopy) {
  Hall& hall = open();
  const auto& run = start(150);
  crash(hall, absentee());
  for (unsigned builder = 0; builder < 3; ++builder) {
    hall.wait(world.random.between(2s, 3s));
    suffer(power_off(hall, builder_node(builder)), 1s);
  }
  until([&] { return run.all_decided(); });
  expect_only_its_module_missing(run);
}

TEST_P(AbsentFrontend, ThatWasLongDeadIsWaitedForAgainAsSoonAsItIsBack) {
  Hall& hall = open();
  const auto& run = start(120);
  suffer(crash(hall, absentee()), 6s);
  const TrainId back = hall.config.detector.beat.train_at(world.wall()) + 1;
  hall.wait(1s);
  suffer(pause(hall, absentee()), 1500ms);
  rest();
  for (TrainId train = back; train <= *run.last; ++train) {
    EXPECT_EQ(verdict(run, train).outcome, Outcome::complete) << train - back;
  }
}

TEST_P(AbsentFrontend, ThatTheControlNodesStillHearIsWaitedFor) {
  Hall& hall = open();
  const auto& run = start(200);
  const Fault fault = cut(hall, absentee(), all(Role::builder), Way::both);
  until_trigger(run.first + 190);
  EXPECT_FALSE(run.has_verdict(run.first + 175));
  fault.heal();
  rest();
}

class LittleMemory : public AbsentFrontend {
 protected:
  // Each builder has memory for a few trains, and together they hold enough to carry the beam.
  Hall& open_cramped() {
    Plan plan = small_hall();
    Config& config = plan.config;
    Random& random = world.random;
    config.detector.beat.period = random.pick<Duration>({10ms, 50ms, 100ms, 500ms});
    config.detector.buffer = random.pick<Duration>({1s, 2s, 5s});
    config.hall.trains_per_file = 64;
    config.hall.builders = random.between(1, 3);
    const unsigned fewest = 200ms / config.detector.beat.period / config.hall.builders + 1;
    config.hall.builder_memory_bytes =
        std::max(fewest, random.pick({2U, 4U, 10U})) * 6 * max_piece_bytes(config.detector.shape);
    return open(plan);
  }
  const trainline::Run& start_for_some_buffers(const Hall& hall) {
    const DetectorConfig& detector = hall.config.detector;
    const auto& run = start((2 * detector.buffer + 3s) / detector.beat.period);
    until_trigger(run.first + 2);
    return run;
  }
  // At 100 Hz, in a hall whose only builder has memory for so many trains.
  Hall& open_with_memory_for(unsigned trains) {
    Plan plan = small_hall();
    Config& config = plan.config;
    config.detector.beat.period = 10ms;
    config.hall.trains_per_file = 64;
    config.hall.builders = 1;
    config.hall.builder_memory_bytes = max_piece_bytes(config.detector.shape) * 6 * trains;
    return open(plan);
  }
  std::uint64_t lost_with_module_0(unsigned trains) {
    Hall& hall = open_with_memory_for(trains);
    const auto& healthy = start_for_some_buffers(hall);
    rest();
    EXPECT_EQ(healthy.tally.lost, 0U);
    const auto& run = start_for_some_buffers(hall);
    crash(hall, frontend_node(0));
    until([&] { return run.all_decided(); });
    return run.tally.lost;
  }
};

TEST_P(LittleMemory, MakesADeadFrontendCostNoWholeTrain) {
  Hall& hall = open_cramped();
  const auto& run = start_for_some_buffers(hall);
  world.random.pick({&crash, &power_off, &pause})(hall, absentee());
  until([&] { return run.all_decided(); });
  expect_only_its_module_missing(run);
}

// Known issue 2.76. The others offer a train only once they have waited for that one.
TEST_P(LittleMemory, MakesTheDeathOfTheFrontendThatChoosesCostNoWholeTrain) {
  const std::uint64_t lost = lost_with_module_0(7);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost, 0U), "lost");
}

// Known issue 2.76. A healthy hall needs just so much.
TEST_P(LittleMemory, ThatBarelyCarriesTheBeamMakesADeadFrontendCostNoWholeTrain) {
  const std::uint64_t lost = lost_with_module_0(6);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost, 0U), "lost");
}

TEST_P(LittleMemory, StillWaitsForAPausedFrontend) {
  Hall& hall = open_cramped();
  const auto& run = start_for_some_buffers(hall);
  suffer(pause(hall, absentee()), hall.config.detector.buffer / 2);
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, run.tally.total());
}

TEST_P(LittleMemory, WaitsForTheFrontendThatChoosesForNearlyAllOfItsBuffer) {
  Hall& hall = open_with_memory_for(10);
  const auto& run = start(300);
  until_trigger(run.first + 2);
  suffer(pause(hall, frontend_node(0)), 1850ms);
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, run.tally.total());
}

INSTANTIATE_TEST_SUITE_P(Sim, LittleMemory, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Sim, AbsentFrontend, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
