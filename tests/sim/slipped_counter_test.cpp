#include <memory>
#include <utility>

#include "sim/jungfrau.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

using SlippedCounter = Script;

TEST_P(SlippedCounter, IsNotGoodInTheTrainThatOnlyItReachedBeforeAStop) {
  Plan plan = small_hall();
  plan.config.detector.source = DetectorConfig::Source::udp;
  plan.config.detector.udp.train_id = UdpConfig::TrainIdType::frame_number;
  plan.config.detector.shape.frames = 1;
  plan.config.detector.beat.period = 2500us;
  const auto detector =
      std::make_shared<Jungfrau>(world, plan.config.detector, Jungfrau::Options{});
  plan.source_for = [detector](Process& frontend) { return detector->source_for(frontend); };
  Hall& hall = open(std::move(plan));
  hall.wait(1s);
  const auto& run = start(StartRequest{});
  until([&] { return run.tally.complete >= 10; });

  until([&] {
    detector->trigger_spuriously(0);
    return detector->modules[0].counter > detector->modules[1].counter;
  });
  hall.wait(10ms);
  const TrainId last{detector->modules[0].counter - 1};
  detector->stop_and_start(world.random.between(500ms, 3s), false);
  until([&] { return run.has_verdict(last); });
  EXPECT_EQ(row(run, last).present(), ModuleSet::only(0));
  EXPECT_TRUE(row(run, last).good().empty());

  const std::uint64_t so_far = run.tally.complete;
  until([&] { return run.tally.complete >= so_far + 10; });
}

INSTANTIATE_TEST_SUITE_P(Sim, SlippedCounter, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
