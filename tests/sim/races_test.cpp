// The races that the design must get right, one script each.

#include "base/fields.h"
#include "catalog/format.h"
#include "frontend/dispatch/routing.h"
#include "sim/process.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

using Race = Script;

template <class Kind>
bool has(const LogEntry& entry) {
  return std::ranges::any_of(entry.commands,
                             [](const Command& it) { return std::holds_alternative<Kind>(it); });
}

TEST_P(Race, AWokenBuilderCannotDecideAnArchivedTrain) {
  Plan plan = small_hall();
  plan.config.hall.trains_per_file = 1;
  Hall& hall = open(plan);
  std::optional<NodeId> sleeper;
  Decide stale;
  hall.network.tap = [&](NodeId from, NodeId, const Message& message) {
    if (sleeper || proposed(message).empty()) return true;
    sleeper = from;
    stale = proposed(message).front();
    hall.pause(from);
    return false;
  };
  const auto& run = start(1);
  until([&] { return run.archived(0); });
  ASSERT_NE(verdict(run, run.first).attempt, stale.verdict.attempt);

  hall.resume(sleeper.value());
  hall.log.commit(encode_entry({1, {stale}}));
  rest();
  EXPECT_EQ(run.tally.total(), 1U);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Race, ABuilderCutOffFromOneFrontendHandsItsTrainsOn) {
  Hall& hall = open();
  const auto& run = start(60);
  until_trigger(run.first + 3);
  const Fault fault = cut(hall, builder_node(0), {frontend_node(1)}, Way::both);
  until([&] { return run.all_decided(); });
  fault.heal();
  rest();
  EXPECT_EQ(run.tally.complete, 60U);
}

TEST_P(Race, OneSilentFrontendDoesNotOverflowTheOthers) {
  Hall& hall = open();
  const auto& run = start(100);
  until_trigger(run.first + 3);
  suffer(pause(hall, frontend_node(0)), 7s);
  rest();
  EXPECT_GT(run.missing_by_module[0], 0U);
  EXPECT_EQ(run.tally.lost + run.missing_by_module[1] + run.missing_by_module[2], 0U);
}

TEST_P(Race, ABuilderThatCannotReachStorageHandsItsTrainsBack) {
  Hall& hall = open();
  const auto& run = start(60);
  until_trigger(run.first + 3);
  const Fault fault = cut(hall, builder_node(0), all(Role::storage), Way::out);
  until([&] { return run.all_decided(); });
  fault.heal();
  rest();
  EXPECT_EQ(run.tally.complete, 60U);
  EXPECT_LT(longest_wait(run), 2500ms);
}

TEST_P(Race, ABuilderThatCannotReachTheLogHandsItsTrainsBack) {
  Hall& hall = open();
  const auto& run = start(60);
  until_trigger(run.first + 3);
  const Fault fault = cut(hall, builder_node(0), all(Role::control), Way::both);
  until([&] { return run.all_decided(); });
  fault.heal();
  rest();
  EXPECT_EQ(run.tally.complete, 60U);
  EXPECT_LT(longest_wait(run), 2500ms);
}

TEST_P(Race, AReturningCoordinatorWaitsForTrainsThatBuildersHold) {
  Hall& hall = open();
  const auto& run = start(250);
  until_trigger(run.first + 3);
  suffer(on_all(hall, Role::control, crash, 500ms), 20s);
  rest();
  EXPECT_EQ(run.tally.complete, 250U);
}

TEST_P(Race, AReturningCoordinatorAdoptsTrainsThatOnlyStorageHolds) {
  Hall& hall = open();
  const auto& run = start(6);
  until_trigger(run.first);
  const Fault controls = on_all(hall, Role::control, crash);
  hall.wait(3s);
  ASSERT_EQ(run.tally.total(), 0U);
  suffer(on_all(hall, Role::builder, crash), 0s);
  suffer(on_all(hall, Role::frontend, crash), 0s);
  controls.heal();
  rest();
  EXPECT_EQ(run.tally.complete, 6U);
}

