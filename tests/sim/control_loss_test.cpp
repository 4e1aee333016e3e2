// The control nodes' log goes back, and the witnesses bring the catalog back. The checker objects
// to any verdict or run number that is given twice, and to any harm to a saved train.

#include "sim/control_loss.h"
#include "processing/parity.h"
#include "sim/script.h"
#include "sim/stale_catalog.h"

namespace trainline::sim {
namespace {

using testing::HasSubstr;

class LostControl : public Script {
 protected:
  // Of the control disks before the first run. For half of the seeds they are lost instead.
  ControlBackup old_disks(Hall& hall) {
    return GetParam() % 2 == 0 ? ControlBackup{} : back_up_control(hall);
  }
  void expect_whole(Hall& hall, RunId run, unsigned trains) {
    rest();
    ASSERT_NE(hall.catalog().find(run), nullptr);
    EXPECT_EQ(hall.catalog().find(run)->tally.complete, trains);
    EXPECT_EQ(raw(start(1).id), raw(run) + 1);
    rest();
    EXPECT_TRUE(reads_back(*hall.catalog().find(run)));
  }
  // Control nodes write to it again before they have read their last entry.
  static Plan with_slow_log() {
    Plan plan = small_hall();
    plan.log.latency = 200ms;
    plan.config.detector.beat.period = 20ms;
    return plan;
  }
  // Returns when a verdict has been committed that the backup lacks. No control node has read it,
  // so nothing tells them that the old log is another.
  static ControlBackup before_a_verdict(Hall& hall, RunId run) {
    const Tally& tally = hall.catalog().find(run)->tally;
    hall.await([&] { return tally.complete >= 5; }, kLimit);
    ControlBackup backup;
    for (const std::uint64_t before = tally.complete; tally.complete == before; hall.wait(100us)) {
      backup = back_up_control(hall);
    }
    return backup;
  }
  static constexpr IndexSet kAll = IndexSet::first(3);
};

TEST_P(LostControl, NothingIsServedUntilStorageIsBackHoweverLongTheNewLogGrows) {
  Hall& hall = open();
  const ControlBackup backup = old_disks(hall);
  const RunId run = start(20).id;
  rest();
  const Fault fault = lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, backup);
  for (const NodeId node : all(Role::control)) hall.start(node);
  hall.wait(60s);
  EXPECT_FALSE(hall.checker.is_confirmed());
  EXPECT_THAT(warnings(Role::control), HasSubstr("Start storage-0, storage-1, storage-2"));
  suffer(fault, 0s);
  expect_whole(hall, run, 20);
}

TEST_P(LostControl, ARunWithASavedTrainIsNotForgottenThoughItsStartWaitedForSlowDisks) {
  Hall& hall = open();
  const RunId earlier = start(1).id;
  rest();
  // The deletion keeps each copy of the catalog busy, while pieces are written at full speed.
  for (const NodeId node : all(Role::storage)) hall.machine(node).disk_delay = 2s;
  hall.client().erase(earlier);
  hall.wait(500ms);
  for (const NodeId node : all(Role::storage)) hall.machine(node).disk_delay = 0s;
  const RunId run = start(1).id;
  until([&] { return hall.catalog().find(run)->tally.complete == 1; });
  suffer(lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, {}), 0s);
  expect_whole(hall, run, 1);
}

TEST_P(LostControl, ARunWhoseDeletionIsForgottenIsStillWhole) {
  Hall& hall = open();
  const RunId first = start(1).id;
  rest();
  const RunId run = start(4).id;
  rest();
  // The first deletion keeps each copy of the catalog busy, while files could go at full speed.
  for (const NodeId node : all(Role::storage)) hall.machine(node).disk_delay = 2s;
  hall.client().erase(first);
  hall.wait(500ms);
  for (const NodeId node : all(Role::storage)) hall.machine(node).disk_delay = 0s;
  hall.client().erase(run);
  hall.wait(500ms);
  ASSERT_EQ(hall.catalog().find(run), nullptr);
  suffer(lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, {}), 0s);
  expect_whole(hall, run, 4);
}

TEST_P(LostControl, ARunningRunLosesNoTrain) {
  Hall& hall = open();
  const ControlBackup backup = old_disks(hall);
  const RunId run = start(40).id;
  hall.wait(2s);
  suffer(lose_control_disks(hall, {.nodes = kAll}, backup), 1s);
  expect_whole(hall, run, 40);
}

