// How long a run waits for a source's trains while nodes fail, and what the program is told.

#include "sim/jungfrau.h"
#include "sim/process.h"
#include "sim/programs.h"
#include "sim/script.h"
#include "supplier/supplier.h"

namespace trainline::sim {
namespace {

constexpr NodeId kProgram = program_node(0);

class Sources : public Script {
 protected:
  Sources() { hall.wait(20s); }

  const trainline::Run& start_track(unsigned trains) {
    return *hall.catalog().find(track_id(start(trains).id, 0));
  }
  // Never for as long as a program may be away.
  void relapse(const std::function<Fault()>& strike, Duration lasting) {
    for (unsigned times = 0; times < 4; ++times) {
      suffer(strike(), lasting);
      hall.wait(10s);
    }
  }
  Fault lose_quorum() {
    return on_all(hall, Role::control,
                  [](Hall& it, NodeId node) { return isolate(it, node, Way::both); });
  }
  // The coordinator returns while a program that it has never heard is paused.
  void expect_wait_for_stranger(const std::function<Fault()>& strike) {
    hall.crash(kProgram);
    hall.wait(20s);
    const Fault fault = strike();
    hall.start(kProgram);
    hall.wait(5s);
    const auto& track = start_track(20);
    hall.wait(300ms);
    ASSERT_EQ(hand_in(hall, kProgram, track.last.value()), std::nullopt);
    hall.wait(300ms);
    hall.pause(kProgram);
    suffer(fault, 9s);
    hall.wait(5s);
    hall.resume(kProgram);
    until([&] { return track.all_decided(); });
    EXPECT_EQ(track.tally.complete, 1U);
  }

  Hall& hall = open(with_a_source(small_hall()));
};

class FastSources : public Script {
 protected:
  static Plan fast_hall() {
    Plan plan = with_a_source(small_hall());
    plan.config.detector.beat.period = 5ms;
    plan.config.hall.block_trains = 8;
    plan.config.hall.trains_per_file = 256;
    return plan;
  }
  const trainline::Run& start_track(unsigned trains) {
    hall.wait(20s);
    return *hall.catalog().find(track_id(start(trains).id, 0));
  }
  // Until it is stored. It is handed in at its trigger.
  Duration time_to_store(TrainId train, bool is_awaited) {
    until_trigger(train);
    const Duration began = hall.world.now();
    bool is_stored = false;
    hand_in(hall, kProgram, train,
            [&](const TrainFate& fate) { is_stored = fate.kind == TrainFate::Kind::stored; });
    if (is_awaited) static_cast<Supplier&>(hall.machine(kProgram).process->node()).hurry(train);
    until([&] { return is_stored; });
    return hall.world.now() - began;
  }