TEST_P(Race, AFewParkedPiecesComeHomeBeforeTheirFileIsSealed) {
  Plan plan = small_hall();
  plan.config.hall.trains_per_file = 32;
  Hall& hall = open(plan);
  const auto& run = start(32);
  const TrainId train = run.first + 16;
  hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
    const auto* offer = std::get_if<PieceOffer>(&message);
    return from.role != Role::builder || to != storage_node(0) || offer == nullptr ||
           offer->info.key.train != train;
  };
  until([&] { return run.has_verdict(train); });
  const PieceKey key = verdict(run, train).key({run.id, 0}, module_part(0));
  ASSERT_EQ(hall.disks[0].intact(key), nullptr);
  rest();
  hall.network.tap = nullptr;
  EXPECT_NE(hall.disks[0].intact(key), nullptr);
  EXPECT_EQ(run.tally.complete, 32U);
}

TEST_P(Race, ManyParkedPiecesBeginAFileWhereTheyLanded) {
  Plan plan = small_hall();
  plan.config.hall.trains_per_file = 32;
  Hall& hall = open(plan);
  const auto& run = start(32);
  until_trigger(run.first + 12);
  const Fault fault = pause(hall, storage_node(0));
  until([&] { return run.all_decided(); });
  const Verdict last = verdict(run, *run.last);
  fault.heal();
  rest();
  const FileKey file{{run.id, 0}, module_part(0)};
  EXPECT_EQ(hall.disks[0].image().visible(file)->trains.front(), run.first);
  EXPECT_EQ(hall.disks[last.layout.modules[0]].image().visible(file)->trains.back(), last.train);
  EXPECT_EQ(hall.disks[0].intact(last.key(file.range, file.part)), nullptr);
  EXPECT_EQ(run.tally.complete, 32U);
}

TEST_P(Race, AFormerOwnerWithdrawsItsFile) {
  Hall& hall = open();
  const auto& run = start(4);
  rest();
  const FileKey file{{run.id, 0}, module_part(0)};
  const auto copies = [&] {
    return std::ranges::count_if(hall.disks, [&](const Disk& disk) {
      const auto found = disk.image().files.find(file);
      return found != disk.image().files.end() &&
             found->second.state == ShelfListing::State::visible;
    });
  };
  const Fault fault = pause(hall, storage_node(0));
  until([&] { return copies() == 2; });
  fault.heal();
  rest();
  EXPECT_EQ(copies(), 1);
}

// Nodes 0 and 1 act on different placements, each of which gives the other's pieces to itself.
TEST_P(Race, NodesWithDifferentPlacementsDoNotDeleteEachOthersShare) {
  Plan plan = small_hall();
  plan.config.recovery.repair_after = 1s;
  Hall& hall = open(plan);
  const auto& run = start(4);
  rest();
  for (unsigned turn = 0; turn < 6; ++turn) {
    const unsigned deaf = turn % 2;
    const Fault fault = cut(hall, storage_node(deaf), all(Role::control), Way::both);
    until([&] { return !run.placement(0)->nodes.contains(deaf); });
    suffer(fault, world.random.between(0ms, 60ms));
  }
  rest();
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Race, AControlNodeReturnsAfterTheOthersHaveCompactedTheLog) {
  Hall& hall = open();
  const auto& before = start(4);
  rest();
  const Fault fault = crash(hall, control_node(0));
  ASSERT_TRUE(hall.await([&] { return hall.log.compacted(); }, 1h));
  fault.heal();
  rest();
  suffer(on_all(hall, std::nullopt, power_off, 500ms), 1s);
  rest();
  const auto& after = start(4);
  rest();
  EXPECT_EQ(after.tally.complete, 4U);
  EXPECT_TRUE(reads_back(before));
}

