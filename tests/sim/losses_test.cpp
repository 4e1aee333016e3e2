// More is lost than parity covers. The hall says what is gone, and goes on with the rest.

#include "catalog/damage.h"
#include "sim/operator.h"
#include "sim/script.h"
#include "sim/stale_catalog.h"

namespace trainline::sim {
namespace {

class Losses : public Script {
 protected:
  static constexpr StorageSet kVictims{0b01010};
  static constexpr unsigned kModules = 8;

  // One run has finished, and another is half recorded.
  void record() {
    Plan plan = small_hall();
    plan.config.detector.shape.modules = kModules;
    plan.config.hall.storage = 5;
    plan.config.hall.trains_per_file = 32;
    hall = &open(plan);
    hall->checker.expects_losses = true;
    old = &start(40);
    rest();
    run = &start(100);
    until([&] { return run->tally.total() >= 45; });
  }
  void strike(const std::function<void(unsigned node)>& fault) {
    for (const unsigned node : kVictims.members()) fault(node);
  }

  // By what is on the disks of the nodes that are up.
  ModuleSet truly_gone(const trainline::Run& of, TrainId train) {
    const auto exists = [&](Part part) {
      return std::ranges::any_of(hall->storage_up().members(), [&](unsigned node) {
        return hall->disks[node].intact(verdict(of, train).key(of.range_of(train), part));
      });
    };
    ModuleSet missing;
    unsigned rows = 0;
    for (unsigned index = 0; index < kModules; ++index) {
      if (!exists(module_part(index))) missing.insert(index);
      rows += exists(parity_part(index)) ? 1 : 0;
    }
    return missing.size() > rows ? missing : ModuleSet{};
  }
  bool is_told_truly(const trainline::Run& of) {
    const auto is_settled = [](const auto& entry) { return entry.second.settled(); };
    if (!of.finished() || !std::ranges::all_of(of.placements, is_settled)) return false;
    for (TrainId train = of.first; train <= of.last.value(); ++train) {
      if (destroyed_modules(of, train) != truly_gone(of, train)) return false;
    }
    return true;
  }
  void until_told_truly() {
    until([&] { return is_told_truly(*run) && is_told_truly(*old); });
  }
  void expect_whole_again() {
    until([&] { return !damage_of(*old).exists() && !damage_of(*run).exists(); });
    rest();
    EXPECT_TRUE(reads_back(*old));
    EXPECT_TRUE(reads_back(*run));
  }