TEST_P(LostControl, ControlNodesThatKeepRunningNoticeThatTheirLogHasGoneBack) {
  Hall& hall = open();
  const ControlBackup backup = old_disks(hall);
  const RunId run = start(20).id;
  rest();
  suffer(lose_control_disks(hall, {}, backup), 0s);
  expect_whole(hall, run, 20);
}

TEST_P(LostControl, SurvivorsThatLagDoNotChangeTheOldLog) {
  Hall& hall = open(with_slow_log());
  const RunId run = start(100).id;
  suffer(lose_control_disks(hall, {}, before_a_verdict(hall, run)), 0s);
  expect_whole(hall, run, 100);
}

TEST_P(LostControl, SurvivorsThatSleepThroughTheFenceDoNotChangeItEither) {
  Hall& hall = open(with_slow_log());
  const RunId run = start(100).id;
  const ControlBackup backup = before_a_verdict(hall, run);
  const Fault asleep = on_all(hall, Role::control, pause);
  hall.log.roll_back(backup.log);
  suffer(asleep, 2 * ReplicatedLog::kFence);
  expect_whole(hall, run, 100);
}

TEST_P(LostControl, ARunThatOnlyALateStorageNodeStillKnowsComesBackWithIt) {
  Hall& hall = open();
  const ControlBackup backup = back_up_control(hall);
  const std::vector<std::string> old_copy = hall.disks[0].image().catalog;
  const RunId run = start(4).id;
  rest();
  const Fault down = on_all(hall, Role::storage, power_off);
  for (const unsigned node : {0, 1}) {
    Disk::Image image = hall.disks[node].image();
    image.catalog = old_copy;
    hall.disks[node].exchange(image);
  }
  suffer(lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, backup), 0s);
  for (const unsigned node : {0, 1}) hall.start(storage_node(node));
  until([&] { return hall.checker.is_confirmed(); });
  EXPECT_EQ(hall.catalog().find(run), nullptr);
  EXPECT_EQ(hall.catalog().newest_run(), run) << "its folders keep its number from being used";
  down.heal();
  expect_whole(hall, run, 4);
}

TEST_P(LostControl, WithTwoStorageNodesAwayItWaitsForThemOrForTheOperator) {
  Hall& hall = open();
  const ControlBackup backup = old_disks(hall);
  const RunId run = start(4).id;
  rest();
  for (const unsigned node : {1, 2}) hall.crash(storage_node(node));
  suffer(lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, backup), 0s);
  hall.wait(30s);
  EXPECT_THAT(warnings(Role::control), HasSubstr("trainline recover"));
  hall.machine(kClient).process->send(control_node(1), RecoverRequest{1}, {});
  until([&] { return hall.checker.is_confirmed(); });
  for (const unsigned node : {1, 2}) hall.start(storage_node(node));
  expect_whole(hall, run, 4);
}

TEST_P(LostControl, ASubscriptionThatComesBeforeTheCatalogIsServedIsKept) {
  Hall& hall = open();
  const Fault fault = lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, old_disks(hall));
  for (const NodeId node : all(Role::control)) hall.start(node);
  hall.wait(10s);
  ASSERT_FALSE(hall.checker.is_confirmed());
  hall.machine(kClient).process->send(control_node(1), Subscribe{}, {});
  bool fed = false;
  hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
    fed |= from == control_node(1) && to == kClient &&
           std::holds_alternative<CatalogSnapshot>(message);
    return from != kClient;  // It cannot ask again.
  };
  hall.wait(1s);
  EXPECT_FALSE(fed);
  suffer(fault, 0s);
  EXPECT_TRUE(hall.await([&] { return fed; }, 10s));
  hall.network.tap = {};
}

TEST_P(LostControl, APartialTrainWithNoParityIsStillSavedAfterItsVerdictIsLost) {
  Plan plan = small_hall();
  plan.config.hall.redundancy = false;
  Hall& hall = open(plan);
  const Fault short_trains = glitch(hall, 1, Glitch::Kind::short_train);
  const trainline::Run& run = start(20);
  const TrainKey train{run.id, run.first + 1};
  until([&] { return run.has_verdict(run.first); });
  hall.wait(50ms);
  const ControlBackup backup = back_up_control(hall);
  hall.network.tap = [](NodeId from, NodeId to, const Message& /*message*/) {
    return from.role != Role::control || to.role != Role::storage;  // So no copy has the verdict.
  };
  until([&] { return run.has_verdict(train.train); });
  const Fault fault = lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, backup);
  hall.network.tap = nullptr;
  short_trains.heal();
  suffer(fault, 1s);
  rest();
  EXPECT_EQ(hall.checker.trains().at(train).verdict.outcome, Outcome::partial);
}

