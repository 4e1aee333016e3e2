// Runs that keep spots, on links that cannot carry all frames. The checker compares each decision
// and pixel with the detector's, and fails if a hit is shed.

#include <map>

#include "sim/crystal_run.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class Veto : public Script {
 protected:
  static constexpr double kTooSlow = 1.4;
  static inline const StartRequest kRequest{.trains = 120, .audited_per_million = kMillion / 100};

  Hall& open_hall() { return open(crystal_hall(4, 6, 5)); }
  Hall& open_short_hall() {
    Hall& hall = open_hall();
    hall.checker.expects_shortage = true;
    return hall;
  }
  Hall& open_hall_of_blocks() {
    Plan plan = crystal_hall(4, 3, 4);
    plan.config.detector.shape.frames = 1;
    plan.config.detector.beat.period = 5ms;
    plan.config.hall.block_trains = 8;
    plan.config.hall.builder_memory_bytes *= 8;
    plan.config.hall.storage_memory_bytes *= 8;
    return open(plan);
  }

 private:
  Crystals scene_;
};

TEST_P(Veto, BlanksStayInTheFrontEndsWhileBuildersDieAndSettingsChange) {
  CrystalRun recording(open_hall(), kTooSlow, kRequest);
  for (const double second : {2.0, 6.5}) {
    recording.until_second(second);
    recording.lose_builder();
    recording.retune(3, 3 + second / 10);
  }
  const CrystalRun::Figures figures = recording.finish();
  EXPECT_EQ(recording.run().tally.complete, kRequest.trains);
  EXPECT_EQ(figures.kept_hits, figures.hits);
  EXPECT_EQ(figures.kept_unjudged, 0U);
  EXPECT_LT(figures.from_frontends, 0.1);
}

TEST_P(Veto, WithoutAFrontEndUnjudgedFramesAreShedAndNoHit) {
  CrystalRun recording(open_short_hall(), 3 * kTooSlow, {.trains = 45});
  recording.lose_frontend(5s);
  const CrystalRun::Figures figures = recording.finish();
  EXPECT_EQ(recording.run().tally.lost, 0U);
  EXPECT_EQ(figures.kept_hits, figures.hits);
  EXPECT_GT(recording.run().harvest.shed_frames, 0U);
}

TEST_P(Veto, WithoutControlNodesBlanksInDoubtAreShedAndNoHit) {
  CrystalRun recording(open_short_hall(), 3 * kTooSlow, {.trains = 45});
  recording.lose_control(5s);
  const CrystalRun::Figures figures = recording.finish();
  EXPECT_EQ(recording.run().tally.complete, 45U);
  EXPECT_EQ(figures.kept_hits, figures.hits);
  EXPECT_GT(recording.run().harvest.shed_frames, 0U);
}

TEST_P(Veto, AnAdoptedTrainStillSaysWhatItHasShed) {
  Hall& hall = open_short_hall();
  CrystalRun recording(hall, 3 * kTooSlow, {.trains = 45});
  std::map<TrainId, std::map<AttemptId, std::uint32_t>> shed;
  hall.network.tap = [&](NodeId from, NodeId /*to*/, const Message& message) {
    if (from.role != Role::builder) return true;
    for (const Decide& it : proposed(message)) {
      shed[it.verdict.train][it.verdict.attempt] = it.verdict.shed_frames;
    }
    return proposed(message).empty();
  };
  power_off(hall, frontend_node(1));
  until([&] { return shed.size() == 45; });
  hall.wait(5s);  // For second attempts to end.
  for (const NodeId node : all(Role::builder)) hall.crash(node);
  for (const NodeId node : all(Role::frontend)) hall.crash(node);
  hall.network.tap = nullptr;
  for (const NodeId node : hall.config.nodes()) hall.start(node);
  recording.finish();
  for (const auto& [train, by_attempt] : shed) {
    const Verdict& adopted = verdict(recording.run(), train);
    EXPECT_FALSE(adopted.result);
    EXPECT_EQ(adopted.shed_frames, by_attempt.at(adopted.attempt));
  }
  EXPECT_GT(recording.run().harvest.shed_frames, 0U);
}

TEST_P(Veto, NothingIsShedWhereTheLinksCarryAll) {
  CrystalRun recording(open_hall(), 0.1, kRequest);
  recording.lose_frontend(4s);
  recording.lose_control(4s);
  const CrystalRun::Figures figures = recording.finish();
  EXPECT_EQ(recording.run().tally.lost, 0U);
  EXPECT_GT(figures.kept_unjudged, 0U);
  EXPECT_EQ(recording.run().harvest.shed_frames, 0U);
}

// The other front-ends let go of trains meanwhile, so builders must have pulled them.
TEST_P(Veto, APausedFrontEndCostsNoOtherModule) {
  Hall& hall = open_hall();
  CrystalRun recording(hall, 0.1, kRequest);
  recording.until_second(1);
  suffer(pause(hall, frontend_node(2)), 6s);
  const CrystalRun::Figures figures = recording.finish();
  for (const ModuleSet modules : modules_of(recording.run())) {
    EXPECT_EQ(modules | ModuleSet::only(2), ModuleSet::first(4));
  }
  EXPECT_EQ(figures.kept_hits, figures.hits);
  EXPECT_EQ(recording.run().harvest.shed_frames, 0U);
}

TEST_P(Veto, BlocksArePulledByTheFrame) {
  CrystalRun recording(open_hall_of_blocks(), 0.01, {.trains = 900});
  recording.until_second(2);
  recording.lose_builder();
  const CrystalRun::Figures figures = recording.finish();
  EXPECT_EQ(recording.run().tally.complete, 900U);
  EXPECT_EQ(figures.kept_hits, figures.hits);
  EXPECT_LT(figures.from_frontends, 0.1);
}

// The late module shows that the dead one's frames are not needed, so the choice ends the last
// wait.
TEST_P(Veto, AFrontEndDiesWhileAnotherIsPaused) {
  Hall& hall = open_hall_of_blocks();
  hall.checker.expects_shortage = true;
  CrystalRun recording(hall, 0.01, {.trains = 600});
  recording.until_second(0.5);
  const Fault paused = pause(hall, frontend_node(2));
  hall.wait(hall.config.detector.buffer / 8);
  const Fault dead = crash(hall, frontend_node(0));
  suffer(paused, hall.config.detector.buffer / 4);
  suffer(dead, 500ms);
  recording.finish();
  EXPECT_EQ(recording.run().tally.lost, 0U);
}

INSTANTIATE_TEST_SUITE_P(Sim, Veto, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
