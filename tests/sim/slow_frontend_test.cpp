// The bound of docs/promises.md on what one front-end's slow link may cost.

#include "sim/script.h"

namespace trainline::sim {
namespace {

constexpr unsigned kTrains = 300;
constexpr double kBuildersLoad = 0.75;
constexpr double kLeastShare = 0.9;

class SlowFrontend : public Script {
 protected:
  // The link needs `periods` for each fragment.
  void keeps_the_bound(unsigned builders, unsigned module, double periods) {
    Plan plan = small_hall();
    const Shape shape{.modules = 4, .frames = 16, .rows = 4, .cols = 32};
    plan.config.detector.shape = shape;
    plan.config.hall.builders = builders;
    plan.config.hall.storage = 5;
    plan.config.hall.trains_per_file = 64;
    plan.config.network.port_queue_bytes = 256;
    plan.config.hall.builder_memory_bytes = 15 * shape.train_bytes();
    plan.network.latency = 100us;
    plan.job_time = 200us;
    Hall& hall = open(plan);

    // What one train takes of a builder's link, either way.
    double bytes_in = 0;
    double bytes_out = 0;
    hall.network.tap = [&](NodeId /*from*/, NodeId to, const Message& message) {
      if (const auto* pull = std::get_if<Pull>(&message)) bytes_in += pull->size;
      const auto* pull = std::get_if<PiecePull>(&message);
      if (pull != nullptr && to.role == Role::builder) bytes_out += pull->size;
      return true;
    };
    start(1);
    rest();
    hall.network.tap = nullptr;
    const double period_s = to_seconds(hall.config.detector.beat.period);
    for (const NodeId builder : all(Role::builder)) {
      hall.machine(builder).byte_time =
          from_seconds(kBuildersLoad * builders * period_s / std::max(bytes_in, bytes_out));
    }
    hall.machine(frontend_node(module)).byte_time =
        from_seconds(periods * period_s * shape.modules / bytes_in);

    const auto& run = start(kTrains);
    until([&] { return run.all_decided(); });
    EXPECT_EQ(run.tally.lost, 0U);
    EXPECT_GE(run.tally.complete, kTrains / periods * kLeastShare);
    for (const ModuleSet present : modules_of(run)) {
      EXPECT_EQ(present.size(), present.contains(module) ? 4U : 3U);
    }
  }
};

TEST_P(SlowFrontend, ThatIsJustTooSlowKeepsTheBound) { keeps_the_bound(3, 1, 1.3); }
TEST_P(SlowFrontend, ThatChoosesTheBuildersKeepsTheBound) { keeps_the_bound(3, 0, 5); }
// A train needs 0.6 s of a builder, and the buffer lasts 2 s.
TEST_P(SlowFrontend, BesideBuildersThatNeedLongForATrainKeepsTheBound) { keeps_the_bound(8, 1, 2); }

INSTANTIATE_TEST_SUITE_P(Sim, SlowFrontend, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