TEST_P(LostControl, APartialTrainWhoseParityIsAllOnTheAbsentNodeIsStillSaved) {
  Plan plan = small_hall();
  plan.config.hall.storage = 4;
  Hall& hall = open(plan);
  const Fault short_trains = glitch(hall, 1, Glitch::Kind::short_train);
  const trainline::Run& run = start(20);
  const TrainKey train{run.id, run.first + 1};
  until([&] { return run.has_verdict(run.first); });
  hall.wait(50ms);
  const ControlBackup backup = back_up_control(hall);
  hall.network.tap = [](NodeId from, NodeId to, const Message& /*message*/) {
    return from.role != Role::control || to.role != Role::storage;  // So no copy has the verdict.
  };
  until([&] { return run.has_verdict(train.train); });
  const Verdict told = verdict(run, train.train);
  ASSERT_EQ(told.layout.parity.size(), 1U);
  const NodeId absent = storage_node(told.layout.parity.front());
  const Fault fault =
      lose_control_disks(hall, {.nodes = kAll, .power_cut = true, .late = absent}, backup);
  hall.network.tap = nullptr;
  short_trains.heal();
  suffer(fault, 1s);
  until([&] { return hall.checker.is_confirmed() && hall.catalog().find(train.run)->finished(); });
  EXPECT_EQ(hall.checker.trains().at(train).verdict.present(), told.present());
  hall.start(absent);
  rest();
  EXPECT_TRUE(reads_back(*hall.catalog().find(train.run)));
}

TEST_P(LostControl, APartialAttemptThatTooFewNodesShowGivesWayToTheOneThatWasSaved) {
  Plan plan = small_hall();
  plan.config.hall.storage = 4;
  Hall& hall = open(plan);
  const trainline::Run& run = start(1);
  const TrainKey train{run.id, run.first};
  hall.wait(50ms);
  for (const unsigned node : {2, 3}) hall.power_off(storage_node(node));
  const ControlBackup backup = back_up_control(hall);
  // Only their pieces will tell that the other two saved it.
  hall.network.tap = [](NodeId from, NodeId to, const Message& /*message*/) {
    return from.role != Role::control || to.role != Role::storage;
  };
  until([&] { return run.tally.complete == 1; });
  for (const unsigned node : {0, 1}) hall.power_off(storage_node(node));
  hall.network.tap = nullptr;

  // The two that died had got an earlier attempt, with only module 0.
  const Bytes frames = hall.checker.trains().at(train).pieces[0];
  const Bytes parity = make_parity(std::vector{frames, Bytes(), Bytes()}, std::array{0U}).front();
  const Verdict earlier{.train = train.train, .attempt = AttemptId{7}};
  const auto plant = [&](unsigned node, Part part, const Bytes& bytes, ModuleSet covers) {
    const PieceInfo info{earlier.key({train.run, 0}, part), digest_of(bytes), 2, covers};
    Disk::Image image = hall.disks[node].image();
    image.files[file_of(info.key)].records[info.key] = {{info, bytes}};
    hall.disks[node].exchange(image);
  };
  plant(2, module_part(0), frames, {});
  plant(3, parity_part(0), parity, ModuleSet::first(1));

  suffer(lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, backup), 0s);
  for (const unsigned node : {2, 3}) hall.start(storage_node(node));
  until([&] { return asks_to_give_up(hall); });
  give_up(hall);
  until([&] { return hall.catalog().find(train.run)->finished(); });
  EXPECT_EQ(hall.catalog().find(train.run)->tally.partial, 1U);
  for (const unsigned node : {0, 1}) hall.start(storage_node(node));
  rest();
  const trainline::Run& revised = *hall.catalog().find(train.run);
  EXPECT_EQ(revised.tally.complete, 1U);
  EXPECT_THAT(revised.missing_by_module, testing::Each(0U));
  EXPECT_TRUE(reads_back(revised));
}

TEST_P(LostControl, AnAdoptedTrainSurvivesTheLossOfAMachineWithTwoNodes) {
  Plan plan = small_hall();
  plan.config.hall.storage = 4;
  for (unsigned node = 0; node < 4; ++node) {
    plan.config.hosts[storage_node(node)] = fmt::format("127.0.1.{}", node % 2);
  }
  Hall& hall = open(plan);
  hall.network.tap = [](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    const auto* offer = std::get_if<PieceOffer>(&message);
    return offer == nullptr || offer->info.key.part != parity_part(0);
  };
  const trainline::Run& run = start(1);
  until_trigger(run.first + 1);
  ASSERT_EQ(run.tally.total(), 0U);
  const Fault outage = on_all(hall, std::nullopt, power_off);
  hall.network.tap = nullptr;
  suffer(outage, 1s);
  rest();
  EXPECT_EQ(run.tally.complete, 1U);
}

