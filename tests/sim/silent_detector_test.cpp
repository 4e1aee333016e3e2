#include <memory>
#include <utility>

#include "sim/jungfrau.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

using SilentDetector = Script;
INSTANTIATE_TEST_SUITE_P(Seeds, SilentDetector, kScriptSeeds);

TEST_P(SilentDetector, EndsItsRunOnlyAfterAMinuteAndLosesNoTrain) {
  Plan plan = small_hall();
  plan.config.detector.source = DetectorConfig::Source::udp;
  const auto detector =
      std::make_shared<Jungfrau>(world, plan.config.detector, Jungfrau::Options{});
  plan.source_for = [detector](Process& frontend) { return detector->source_for(frontend); };
  Hall& hall = open(std::move(plan));
  hall.wait(2s);
  const trainline::Run& run = start(StartRequest{});
  until([&] { return run.tally.complete >= 10; });

  detector->is_on = false;
  hall.wait(55s);
  EXPECT_FALSE(run.last.has_value());
  hall.wait(10s);
  EXPECT_EQ(run.end_cause, EndCause::ids_stopped);
  until([&] { return run.finished(); });
  EXPECT_EQ(run.tally.complete, run.tally.total());
}

}  // namespace
}  // namespace trainline::sim