  Hall* hall = nullptr;
  const trainline::Run* old = nullptr;
  const trainline::Run* run = nullptr;
};

TEST_P(Losses, TwoEmptiedDisksAreRecordedAndTheRunFinishes) {
  record();
  strike([&](unsigned node) { swap_disk(*hall, node, {}).heal(); });
  until([&] { return run->all_decided(); });
  EXPECT_TRUE(hall->await([&] { return run->finished(); }, 10s));
  until_told_truly();
  EXPECT_EQ(run->tally.complete, 100U);
  EXPECT_EQ(damage_of(*old).trains, 40U);
  EXPECT_TRUE(damage_of(*old).unheard.empty());
  EXPECT_THAT(warnings(Role::control), testing::HasSubstr("has lost part of run 2 and 1 more"));
}

TEST_P(Losses, ATrainOfABlockLosesNoModuleThatItLacked) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = kModules;
  plan.config.detector.beat.period = 5ms;
  plan.config.hall.storage = 5;
  plan.config.hall.trains_per_file = 64;
  plan.config.hall.block_trains = 8;
  hall = &open(plan);
  hall->checker.expects_losses = true;
  run = &start(128);
  for (unsigned module = 0; module < kModules; ++module) {
    until_trigger(run->first + 12 * module + 3);
    hall->modules[module].glitch = Glitch::Kind::short_train;
    hall->wait(20ms);
    hall->modules[module].glitch.reset();
  }
  rest();
  for (const unsigned node : {0U, 1U, 2U}) swap_disk(*hall, node, {}).heal();
  hall->wait(2 * hall->config.recovery.patience);
  unsigned gaps_in_destroyed_pieces = 0;
  for (const auto& [key, block] : hall->checker.trains()) {
    ModuleSet destroyed;
    for (const LedgerRow& row : block.rows)
      destroyed = destroyed | destroyed_modules(*run, row.train);
    for (const LedgerRow& row : block.rows) {
      EXPECT_EQ(destroyed_modules(*run, row.train), destroyed & row.present());
      gaps_in_destroyed_pieces += (destroyed - row.present()).size();
    }
  }
  EXPECT_GT(gaps_in_destroyed_pieces, 0U);
}

TEST_P(Losses, DisksThatComeBackBringTheirTrains) {
  record();
  const Fault fault = mount_late(*hall, kVictims);
  until_told_truly();
  ASSERT_EQ(damage_of(*old).trains, 40U);
  fault.heal();
  expect_whole_again();
}

TEST_P(Losses, NodesThatStayAwayAreWaitedForAndThenNamed) {
  record();
  strike([&](unsigned node) { hall->power_off(storage_node(node)); });
  hall->wait(hall->config.recovery.patience - 1s);
  EXPECT_FALSE(damage_of(*old).exists() || damage_of(*run).exists());
  until_told_truly();
  EXPECT_EQ(damage_of(*old).unheard, kVictims);

  suffer(crash(*hall, control_node(0)), 2s);
  strike([&](unsigned node) { hall->start(storage_node(node)); });
  expect_whole_again();
}

TEST_P(Losses, ANoteThatIsSlowToArriveNamesNoPieceThatItsNodeHas) {
  record();
  rest();
  std::optional<NoteLoss> late;
  hall->network.tap = [&](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    const auto* propose = std::get_if<Propose>(&message);
    const auto* note = propose ? std::get_if<NoteLoss>(propose->commands.data()) : nullptr;
    if (note != nullptr && !late && !note->note.loss.modules_at(0).empty()) late = *note;
    return note == nullptr;
  };
  strike([&](unsigned node) { hall->power_off(storage_node(node)); });
  recover(*hall, kVictims);
  until([&] { return late.has_value(); });
  strike([&](unsigned node) { hall->start(storage_node(node)); });
  hall->wait(3s);

  const NoteLoss note = late.value();
  const trainline::Run& of = *hall->catalog().find(note.range.run);
  hall->network.tap = nullptr;
  hall->machine(storage_node(note.node)).process->send(control_node(0), Propose{{note}}, {});
  until([&] { return of.placement(note.range.index)->loss().includes(note.note.loss); });
  const Part part = module_part(note.note.loss.modules_at(0).lowest());
  const PieceKey key = verdict(of, of.range_first(note.range.index)).key(note.range, part);
  EXPECT_EQ(hall->disks[note.node].intact(key), nullptr);
  until([&] { return !damage_of(*old).exists() && !damage_of(*run).exists(); });
}

TEST_P(Losses, ADrainEndsAndKeepsAllThatADiskWhichComesBackNeeds) {
  record();
  strike([&](unsigned node) { hall->power_off(storage_node(node)); });
  hall->machine(storage_node(0)).process->node().set_draining(true);
  until([&] { return hall->status(storage_node(0)).value("drained", false); });
  hall->power_off(storage_node(0));
  until_told_truly();
  hall->start(storage_node(kVictims.lowest()));
  expect_whole_again();
}

TEST_P(Losses, ADrainingNodeThatStandsInGivesUpNothing) {
  constexpr unsigned kDraining = 3;
  record();
  rest();
  const auto pieces = [&] {
    std::set<PieceKey> keys;
    for (const auto& [name, file] : hall->disks[kDraining].image().files) {
      for (const auto& [key, record] : file.records) {
        if (key.range.run == run->id) keys.insert(key);
      }
    }
    return keys;
  };
  const std::set<PieceKey> before = pieces();
  for (const unsigned node : {0, 2, 4}) hall->power_off(storage_node(node));
  hall->machine(storage_node(kDraining)).process->node().set_draining(true);
  until([&] { return is_told_truly(*run); });
  hall->wait(10s);
  EXPECT_TRUE(std::ranges::includes(pieces(), before));
}

TEST_P(Losses, ANodeThatIsCutOffFromTheOthersCallsNothingLost) {
  record();
  rest();
  const Fault fault = cut(*hall, storage_node(0), {storage_node(1), storage_node(3)}, Way::both);
  swap_disk(*hall, 0, {}).heal();
  hall->wait(2 * hall->config.recovery.patience);
  EXPECT_FALSE(damage_of(*old).exists());
  fault.heal();
  expect_whole_again();
}

TEST_P(Losses, NoRunStartsOnConstantsThatAreGone) {
  record();
  rest();
  const auto& dark = start({.trains = 10, .dark = true});
  rest();
  const Fault fault = mount_late(*hall, StorageSet::first(3));
  forget_constants(*hall);
  for (const Duration wait : {2s, 20s}) {
    hall->wait(wait);
    EXPECT_THAT(hall->await(hall->client().start({.trains = 1}), kLimit).value().cause,
                testing::HasSubstr("no longer has dark run 3's constants"));
  }
  EXPECT_TRUE(destroyed_constants(dark).contains(0));
  fault.heal();
  expect_whole_again();
  EXPECT_EQ(start(1).settings.dark_run, dark.id);
}

TEST_P(Losses, NorBeforeNodesThatAreBackHaveLookedForTheirConstants) {
  record();
  rest();
  start({.trains = 10, .dark = true});
  rest();
  for (const unsigned node : {0U, 1U, 2U}) swap_disk(*hall, node, {}).heal();
  forget_constants(*hall);
  const auto is_ready = [&](unsigned node) {
    return hall->status(storage_node(node)).value("ready", false);
  };
  until([&] { return is_ready(0) && is_ready(1) && is_ready(2); });
  EXPECT_THAT(hall->await(hall->client().start({.trains = 1}), kLimit).value().cause,
              testing::HasSubstr("no longer has dark run 3's constants"));
}

TEST_P(Losses, LostConstantsAreReplacedByAGoodDarkRunAndAWorseOneIsNamed) {
  record();
  rest();
  const auto& lost = start({.trains = 10, .dark = true});
  rest();
  for (const unsigned node : {0U, 1U, 2U}) swap_disk(*hall, node, {}).heal();
  forget_constants(*hall);
  until([&] { return !destroyed_constants(lost).empty(); });

  const auto& worse = start({.trains = 2, .dark = true});
  until([&] { return worse.finished(); });
  EXPECT_THAT(hall->await(hall->client().start({.trains = 1}), kLimit).value().cause,
              testing::HasSubstr("dark run 4 has not taken over"));

  const auto& good = start({.trains = 10, .dark = true});
  until([&] { return good.finished(); });
  EXPECT_EQ(start(1).settings.dark_run, good.id);
}

TEST_P(Losses, ADarkRunThatLosesFramesFinishesAndIsNotUsed) {
  record();
  rest();
  const auto& dark = start({.trains = 30, .dark = true});
  until([&] { return dark.tally.total() >= 15; });
  strike([&](unsigned node) { swap_disk(*hall, node, {}).heal(); });
  until([&] { return dark.finished(); });
  EXPECT_FALSE(destroyed_constants(dark).empty());
  EXPECT_EQ(start(1).settings.processing, Processing::raw);
}

TEST_P(Losses, ALedgerThatNoNodeHasIsRecorded) {
  record();
  rest();
  const auto has_lost_it = [&] { return damage_of(*old).ledgers == std::vector{0U}; };
  for (Disk& disk : hall->disks) disk.lose(file_of(ledger_key({old->id, 0})));
  EXPECT_TRUE(hall->await(has_lost_it, kLimit));
}

INSTANTIATE_TEST_SUITE_P(Sim, Losses, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
