// One front-end with a slow link, in a hall whose builders hold fewer trains than its buffer does.

#include "sim/script.h"

namespace trainline::sim {
namespace {

constexpr unsigned kTrains = 200;

class Straggler : public Script {
 protected:
  // The link needs `periods` for each fragment.
  void costs_only_its_module(unsigned module, double periods) {
    Plan plan = small_hall();
    const Shape shape{.modules = 4, .frames = 16, .rows = 4, .cols = 32};
    plan.config.detector.shape = shape;
    plan.config.hall.builders = 1;
    plan.config.hall.storage = 4;
    plan.config.hall.trains_per_file = 64;
    plan.config.network.port_queue_bytes = 256;
    plan.config.hall.builder_memory_bytes = 15 * shape.train_bytes();
    plan.config.hall.storage_memory_bytes = 5 * shape.train_bytes();
    plan.network.latency = 100us;
    plan.job_time = 200us;
    Hall& hall = open(plan);
    const double period_s = to_seconds(hall.config.detector.beat.period);
    hall.machine(builder_node(0)).byte_time = from_seconds(0.3 * period_s / shape.train_bytes());
    hall.machine(frontend_node(module)).byte_time =
        from_seconds(periods * period_s / shape.fragment_bytes());

    const auto& run = start(kTrains);
    until([&] { return run.all_decided(); });
    rest();
    EXPECT_EQ(run.tally.lost, 0U);
    EXPECT_GE(run.tally.complete, kTrains / periods * 0.9);
    for (const ModuleSet present : modules_of(run)) {
      EXPECT_EQ(present.size(), present.contains(module) ? 4U : 3U);
    }
  }
};

TEST_P(Straggler, AtHalfSpeedCostsNoWholeTrain) { costs_only_its_module(1, 2); }
TEST_P(Straggler, AtATenthOfTheSpeedCostsNoWholeTrain) { costs_only_its_module(1, 10); }
TEST_P(Straggler, ThatChoosesTheBuildersCostsNoWholeTrain) { costs_only_its_module(0, 4); }

INSTANTIATE_TEST_SUITE_P(Sim, Straggler, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