TEST_P(Race, ABuilderPausedBeyondTheBufferCostsNothing) {
  Hall& hall = open();
  const auto& run = start(60);
  until_trigger(run.first + 3);
  hall.wait(world.random.between(0ms, 5ms));
  suffer(pause(hall, builder_node(GetParam() % 3)), GetParam() % 2 == 0 ? 3s : 30s);
  rest();
  EXPECT_EQ(run.tally.complete, 60U);
  EXPECT_LT(longest_wait(run), 2500ms);
}

TEST_P(Race, ABuilderCrashesWithTwentyHalfAssembledTrains) {
  Plan plan = small_hall();
  plan.config.hall.builders = 2;
  plan.config.detector.beat.period = 5ms;
  plan.travels_singly = true;
  Hall& hall = open(plan);
  std::set<TrainKey> begun;
  hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
    const auto* data = std::get_if<FragmentData>(&message);
    if (data == nullptr || to != builder_node(0)) return true;
    begun.insert(data->train);
    return from != frontend_node(2);
  };
  const auto& run = start(200);
  const auto half_assembled = [&] {
    return std::ranges::count_if(begun, [&](TrainKey key) { return !run.has_verdict(key.train); });
  };
  until([&] { return half_assembled() >= 20; });
  hall.crash(builder_node(0));
  rest();
  EXPECT_EQ(run.tally.complete, 200U);
}

TEST_P(Race, ABuilderCrashesWithHalfAssembledBlocks) {
  Plan plan = small_hall();
  plan.config.hall.builders = 2;
  plan.config.detector.beat.period = 5ms;
  Hall& hall = open(plan);
  std::set<TrainKey> begun;
  hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
    const auto* data = std::get_if<FragmentData>(&message);
    if (data == nullptr || to != builder_node(0)) return true;
    begun.insert(data->train);
    return from != frontend_node(2);
  };
  const auto& run = start(200);
  ASSERT_EQ(run.settings.block_trains, 8U);
  const auto is_open = [&](TrainKey key) { return !run.has_verdict(key.train); };
  until([&] { return std::ranges::count_if(begun, is_open) >= 3; });
  hall.crash(builder_node(0));
  rest();
  EXPECT_EQ(run.tally.complete, 200U);
}

TEST_P(Race, BuildersMemoryAbsorbsATwentySecondStallOfAllStorage) {
  Hall& hall = open();
  const auto& run = start(250);
  until_trigger(run.first + 3);
  suffer(on_all(hall, Role::storage, pause), 20s);
  rest();
  EXPECT_EQ(run.tally.complete, 250U);
}

TEST_P(Race, ARunClosesByItselfAfterAPowerCutDuringRecoveryFromAPowerCut) {
  Hall& hall = open();
  const auto& run = start(StartRequest{});
  until([&] { return run.tally.complete >= 10; });
  suffer(on_all(hall, std::nullopt, power_off, 500ms), 5s);
  hall.wait(world.random.between(0s, 3s));
  suffer(on_all(hall, std::nullopt, power_off, 500ms), 5s);
  rest();
  EXPECT_EQ(run.end_cause, EndCause::hall_down);
  EXPECT_TRUE(reads_back(run));
}

// For a run whose hall goes down now.
TrainId latest_end(const Hall& hall, const trainline::Run& run) {
  const Beat& beat = run.settings.beat;
  return beat.train_at(beat.trigger_of(run.newest_decided) + hall.config.recovery.patience + 2s);
}

TEST_P(Race, ARunEndsWithItsPowerCutThoughTheLogLosesItsFirstStops) {
  Hall& hall = open();
  const auto& run = start(StartRequest{});
  until([&] { return run.tally.complete >= 10; });
  const TrainId latest = latest_end(hall, run);
  unsigned stops = 0;
  hall.log.loses = [&](std::string_view stored) {
    const LogEntry entry = from_fields<LogEntry>(without_format_mark(stored).value()).value();
    return has<StopRun>(entry) && !has<BeginEpoch>(entry) && ++stops <= 2;
  };
  suffer(on_all(hall, std::nullopt, power_off, 500ms), 4 * hall.config.recovery.patience);
  rest();
  EXPECT_GT(stops, 2U);
  EXPECT_EQ(run.end_cause, EndCause::hall_down);
  EXPECT_LE(run.last.value() - run.first, latest - run.first);
  EXPECT_TRUE(reads_back(run));
  hall.log.loses = nullptr;
}

