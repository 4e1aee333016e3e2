// The control nodes' log goes back, and the witnesses bring the catalog back. The checker objects
// to any verdict or run number that is given twice, and to any harm to a saved train.

#include "sim/control_loss.h"
#include "processing/parity/parity.h"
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

TEST_P(LostControl, ARunThatRestartedStorageKnewOnlyFromItsPeersIsNotForgotten) {
  Hall& hall = open();
  start(1);
  rest();
  const Fault deaf = cut_from_control(hall, kAll);
  hall.network.tap = [](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    return !std::holds_alternative<CatalogOffer>(message);
  };
  const RunId run = start(10).id;
  const Fault restart = on_all(hall, Role::storage, crash);
  hall.network.tap = nullptr;
  for (const Disk& disk : hall.disks) ASSERT_LT(catalog_in(disk.image().catalog).newest_run(), run);
  suffer(restart, 100ms);
  until([&] { return hall.catalog().find(run)->tally.complete == 10; });
  const Fault outage = lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, {});
  deaf.heal();
  suffer(outage, 0s);
  expect_whole(hall, run, 10);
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

TEST_P(LostControl, AnOldStorageNodeIsOutrankedByACurrentOne) {
  Hall& hall = open();
  const ControlBackup backup = old_disks(hall);
  const Disk::Image old_image = hall.disks[0].image();
  const Fault away = power_off(hall, storage_node(1));
  hall.wait(2s);
  const RunId run = start(4).id;
  until([&] { return hall.catalog().find(run)->finished(); });
  const Fault outage = lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, backup);
  hall.disks[0].replace(old_image);
  away.heal();
  suffer(outage, 0s);
  expect_whole(hall, run, 4);
}

TEST_P(LostControl, WithTwoStorageNodesAwayItWaitsForThem) {
  Hall& hall = open();
  const ControlBackup backup = old_disks(hall);
  const RunId run = start(4).id;
  rest();
  for (const unsigned node : {1, 2}) hall.crash(storage_node(node));
  suffer(lose_control_disks(hall, {.nodes = kAll, .power_cut = true}, backup), 0s);
  for (const StorageSet too_few : {StorageSet{}, StorageSet::only(1)}) {
    hall.machine(kClient).process->send(control_node(1), RecoverRequest{1, too_few}, {});
    hall.wait(15s);
  }
  EXPECT_FALSE(hall.checker.is_confirmed());
  EXPECT_THAT(warnings(Role::control), HasSubstr("recover --without storage-1,storage-2"));
  for (const unsigned node : {1, 2}) hall.start(storage_node(node));
  expect_whole(hall, run, 4);
}

TEST_P(LostControl, AnEmptyFolderDoesNotCountAndServesAgainOnceItIsWrittenOff) {
  Plan plan = small_hall();
  plan.config.hall.storage = 2;
  Hall& hall = open(plan);
  const RunId run = start(4).id;
  rest();
  const Fault outage = on_all(hall, std::nullopt, power_off);
  hall.disks[1].replace({});
  suffer(outage, 1s);
  hall.wait(30s);
  EXPECT_THAT(warnings(Role::control), HasSubstr("recover --without storage-1`"));
  recover(hall, StorageSet::only(1));
  expect_whole(hall, run, 4);
  EXPECT_EQ(hall.catalog().roster().storage(), StorageSet::first(2));
}

