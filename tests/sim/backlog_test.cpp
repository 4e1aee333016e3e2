// What a front-end sends when it wakes from a long pause at a high rate.

#include <memory>
#include <utility>

#include "sim/jungfrau.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

TEST(Backlog, OfALongPauseAt2KilohertzCausesNoStormOfMessages) {
  World world{0, Trace::off};
  Plan plan = small_hall();
  plan.config.detector.source = DetectorConfig::Source::udp;
  plan.config.detector.shape.modules = 2;
  plan.config.detector.beat.period = 500us;
  plan.config.hall.builders = 2;
  const auto detector =
      std::make_shared<Jungfrau>(world, plan.config.detector, Jungfrau::Options{});
  plan.source_for = [detector](Process& frontend) { return detector->source_for(frontend); };
  Hall hall(world, std::move(plan));
  hall.await_rest(120s);
  hall.wait(2s);
  ASSERT_EQ(hall.await(hall.client().start({}), 120s).value().result, Reply::Result::done);
  hall.wait(500ms);

  const Fault paused = pause(hall, frontend_node(0));
  hall.wait(9s);
  ASSERT_EQ(world.failure(), "");
  paused.heal();
  hall.wait(500ms);
  EXPECT_EQ(world.failure(), "");
}

}  // namespace
}  // namespace trainline::sim
