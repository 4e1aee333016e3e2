// With no timestamps, only arrivals show that a module's IDs are off as a run starts.

#include <memory>
#include <utility>

#include "sim/jungfrau.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class IdOffsets : public Script {
 protected:
  Hall& open_with_offset(int trains) {
    Plan plan = small_hall();
    plan.config.detector.source = DetectorConfig::Source::udp;
    plan.config.detector.beat.period = 10ms;
    detector = std::make_shared<Jungfrau>(world, plan.config.detector,
                                          Jungfrau::Options{.has_clocks = false});
    detector->modules[0].id_offset = trains;
    plan.source_for = [it = detector](Process& frontend) { return it->source_for(frontend); };
    Hall& hall = open(std::move(plan));
    hall.wait(3s);
    return hall;
  }

  // For a moment, module 0's packets take a period longer.
  Reply start_after_a_delay(Hall& hall) {
    detector->modules[0].delay += 10ms;
    hall.wait(600ms);
    detector->modules[0].delay -= 10ms;
    return hall.await(hall.client().start({.trains = 5}), kLimit).value();
  }

  std::shared_ptr<Jungfrau> detector;
};

TEST_P(IdOffsets, ABriefDelayHidesNone) {
  const Reply reply = start_after_a_delay(open_with_offset(1));
  EXPECT_EQ(reply.result, Reply::Result::refused);
  EXPECT_THAT(reply.cause, testing::HasSubstr("gets its train IDs"));
}

TEST_P(IdOffsets, ABriefDelayIsNotTakenForOne) {
  EXPECT_EQ(start_after_a_delay(open_with_offset(0)).result, Reply::Result::done);
}

INSTANTIATE_TEST_SUITE_P(Sim, IdOffsets, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
