// The work for one train does not grow with a source's backlog, or with a jump of the IDs.

#include <fmt/core.h>

#include <memory>

#include "sim/jungfrau.h"
#include "sim/programs.h"
#include "sim/script.h"
#include "work/blocks.h"

namespace trainline::sim {
namespace {

constexpr double kMostGrowth = 1.5;  // For four times the trains.
constexpr NodeId kProgram = program_node(0);

class Backlog : public Script {
 public:
  // Its memory is full for most of the outage, so it both holds and drops many trains.
  double blocks_of_a_program(unsigned trains) {
    Plan plan = with_a_source(fast_hall(2ms));
    plan.config.detector.shape.modules = 1;
    plan.config.sources.front().arrays = {{"data.trace", ElementType::u8, {(4U << 20U) / trains}}};
    Hall& hall = open(plan);
    const auto& run = start(trains);
    until_trigger(run.first);
    on_all(hall, Role::storage, pause);
    const BlockCounter blocks(hall);
    unsigned refused = 0;
    for (TrainId train = run.first; train <= run.last.value(); ++train) {
      until_trigger(train);
      refused += hand_in(hall, kProgram, train) ? 1 : 0;
    }
    EXPECT_NEAR(refused, 0.75 * trains, 0.1 * trains);
    return for_each(trains, blocks.of(kProgram));
  }

  double blocks_of_control_after_a_jump(unsigned trains) {
    Plan plan = small_hall();
    plan.config.detector.source = DetectorConfig::Source::udp;
    plan.config.detector.beat.period = 5ms;
    plan.config.hall.trains_per_file = 8;
    const auto detector =
        std::make_shared<Jungfrau>(world, plan.config.detector, Jungfrau::Options{});
    plan.source_for = [detector](Process& frontend) { return detector->source_for(frontend); };
    Hall& hall = open(plan);
    hall.wait(2s);
    const auto& run = start(StartRequest{});
    until([&] { return run.tally.complete >= 10; });
    const BlockCounter blocks(hall);
    detector->next_id += trains;
    until([&] { return run.tally.lost >= trains; });
    return for_each(trains, blocks.of(Role::control));
  }

 private:
  void TestBody() override {}
  double for_each(unsigned trains, double blocks) {
    TearDown();
    fmt::print("for each of {}: {:.0f}\n", trains, blocks / trains);
    return blocks / trains;
  }
};

using Backlogs = testing::TestWithParam<int>;

TEST_P(Backlogs, DoNotAddToTheWorkOfASourcesProgram) {
  const double few = Backlog().blocks_of_a_program(5000);
  EXPECT_LT(Backlog().blocks_of_a_program(20'000), kMostGrowth * few);
}

TEST_P(Backlogs, OfSkippedIdsDoNotAddToTheWorkOfCallingThemLost) {
  const double few = Backlog().blocks_of_control_after_a_jump(2500);
  EXPECT_LT(Backlog().blocks_of_control_after_a_jump(10'000), kMostGrowth * few);
}

INSTANTIATE_TEST_SUITE_P(Sim, Backlogs, testing::Values(0));

}  // namespace
}  // namespace trainline::sim