TEST_P(Race, FrontendsThatStartFirstAndAreHeardLastAddNoTrainToARunFromBeforeAPowerCut) {
  Plan plan = small_hall();
  plan.config.detector.buffer = 8s;
  Hall& hall = open(plan);
  const auto& run = start(StartRequest{});
  until([&] { return run.tally.complete >= 10; });
  const TrainId latest = latest_end(hall, run);
  for (const NodeId node : hall.config.nodes()) hall.power_off(node);
  hall.wait(4 * hall.config.recovery.patience);
  hall.network.tap = [&](NodeId from, NodeId, const Message& message) {
    return run.last || from.role != Role::frontend || !std::holds_alternative<Report>(message);
  };
  for (const NodeId node : all(Role::frontend)) hall.start(node);
  hall.wait(1s);
  for (const NodeId node : hall.config.nodes()) {
    if (node.role != Role::frontend) hall.start(node);
  }
  rest();
  EXPECT_LE(run.last.value() - run.first, latest - run.first);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Race, AWokenControlNodeStartsNoRunForAClientThatHasLeft) {
  Hall& hall = open();
  const NodeId asked = hall.client().mirror().feed().value();
  const Fault fault = pause(hall, asked);
  hall.client().start({});
  hall.wait(500ms);
  hall.crash(kClient);
  suffer(fault, 30s);
  hall.wait(10s);
  EXPECT_TRUE(hall.catalog().runs().empty());
}

TEST_P(Race, AWokenControlNodeStartsNoRunThatAnotherHasRefused) {
  Hall& hall = open();
  start(30);
  const Fault fault = pause(hall, hall.client().mirror().feed().value());
  EXPECT_EQ(hall.await(hall.client().start({}), kLimit).value().result, Reply::Result::refused);
  suffer(fault, 10s);
  hall.wait(10s);
  EXPECT_EQ(hall.catalog().runs().size(), 1U);
}

TEST_P(Race, AClockThatIsWrongOnlyWhileReportsArriveShiftsNoRun) {
  Hall& hall = open();
  const NodeId asked = hall.client().mirror().feed().value();
  std::optional<Fault> wrong;
  hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
    if (!wrong && to == asked && from.role != Role::control &&
        std::holds_alternative<Report>(message)) {
      wrong = skew_clock(hall, asked, -26min);
    }
    return true;
  };
  while (!wrong) hall.wait(100us);
  hall.network.tap = nullptr;
  suffer(*wrong, 3ms);
  const auto& run = start(1);
  EXPECT_LT(run.settings.beat.trigger_of(run.first), world.wall() + 1s);
}

TEST_P(Race, AControlNodeThatRestartsWithAWrongClockCostsNoTrain) {
  Plan plan = small_hall();
  plan.config.hall.control = 1;
  Hall& hall = open(plan);
  const auto& run = start(200);
  for (int round = 0; round < 8; ++round) {
    hall.wait(world.random.between(1500ms, 2s));
    const Fault down = crash(hall, control_node(0));
    const Fault wrong = skew_clock(hall, control_node(0), 17min);
    suffer(down, 600ms);
    suffer(wrong, 1s);
  }
  EXPECT_TRUE(reads_back(run));
  EXPECT_EQ(run.tally.complete, 200U);
}

TEST_P(Race, AStartThatWasHeldUpStartsNoRunAfterItsRepeatWasRefused) {
  Plan plan = small_hall();
  plan.network.link_timeout = 30s;
  Hall& hall = open(plan);
  const auto& run = start(30);
  const Fault fault = cut(hall, kClient, {hall.client().mirror().feed().value()}, Way::both);
  EXPECT_EQ(hall.await(hall.client().start({}), kLimit).value().result, Reply::Result::refused);
  until([&] { return run.finished(); });
  suffer(fault, 1s);
  hall.wait(10s);
  EXPECT_EQ(hall.catalog().runs().size(), 1U);
}