  Hall& hall = open(fast_hall());
};

TEST_P(FastSources, ConsecutiveTrainsShareAVerdictAndSoDoMissingOnes) {
  const auto& track = start_track(192);
  for (TrainId train = track.first; train <= track.last.value(); ++train) {
    until_trigger(train);
    if (train - track.first < 128 && train - track.first != 40) hand_in(hall, kProgram, train);
  }
  rest();
  EXPECT_EQ(track.tally.complete, 127U);
  EXPECT_EQ(track.tally.lost, 65U);
  EXPECT_LE(hall.checker.trains_of({track.id, 0}).size(), 10U);
}

TEST_P(FastSources, ATrainWaitsOnlyBrieflyForLaterOnesAndNotIfItIsAwaited) {
  const auto& track = start_track(256);
  EXPECT_LT(time_to_store(track.first + 1, false), 500ms);
  EXPECT_LT(time_to_store(track.first + 129, true), 100ms);
}

INSTANTIATE_TEST_SUITE_P(Sim, FastSources, kScriptSeeds);

TEST_P(Sources, UnsentTrainsAreMissingThoughTheQuorumKeepsFailing) {
  const auto& track = start_track(5);
  relapse([&] { return lose_quorum(); }, 4s);
  EXPECT_EQ(track.tally.lost, 5U);
}

TEST_P(Sources, ADeadProgramIsGivenUpThoughTheQuorumKeepsFailing) {
  const auto& track = start_track(5);
  hall.crash(kProgram);
  relapse([&] { return lose_quorum(); }, 4s);
  EXPECT_EQ(track.tally.lost, 5U);
}

TEST_P(Sources, UnsentTrainsAreMissingThoughTheCoordinatorKeepsRestarting) {
  const auto& track = start_track(5);
  relapse([&] { return crash(hall, control_node(0)); }, 0s);
  EXPECT_EQ(track.tally.lost, 5U);
}

TEST_P(Sources, APausedProgramKeepsItsTrainThroughAControlOutage) {
  const auto& track = start_track(20);
  hall.wait(300ms);
  ASSERT_EQ(hand_in(hall, kProgram, track.last.value()), std::nullopt);
  hall.pause(kProgram);
  hall.wait(6s);
  suffer(lose_quorum(), 30s);
  hall.wait(6s);
  hall.resume(kProgram);
  until([&] { return track.all_decided(); });
  EXPECT_EQ(track.tally.complete, 1U);
}

TEST_P(Sources, ACoordinatorThatWasCutOffWaitsForAProgramThatStartedMeanwhile) {
  expect_wait_for_stranger([&] { return isolate(hall, control_node(0), Way::both); });
}

TEST_P(Sources, ACoordinatorThatWasPausedWaitsForAProgramThatStartedMeanwhile) {
  expect_wait_for_stranger([&] { return pause(hall, control_node(0)); });
}

TEST_P(Sources, ACoordinatorThatWasDownWaitsForAProgramThatStartedMeanwhile) {
  expect_wait_for_stranger([&] { return crash(hall, control_node(0)); });
}

TEST_P(Sources, AProgramThatHasLeftIsNotCalledAbsentForTrainsThatItSkipped) {
  const auto& track = start_track(8);
  const TrainId unsaved = track.first + 2;
  until_trigger(unsaved);
  hall.wait(50ms);
  cut(hall, kProgram, all(Role::storage), Way::both);
  ASSERT_EQ(hand_in(hall, kProgram, unsaved), std::nullopt);
  Process::acting = hall.machine(kProgram).process;
  static_cast<Supplier&>(Process::acting->node()).leave();
  until([&] { return track.all_decided(); });
  const std::map<Reason, std::uint64_t> reasons{{Reason::not_sent, 2}, {Reason::sender_silent, 6}};
  EXPECT_EQ(track.by_reason, reasons);
}

TEST_P(Sources, UnsentTrainsAreMissingThoughADiskIsSlow) {
  slow_disk(hall, 1, 100s);
  const auto& track = start_track(5);
  hall.wait(15s);
  EXPECT_EQ(track.tally.lost, 5U);
}

TEST_P(Sources, ADeadProgramsStoredTrainIsFoundOnSlowDisks) {
  const auto& track = start_track(5);
  until_trigger(track.last.value());
  cut(hall, kProgram, all(Role::control), Way::out);
  ASSERT_EQ(hand_in(hall, kProgram, track.first), std::nullopt);
  hall.wait(1s);
  hall.crash(kProgram);
  const unsigned first = world.random.below(3);
  slow_disk(hall, first, 8s);
  if (world.random.percent(50)) slow_disk(hall, (first + 1) % 3, 8s);
  until([&] { return track.all_decided(); });
  EXPECT_EQ(track.tally.complete, 1U);
}

TEST_P(Sources, ATrainThatCannotReachStorageIsWaitedFor) {
  const auto& track = start_track(5);
  until_trigger(track.last.value());
  const Fault fault = cut(hall, kProgram, all(Role::storage), Way::both);
  ASSERT_EQ(hand_in(hall, kProgram, track.first), std::nullopt);
  suffer(fault, 20s);
  until([&] { return track.all_decided(); });
  EXPECT_EQ(track.tally.complete, 1U);
}

TEST_P(Sources, SuchATrainIsGivenUpThoughItsProgramKeepsLosingTouch) {
  const auto& track = start_track(5);
  until_trigger(track.last.value());
  cut(hall, kProgram, all(Role::storage), Way::both);
  ASSERT_EQ(hand_in(hall, kProgram, track.first), std::nullopt);
  const auto lose_touch = [&] { return cut(hall, kProgram, all(Role::control), Way::in); };
  relapse(lose_touch, 4s);
  relapse(lose_touch, 4s);
  EXPECT_TRUE(track.all_decided());
}

INSTANTIATE_TEST_SUITE_P(Sim, Sources, kScriptSeeds);

// The detector has its own IDs.
class Receipts : public Script {
 protected:
  using enum TrainFate::Kind;

