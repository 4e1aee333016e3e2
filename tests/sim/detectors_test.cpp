// Several detectors in one run. The checker holds each to its own pixels, constants and tuning.

#include <memory>
#include <utility>

#include "catalog/dark_runs.h"
#include "catalog/required.h"
#include "catalog/tracks.h"
#include "sim/jungfrau.h"
#include "sim/schedule.h"
#include "sim/script.h"
#include "sim/series_sender.h"

namespace trainline::sim {
namespace {

constexpr DetectorId kSecond{7};
constexpr NodeId kItsFrontend = within_hall(frontend_node(0), 1);
constexpr NodeId kItsBuilder = within_hall(builder_node(0), 1);

// It has another shape, and half the rate.
Plan with_a_second_detector(Plan plan = small_hall()) {
  FurtherDetector& second = plan.config.further.emplace_back();
  second.detector.name = "SECOND";
  second.detector.shape = {.modules = 2, .frames = 3, .rows = 4, .cols = 8, .detector = kSecond};
  second.detector.beat = {2 * plan.config.detector.beat.period, {}, 2};
  second.trains_per_file = 3;
  return plan;
}

class Detectors : public Script {
 protected:
  struct Both {
    const trainline::Run& run;
    const trainline::Run& track;
  };

  Both start_both(Hall& hall, StartRequest request, DetectorRequest second = {}) {
    second.name = "SECOND";
    request.detectors = {second};
    const trainline::Run& run = start(request);
    return {run, *part_for(hall.catalog(), run.id, kSecond)};
  }
  void finish(const Both& both) {
    until([&] { return both.run.finished() && both.track.finished(); });
  }
  static void crash_nodes_of(Hall& hall, unsigned detector) {
    for (const NodeId node : hall.config.nodes()) {
      if (serves_one_detector(node.role) && detector_of(node) == detector) hall.crash(node);
    }
  }
  static Duration slowest(Hall& hall, const trainline::Run& run) {
    Duration longest{};
    for (TrainId train = run.first; train <= run.last.value(); train = train + run.step()) {
      longest = std::max(longest, hall.checker.trains().at({run.id, train}).committed -
                                      run.settings.beat.trigger_of(train));
    }
    return longest;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Detectors, kScriptSeeds);

TEST_P(Detectors, EachHasItsOwnConstantsAndTuning) {
  Hall& hall = open(with_a_second_detector());
  const Both dark = start_both(hall, {.trains = 20, .dark = true});
  rest();
  const auto [run, track] =
      start_both(hall, {.trains = 30}, {.processing = Processing::photons, .keep = Keep::hits});
  const Tuning all_hits{1, run.first + 15, 0, 0, {}};
  hall.log.commit(encode_entry({1, {Retune{.tuning = all_hits, .detector = kSecond}}}));
  rest();
  EXPECT_EQ(run.settings.dark_run, dark.run.id);
  EXPECT_EQ(track.settings.dark_run, dark.track.id);
  EXPECT_EQ(run.tunings.size(), 1);
  EXPECT_EQ(track.tunings.back(), all_hits);
  EXPECT_EQ(run.tally.complete, 30);
  EXPECT_EQ(track.tally.complete, 15);
  EXPECT_TRUE(reads_back(track));

  const RunId constants = dark.track.id;
  hall.client().erase(dark.run.id);
  until([&] { return hall.catalog().find(constants)->deleted; });
  rest();
  EXPECT_TRUE(Catalog::from_snapshot(hall.catalog().snapshot()));
  hall.client().erase(run.id);
  until([&] { return hall.catalog().runs().empty(); });
  rest();
}

TEST_P(Detectors, ADeadFurtherOneDelaysNoTrainAndNoStart) {
  Hall& hall = open(with_a_second_detector());
  crash_nodes_of(hall, 1);
  hall.wait(2s);
  const Duration asked = world.now();
  const Both both = start_both(hall, {.trains = 40});
  EXPECT_LT(world.now() - asked, 1s);
  until_trigger(both.run.first);  // The coordinator may hear of the run after the client.
  EXPECT_THAT(warnings(Role::control), testing::HasSubstr("frontend-1001 is silent"));
  finish(both);
  EXPECT_EQ(tally_with_required(both.run).complete, 40);
  EXPECT_LT(slowest(hall, both.run), 500ms);
  EXPECT_EQ(both.track.tally.lost, 20);
  EXPECT_THROW(start_both(hall, {.trains = 4}, {.required = true}), std::runtime_error);
}

TEST_P(Detectors, ADeadMainOneDelaysNoTrainOfAnother) {
  Hall& hall = open(with_a_second_detector());
  const Both both = start_both(hall, {});
  crash_nodes_of(hall, 0);
  hall.wait(4s);
  hall.await(hall.client().stop(), kLimit);
  finish(both);
  EXPECT_EQ(both.run.tally.complete, 0);
  EXPECT_GE(both.track.tally.complete, 19);
  EXPECT_EQ(both.track.tally.complete, both.track.tally.total());
  EXPECT_LE(both.track.last, both.run.last);
  EXPECT_LT(slowest(hall, both.track), 500ms);
}

TEST_P(Detectors, TheDeathOfABuilderAndOfAStorageNodeCostsNothing) {
  Hall& hall = open(with_a_second_detector());
  const Both both = start_both(hall, {.trains = 60});
  hall.wait(world.random.between(500ms, 1500ms));
  suffer(crash(hall, kItsBuilder), 1s);
  suffer(power_off(hall, storage_node(1)), 2s);
  rest();
  EXPECT_EQ(both.run.tally.complete, 60);
  EXPECT_EQ(both.track.tally.complete, 30);
  EXPECT_TRUE(reads_back(both.track));
}

TEST_P(Detectors, EachHasBlocksOfItsOwnLength) {
  Plan fast = small_hall();
  fast.config.detector.beat.period = 4ms;
  Hall& hall = open(with_a_second_detector(fast));
  const auto [run, track] = start_both(hall, {.trains = 500}, {.required = true});
  hall.wait(world.random.between(200ms, 600ms));
  suffer(crash(hall, kItsBuilder), 300ms);
  suffer(crash(hall, kItsFrontend), 300ms);
  rest();
  EXPECT_GT(run.settings.block_trains, track.settings.block_trains);
  EXPECT_TRUE(track.settings.has_blocks());
  EXPECT_EQ(run.tally.complete, 500);
  EXPECT_EQ(track.tally.complete + track.tally.partial, 250);
  EXPECT_GT(track.tally.partial, 0);
  EXPECT_EQ(run.lacking_required, track.tally.partial);
  EXPECT_TRUE(reads_back(track));
}

TEST_P(Detectors, ATrainThatLacksARequiredOneIsPartialOnce) {
  Hall& hall = open(with_a_second_detector());
  const auto [run, track] = start_both(hall, {.trains = 80}, {.required = true});
  const Fault further = crash(hall, kItsFrontend);
  hall.wait(2s);
  const Fault main = crash(hall, frontend_node(1));
  suffer(further, 2s);
  suffer(main, 1s);
  rest();
  unsigned whole = 0;
  for (TrainId train = run.first; train <= run.last.value(); ++train) {
    const bool lacks = track.contains(train) && verdict(track, train).outcome != Outcome::complete;
    whole += verdict(run, train).outcome == Outcome::complete && !lacks ? 1 : 0;
  }
  EXPECT_GT(run.tally.partial, 0);
  EXPECT_LT(whole, run.tally.complete);
  EXPECT_EQ(tally_with_required(run).complete, whole);
  EXPECT_EQ(tally_with_required(run).total(), 80);
  EXPECT_TRUE(run.flawed.empty() && track.flawed.empty());
}

TEST_P(Detectors, AnyFaultsLeaveEveryTrainOfBothDecidedAndRight) {
  Hall& hall = open(with_a_second_detector());
  start_both(hall, {.trains = 20, .dark = true});
  rest();
  Schedule schedule(hall);
  for (unsigned round = 0; round < 3; ++round) {
    const Both both = start_both(hall, {.trains = 60});
    const RunId run = both.run.id;
    schedule.begin_round(5s);
    schedule.spare_disks();
    for (unsigned faults = 0; faults < 3; ++faults) schedule.add(5s);
    const NodeId node = world.random.pick({kItsFrontend, kItsBuilder});
    schedule.add_passing(5s, [&hall, node] { return pause(hall, node); });
    until([&] { return schedule.healed(); });
    hall.outwait_slow_disks();
    rest();
    EXPECT_TRUE(reads_back(*part_for(hall.catalog(), run, kSecond)));
  }
}

class DetectorWithIds : public Detectors {
 protected:
  Hall& open_with_ids(std::int64_t ahead) {
    Plan plan = with_a_second_detector();
    DetectorConfig& second = plan.config.further.front().detector;
    second.source = DetectorConfig::Source::udp;
    second.shape = {.modules = 2, .frames = 1, .rows = 4, .cols = 8, .detector = kSecond};
    second.beat = plan.config.detector.beat;
    detector = std::make_shared<Jungfrau>(world, second, Jungfrau::Options{});
    detector->next_id = raw(second.beat.train_at(world.wall())) + ahead;
    plan.source_for = [own = detector](Process& frontend) {
      return detector_of(frontend.self()) == 0 ? nullptr : own->source_for(frontend);
    };
    Hall& hall = open(std::move(plan));
    hall.wait(2s);
    return hall;
  }