TEST_P(Race, ARestartedBuilderIsOfferedWhatTheOtherDeclines) {
  Plan plan = small_hall();
  plan.config.hall.builders = 2;
  Hall& hall = open(plan);
  const auto& run = start(100);
  until_trigger(run.first + 3);
  suffer(power_off(hall, builder_node(0)), 1500ms);
  hall.wait(200ms);
  const Fault fault = skew_clock(hall, builder_node(1), -400s);
  until([&] { return run.all_decided(); });
  fault.heal();
  rest();
  EXPECT_EQ(run.tally.complete, 100U);
  EXPECT_LT(longest_wait(run), 2500ms);
}

// The rival that it stands down for has yet to claim anywhere.
TEST_P(Race, ABuilderThatStandsDownTakesNoFragmentWithIt) {
  Hall& hall = open();
  bool outbid = false;
  unsigned abandons = 0;
  hall.network.tap = [&](NodeId from, NodeId, const Message& message) {
    abandons += std::holds_alternative<Abandon>(message);
    const auto* pull = std::get_if<Pull>(&message);
    if (pull == nullptr || std::exchange(outbid, true)) return true;
    for (const NodeId frontend : all(Role::frontend)) {
      hall.machine(frontend).process->send(from, Assign{pull->key, Assignment::surplus}, {});
    }
    return true;
  };
  const auto& run = start(3);
  rest();
  EXPECT_GT(abandons, 0U);
  EXPECT_EQ(run.tally.complete, 3U);
}

// Front-end 0 returns to the second candidate just after front-end 1 has evicted the fragment that
// the owner holds. Each attempt then lacks one module, and the healthy one must be saved.
TEST_P(Race, ALateFrontendDoesNotCostAHealthyModule) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = 4;
  plan.config.hall.builders = 2;
  plan.network.link_timeout = 30s;
  Hall& hall = open(plan);
  const auto& run = start(30);
  const auto builder = [&](unsigned rank) { return builder_node(candidate(run.first, 2, rank)); };
  const Fault early = skew_clock(hall, frontend_node(1), 200ms);
  const Fault from_owner = cut(hall, frontend_node(0), {builder(0)}, Way::both);
  const Fault from_second = cut(hall, frontend_node(0), {builder(1)}, Way::both);
  bool second_pulled = false;
  hall.network.tap = [&](NodeId, NodeId to, const Message& message) {
    // With a copy the train would be complete.
    const auto* offer = std::get_if<Offer>(&message);
    if (offer != nullptr && offer->kind == Offer::Kind::copy) return false;
    const auto* data = std::get_if<FragmentData>(&message);
    second_pulled |= data != nullptr && to == builder(1) && data->train.train == run.first;
    return true;
  };
  until_trigger(run.first + 18);
  suffer(from_second, 20ms);
  until([&] { return run.has_verdict(run.first); });
  EXPECT_TRUE(second_pulled);
  EXPECT_EQ(verdict(run, run.first).present().members(), std::vector({1U, 2U, 3U}));
  from_owner.heal();
  early.heal();
  rest();
}

TEST_P(Race, ASlowDiskIsWaitedForOnceAndNotForEachFile) {
  Plan plan = small_hall();
  plan.config.hall.trains_per_file = 1;
  Hall& hall = open(plan);
  const auto& run = start({.trains = 20, .dark = true});
  until([&] { return run.all_decided(); });
  const Duration began = world.now();
  const Fault fault = slow_disk(hall, 0, 10s);
  until([&] { return run.finished(); });
  EXPECT_LT(to_seconds(world.now() - began), 15);
  fault.heal();
  rest();
}

INSTANTIATE_TEST_SUITE_P(Sim, Race, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