  Receipts() { hall.wait(20s); }

  Plan with_detector(Plan plan) {
    plan.config.detector.source = DetectorConfig::Source::udp;
    detector = std::make_shared<Jungfrau>(world, plan.config.detector, Jungfrau::Options{});
    plan.source_for = [it = detector](Process& frontend) { return it->source_for(frontend); };
    return plan;
  }
  [[nodiscard]] TrainId next_train() const { return TrainId{detector->next_id}; }
  void send(TrainId train) {
    const auto note = [this](const TrainFate& fate) { fates.push_back(fate.kind); };
    EXPECT_EQ(hand_in(hall, kProgram, train, note), std::nullopt);
  }

  std::shared_ptr<Jungfrau> detector;
  std::vector<TrainFate::Kind> fates;
  Hall& hall = open(with_detector(with_a_source(small_hall())));
};

TEST_P(Receipts, AnEarlyTrainIsMissingFromARunThatStartsLater) {
  const TrainId train = next_train() + 60;
  send(train);
  hall.wait(4s);
  const auto& track = *hall.catalog().find(track_id(start(40).id, 0));
  ASSERT_TRUE(track.contains(train));
  until([&] { return track.all_decided(); });
  EXPECT_THAT(fates, testing::ElementsAre(missing));
  EXPECT_EQ(verdict(track, train).reason, Reason::doubtful_id);
}

TEST_P(Receipts, AnEarlyTrainIsMissingIfAPunctualOneTakesItsPlace) {
  const auto& run = start(60);
  const TrainId train = run.first + 50;
  send(train);
  until([&] { return next_train() == train; });
  send(train);
  until([&] { return fates.size() == 2; });
  EXPECT_THAT(fates, testing::ElementsAre(missing, stored));
}

TEST_P(Receipts, AnEarlyTrainHasNoRunOnlyAfterItsTrigger) {
  send(next_train() + 60);
  hall.wait(6s);
  EXPECT_TRUE(fates.empty());
  hall.wait(3s);
  EXPECT_THAT(fates, testing::ElementsAre(no_run));
}

TEST_P(Receipts, NoneWaitsForASilentDetector) {
  send(next_train() + 60);
  detector->is_on = false;
  hall.wait(4s);
  EXPECT_THAT(fates, testing::ElementsAre(no_run));
}

TEST_P(Receipts, NoneWaitsForIdsThatWentBackToComeAgain) {
  const TrainId train = next_train();
  send(train - 2);
  send(train + 100);
  detector->next_id -= 300;
  hall.wait(1s);
  send(train - 1);
  hall.wait(3s);
  EXPECT_THAT(fates, testing::ElementsAre(no_run, no_run, no_run));
}

TEST_P(Receipts, ALongPastTrainWaitsToSeeWhetherTheIdsWentBack) {
  const TrainId train = start(60).first + 20;
  until([&] { return next_train() == train + 12; });
  detector->next_id = raw(train);
  until([&] { return next_train() > train; });
  send(train);
  until([&] { return !fates.empty(); });
  EXPECT_THAT(fates, testing::ElementsAre(missing));
}

INSTANTIATE_TEST_SUITE_P(Sim, Receipts, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
