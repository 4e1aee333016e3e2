#include <memory>
#include <utility>

#include "sim/script.h"
#include "sim/series_sender.h"

namespace trainline::sim {
namespace {

class ArmedRun : public Script {
 protected:
  Hall& open_with_counter() {
    Plan plan = small_hall();
    plan.config.detector.source = DetectorConfig::Source::dectris;
    plan.config.detector.shape.modules = 1;
    detector = std::make_shared<SeriesSender>(plan.config.detector.shape);
    plan.source_for = [sender = detector](Process& /*frontend*/) {
      return std::make_unique<SeriesSender::Socket>(sender);
    };
    return open(std::move(plan));
  }

  std::shared_ptr<SeriesSender> detector;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ArmedRun, kScriptSeeds);

TEST_P(ArmedRun, WaitsForMinutesAndTakesOnlyTheSeriesThatBeginsAfterIt) {
  Hall& hall = open_with_counter();
  detector->begin("earlier", 0);
  detector->take("earlier", 0);
  hall.wait(100ms);
  const trainline::Run& run = start({.first_train = kFirstImage});
  detector->take("earlier", 1);
  hall.wait(65s);
  EXPECT_EQ(run.tally.total(), 0);

  detector->begin("own", 8);
  for (const unsigned number : {1, 0, 2, 2, 5, 4, 6}) {
    detector->take("stray", number);
    detector->take("own", number);
    hall.wait(world.random.between(0ms, 100ms));
  }
  detector->end("own");
  detector->begin("later", 8);
  detector->take("later", 7);
  until([&] { return run.finished(); });
  EXPECT_EQ(run.end_cause, EndCause::series_ended);
  EXPECT_EQ(run.tally.complete, 6);
  EXPECT_EQ(run.tally.lost, 2);
  EXPECT_EQ(verdict(run, kFirstImage + 3).reason, Reason::nothing_came);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(ArmedRun, LosesNothingOfABurstWhileABuilderDies) {
  constexpr unsigned kImages = 200;
  Hall& hall = open_with_counter();
  const trainline::Run& run = start({.first_train = kFirstImage});
  detector->begin("own", kImages);
  for (unsigned number = 0; number < kImages; ++number) detector->take("own", number);
  hall.wait(world.random.between(0ms, 400ms));
  suffer(crash(hall, builder_node(0)), 1s);
  until([&] { return run.finished(); });
  EXPECT_EQ(run.tally.complete, kImages);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(ArmedRun, KeepsItsSeriesWhenItsFrontEndRestarts) {
  Hall& hall = open_with_counter();
  const trainline::Run& run = start({.first_train = kFirstImage});
  detector->begin("own", 60);
  for (unsigned number = 0; number < 10; ++number) detector->take("own", number);
  until([&] { return run.tally.complete == 10; });
  const Fault down = crash(hall, frontend_node(0));
  detector->take("stray", 0);
  for (unsigned number = 11; number < 60; ++number) detector->take("own", number);
  suffer(down, world.random.between(0s, 5s));
  until([&] { return run.finished(); });
  EXPECT_EQ(run.tally.complete, 59);
  EXPECT_EQ(run.tally.lost, 1);
  EXPECT_TRUE(reads_back(run));
}

}  // namespace
}  // namespace trainline::sim