  std::shared_ptr<Jungfrau> detector;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DetectorWithIds, kScriptSeeds);

TEST_P(DetectorWithIds, IsNotWaitedForOnceItFallsSilent) {
  Hall& hall = open_with_ids(0);
  const Both both = start_both(hall, {.trains = 40});
  until([&] { return both.track.tally.complete >= 5; });
  detector->is_on = false;
  const Duration silenced = world.now();
  finish(both);
  EXPECT_LT(world.now() - silenced, 15s);
  EXPECT_EQ(both.run.tally.complete, 40);
  EXPECT_EQ(both.track.tally.total(), 40);
  EXPECT_GT(both.track.tally.lost, 30);

  const Both next = start_both(hall, {.trains = 10});
  finish(next);
  EXPECT_EQ(next.track.tally.lost, 10);
}

TEST_P(DetectorWithIds, IsRefusedIfItsIdsAreOthers) {
  Hall& hall = open_with_ids(100);
  EXPECT_THAT([&] { start_both(hall, {.trains = 4}); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("s earlier than")));
  EXPECT_NO_THROW(start({.trains = 4, .left_out = {"SECOND"}}));
}

TEST_P(DetectorWithIds, EndsAloneIfItsIdsGoBack) {
  Hall& hall = open_with_ids(0);
  const Both both = start_both(hall, {.trains = 100}, {.required = true});
  until([&] { return both.track.tally.complete >= 10; });
  detector->next_id -= 1000;
  finish(both);
  EXPECT_EQ(both.track.end_cause, EndCause::ids_jumped);
  EXPECT_EQ(both.run.tally.complete, 100);
  EXPECT_EQ(both.run.lacking_required, 100 - both.track.tally.complete);
}

TEST_P(Detectors, ARunEndsThoughOnlyAFurtherOneGetsToItsLastTrain) {
  Plan plan = with_a_second_detector();
  DetectorConfig& main = plan.config.detector;
  main.source = DetectorConfig::Source::udp;
  main.shape.frames = 1;
  plan.config.further.front().detector.beat = main.beat;
  const auto detector = std::make_shared<Jungfrau>(world, main, Jungfrau::Options{});
  detector->next_id = raw(main.beat.train_at(world.wall()));
  plan.source_for = [detector](Process& frontend) {
    return detector_of(frontend.self()) == 0 ? detector->source_for(frontend) : nullptr;
  };
  Hall& hall = open(std::move(plan));
  hall.wait(2s);
  const Both both = start_both(hall, {.trains = 40});
  until([&] { return both.run.tally.complete >= 5; });
  detector->is_on = false;
  finish(both);
  EXPECT_EQ(both.run.end_cause, EndCause::ids_stopped);
  EXPECT_EQ(both.track.tally.complete, 40);
}

TEST_P(Detectors, OneThatNumbersItsImagesBeginsTheRunAtItsFirstTrain) {
  Plan plan = with_a_second_detector();
  DetectorConfig& second = plan.config.further.front().detector;
  second.source = DetectorConfig::Source::dectris;
  second.shape.modules = 1;
  second.beat = plan.config.detector.beat;
  const auto sender = std::make_shared<SeriesSender>(second.shape);
  plan.source_for = [sender](Process& frontend) {
    return detector_of(frontend.self()) == 0 ? nullptr
                                             : std::make_unique<SeriesSender::Socket>(sender);
  };
  Hall& hall = open(std::move(plan));
  const TrainId now = hall.config.detector.beat.train_at(world.wall());
  EXPECT_THROW(start_both(hall, {.trains = 10}), std::runtime_error);
  EXPECT_THROW(start_both(hall, {.trains = 10, .first_train = now}), std::runtime_error);

  const Both both = start_both(hall, {.trains = 10, .first_train = now + 40});
  EXPECT_EQ(both.run.first, now + 40);
  until_trigger(both.run.first);
  sender->begin("own", 10);
  for (const unsigned number : {0, 1, 2, 4, 5, 6, 7, 8, 9}) sender->take("own", number);
  sender->end("own");
  finish(both);
  EXPECT_EQ(both.run.tally.complete, 10);
  EXPECT_EQ(both.track.tally.complete, 9);
  EXPECT_EQ(verdict(both.track, both.run.first + 3).reason, Reason::nothing_came);
}

}  // namespace
}  // namespace trainline::sim