TEST_P(LostControl, AWrittenOffNodeThatHearsNoControlNodeAddsNothingToItsFolder) {
  Plan plan = small_hall();
  plan.config.hall.storage = 4;
  Hall& hall = open(plan);
  until_trigger(start(StartRequest{}).first + 5);
  const Fault down = crash(hall, storage_node(0));
  hall.wait(2s);
  recover(hall, StorageSet::only(0));
  const Disk::Image before = hall.disks[0].image();
  const Fault deaf = cut_from_control(hall, StorageSet::only(0));

  // As from a builder that has not heard of it either, before any peer has told the node.
  hall.network.tap = [](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    return !std::holds_alternative<CatalogOffer>(message);
  };
  suffer(down, 0s);
  hall.wait(3s);
  bool is_refused = false;
  hall.network.tap = [&](NodeId from, NodeId /*to*/, const Message& message) {
    if (from == storage_node(0) && std::holds_alternative<PieceAck>(message)) is_refused = true;
    EXPECT_FALSE(from == storage_node(0) && std::holds_alternative<Grant<PieceKey>>(message));
    return !std::holds_alternative<CatalogOffer>(message);
  };
  PieceOffer offer{before.files.begin()->second.records.begin()->second.piece.info};
  offer.info.key.attempt = AttemptId{7};
  offer.max_size = offer.info.digest.size;
  offer.whole = true;
  hall.machine(builder_node(0)).process->send(storage_node(0), offer, {});
  hall.wait(100ms);
  hall.network.tap = nullptr;
  EXPECT_TRUE(is_refused);

  hall.await(hall.client().stop(), kLimit);
  hall.wait(1s);
  until_trigger(start(300).first + 200);
  EXPECT_EQ(hall.disks[0].image().run_labels, before.run_labels);
  EXPECT_EQ(hall.disks[0].image().files.size(), before.files.size());
  EXPECT_EQ(hall.disks[0].image().catalog, before.catalog);
  deaf.heal();
}

TEST_P(LostControl, WritingNodesOffSkipsRunNumbersOnlyIfTheyCanHaveRecordedAlone) {
  Plan plan = small_hall();
  plan.config.hall.storage = 6;
  Hall& hall = open(plan);
  for (const unsigned node : {0, 1}) hall.crash(storage_node(node));
  hall.wait(2s);
  recover(hall, StorageSet::first(2));
  EXPECT_EQ(hall.catalog().next_run(), RunId{1});

  for (const unsigned node : {2, 3}) hall.crash(storage_node(node));
  suffer(on_all(hall, Role::control, crash), 1s);
  recover(hall, StorageSet::first(4));
  EXPECT_EQ(hall.catalog().next_run(), RunId{1001});
}

TEST_P(LostControl, AnUnconfirmedDeletionRemovesNothingAndIsDroppedWhenItsNodeIsLate) {
  Hall& hall = open();
  const ControlBackup backup = old_disks(hall);
  const RunId run = start(4).id;
  rest();
  hall.wait(1s);
  const Fault deaf = cut_from_control(hall, StorageSet::first(2));
  hall.network.tap = [](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    return !std::holds_alternative<CatalogOffer>(message);
  };
  const std::size_t files = hall.disks[2].image().files.size();
  hall.client().erase(run);
  hall.wait(5s);
  ASSERT_TRUE(catalog_in(hall.disks[2].image().catalog).deleted_runs().contains(run));
  EXPECT_EQ(hall.disks[2].image().files.size(), files);

  const NodeId late = storage_node(2);
  const Fault outage =
      lose_control_disks(hall, {.nodes = kAll, .power_cut = true, .late = late}, backup);
  deaf.heal();
  suffer(outage, 0s);
  until([&] { return hall.checker.is_confirmed(); });
  hall.start(late);
  expect_whole(hall, run, 4);
  EXPECT_TRUE(catalog_in(hall.disks[2].image().catalog).deleted_runs().empty());
}

// As if a second etcd cluster had asked for the promises.
TEST_P(LostControl, NodesThatHavePromisedALaterEpochCopyNothingOfThisOneEvenAfterARestart) {
  Hall& hall = open();
  const RunId run = start(4).id;
  rest();
  const Epoch later{raw(hall.catalog().epoch()) + 1};
  hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
    const auto* report = std::get_if<Report>(&message);
    if (report == nullptr || report->storage.promised != later) return true;
    Report untold = *report;
    untold.storage.promised = {};
    hall.machine(from).process->send(to, untold, {});
    return false;
  };
  for (const NodeId node : {storage_node(0), storage_node(1)}) {
    hall.machine(control_node(0))
        .process->send(node, PromiseRequest{hall.catalog().hall(), later}, {});
    hall.wait(500ms);
    suffer(crash(hall, node), 100ms);
  }
  hall.wait(2s);
  const std::size_t files = hall.disks[2].image().files.size();
  hall.client().erase(run);
  hall.wait(5s);
  ASSERT_EQ(hall.catalog().find(run), nullptr);
  EXPECT_NE(catalog_in(hall.disks[0].image().catalog).find(run), nullptr);
  EXPECT_EQ(hall.disks[2].image().files.size(), files);

  hall.network.tap = nullptr;
  rest();
  EXPECT_GT(hall.catalog().epoch(), later);
}