TEST_P(LostControl, PiecesOfANodeThatKnowsMoreReviseNothingBeforeItsCopyIsMerged) {
  Plan plan = small_hall();
  plan.config.hall.storage = 4;
  plan.config.recovery.repair_after = 1s;
  Hall& hall = open(plan);
  const trainline::Run& run = start(40);
  const RunId id = run.id;
  hall.wait(50ms);
  for (const unsigned node : {2, 3}) hall.power_off(storage_node(node));
  const ControlBackup backup = back_up_control(hall);
  // A stop cuts off a train that is wholly stored, and whose verdict is still on its way.
  const TrainId last = run.first + 25;
  hall.network.tap = [&](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    return std::ranges::none_of(proposed(message),
                                [&](const Decide& it) { return it.verdict.train > last; });
  };
  until_trigger(last + 2);
  hall.client().mirror().propose({StopRun{id, last}});
  until([&] { return run.finished(); });
  hall.wait(1s);
  for (const unsigned node : {0, 1}) hall.power_off(storage_node(node));
  suffer(lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, backup), 0s);
  for (const unsigned node : {2, 3}) hall.start(storage_node(node));
  recover(hall);
  until([&] { return asks_to_give_up(hall); });
  give_up(hall);
  until([&] { return hall.catalog().find(id)->finished(); });

  // Their disks are slow to give their copies, which their first reports therefore lack.
  hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
    if (const auto* report = std::get_if<Report>(&message);
        report != nullptr && report->position && from.role == Role::storage && from.index < 2) {
      Report without = *report;
      without.position.reset();
      hall.machine(from).process->send(to, without, {});
      return false;
    }
    return true;
  };
  for (const unsigned node : {0, 1}) hall.start(storage_node(node));
  hall.wait(8s);
  hall.network.tap = nullptr;
  rest();
  EXPECT_EQ(hall.catalog().find(id)->last, last);
  EXPECT_EQ(hall.catalog().find(id)->tally.complete, 26U);
}

TEST_P(LostControl, TrainsThatAMergeReopensWaitForTheNodeThatCausedIt) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = 1;  // So any one piece gives its train.
  Hall& hall = open(plan);
  const trainline::Run& run = start(200);
  const RunId id = run.id;
  hall.wait(50ms);
  const ControlBackup backup = back_up_control(hall);
  const std::array old_images{hall.disks[0].image(), hall.disks[1].image()};
  hall.client().mirror().propose({StopRun{id, run.first + 23}});
  until([&] { return run.finished(); });
  rest();
  std::set<TrainId> kept;
  for (const auto& [name, file] : hall.disks[2].image().files) {
    for (const auto& [key, record] : file.records) {
      if (is_of_train(key.part)) kept.insert(key.train);
    }
  }
  ASSERT_FALSE(kept.empty());

  const NodeId late = storage_node(2);
  on_all(hall, Role::storage, power_off);
  for (const unsigned node : {0, 1}) hall.disks[node].replace(old_images.at(node));
  suffer(lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, backup), 0s);
  for (const unsigned node : {0, 1}) hall.start(storage_node(node));
  until([&] { return hall.checker.is_confirmed() && hall.catalog().find(id)->finished(); });
  const auto is_saved = [&](TrainId it) { return verdict(*hall.catalog().find(id), it).saved(); };
  ASSERT_TRUE(std::ranges::none_of(kept, is_saved));
  ASSERT_GT(hall.catalog().find(id)->tally.complete, 24U) << "so this account prevails";

  // The node is slow to accept the merged catalog.
  hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
    const auto* report = std::get_if<Report>(&message);
    if (report == nullptr || from != late || !report->folder.is_checked) return true;
    Report unchecked = *report;
    unchecked.folder.is_checked = false;
    hall.machine(from).process->send(to, unchecked, {});
    return false;
  };
  hall.start(late);
  hall.wait(15s);
  hall.network.tap = nullptr;
  EXPECT_FALSE(hall.catalog().find(id)->finished());
  until([&] { return hall.catalog().find(id)->finished(); });
  EXPECT_TRUE(std::ranges::all_of(kept, is_saved));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostControl, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