TEST_P(LostControl, ANodeDoesNotConfirmAChangeThatItsPromisedEpochHasDropped) {
  Hall& hall = open();
  const RunId run = start(4).id;
  rest();
  hall.wait(1s);
  const NodeId node = storage_node(0);
  Process& control = *hall.machine(control_node(0)).process;
  const Epoch later{raw(hall.catalog().epoch()) + 1};
  Catalog rival = hall.catalog();
  rival.apply(encode_entry({7, {CallEpoch{later, rival.called()}, BeginEpoch{later}}, 7}));
  bool is_confirmed = false;
  hall.network.tap = [&](NodeId from, NodeId /*to*/, const Message& message) {
    const auto* reply = std::get_if<Reply>(&message);
    is_confirmed |= from == node && reply != nullptr && reply->result == Reply::Result::done;
    return from != node;
  };
  control.send(node, PromiseRequest{rival.hall(), later}, {});
  hall.wait(50ms);
  hall.client().erase(run);
  hall.wait(200ms);
  ASSERT_EQ(hall.catalog().find(run), nullptr);
  control.send(node, CopyRequest{9, hall.catalog().last_change()}, {});
  hall.wait(50ms);
  control.send(node, CatalogSnapshot{}, Bytes::copy_of(rival.snapshot()));
  hall.wait(200ms);
  hall.network.tap = nullptr;
  ASSERT_EQ(catalog_in(hall.disks[0].image().catalog).epoch(), later);
  EXPECT_FALSE(is_confirmed);
}

TEST_P(LostControl, AControlNodeThatHearsNoOtherJoinsTheirEpoch) {
  Hall& hall = open();
  const Epoch epoch = hall.catalog().epoch();
  hall.network.tap = [](NodeId from, NodeId to, const Message& /*message*/) {
    return from.role != Role::control || to != control_node(2) || from == to;
  };
  suffer(pause(hall, control_node(2)), 1s);
  hall.wait(3s);
  EXPECT_TRUE(hall.status(control_node(2)).value("ready", false));
  EXPECT_EQ(hall.catalog().epoch(), epoch);
  hall.network.tap = nullptr;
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

TEST_P(LostControl, GivingUpIsFinalAndTheAttemptThatWasSavedStaysOnItsNodes) {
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

  const Verdict saved = verdict(run, train.train);

  // The two that died had got an earlier attempt, with only module 0.
  const Bytes frames = hall.checker.trains().at(train).pieces[0];
  const Bytes parity =
      make_parity(std::vector{frames, Bytes(), Bytes()}, std::array{0U}, false).front();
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
  for (const NodeId node : all(Role::storage)) hall.start(node);
  until([&] { return hall.checker.is_confirmed(); });
  for (const unsigned node : {0, 1}) hall.power_off(storage_node(node));
  until([&] { return asks_to_give_up(hall); });
  give_up(hall);
  until([&] { return hall.catalog().find(train.run)->finished(); });
  const Verdict given_up = hall.checker.trains().at(train).verdict;
  EXPECT_EQ(given_up.outcome, Outcome::partial);
  EXPECT_EQ(given_up.maybe_more_on, StorageSet::first(2));
  for (const unsigned node : {0, 1}) hall.start(storage_node(node));
  rest();
  EXPECT_EQ(hall.checker.trains().at(train).verdict, given_up);
  for (const auto& [part, node] : saved.layout.parts(saved.present())) {
    EXPECT_NE(hall.disks[node].intact(saved.key({train.run, 0}, part)), nullptr);
  }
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

INSTANTIATE_TEST_SUITE_P(Seeds, LostControl, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
