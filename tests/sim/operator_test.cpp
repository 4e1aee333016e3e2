// Operators' mistakes, and the promises on which storage nodes delete.

#include "sim/operator.h"

#include "catalog/damage.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

using testing::HasSubstr;

class Operator : public Script {
 protected:
  Hall& open_with_four() {
    Plan plan = small_hall();
    plan.config.hall.storage = 4;
    plan.config.detector.shape.modules = 4;
    plan.config.recovery.scrub_bytes_per_s = 0;
    return open(plan);
  }
};

std::size_t pieces_on(const Disk& disk) {
  std::size_t count = 0;
  for (const auto& [name, file] : disk.image().files) count += file.records.size();
  return count;
}

TEST_P(Operator, SwappedFoldersAreReadAndNamed) {
  Hall& hall = open_with_four();
  const trainline::Run& run = start(12);
  rest();
  const Fault fault = swap_folders(hall, {1, 0, 3, 2}, Change::under_the_nodes);
  hall.wait(5s);
  EXPECT_THAT(warnings(Role::storage), HasSubstr("its folder belongs to storage-3"));
  EXPECT_TRUE(reads_back(run));
  fault.heal();
  rest();
  hall.wait(2s);
  EXPECT_EQ(warnings(Role::storage), "");
}

TEST_P(Operator, ANodeThatKeepsAnotherHallsFolderHasItsShareRebuiltElsewhere) {
  Hall& hall = open_with_four();
  const trainline::Run& run = start(4);
  rest();
  const Fault fault = mount_foreign_folders(hall, StorageSet{1}, Change::under_the_nodes);
  until([&] { return run.placement(0)->settled() && !run.placement(0)->nodes.contains(0); });
  const Fault second = crash(hall, storage_node(1));
  EXPECT_TRUE(reads_back(run));
  second.heal();
  fault.heal();
  rest();
}

// Their own folders may come back at any moment, even as a note of the loss is on its way.
TEST_P(Operator, OldFoldersAreNoProofThatTrainsAreLost) {
  Hall& hall = open_with_four();
  std::vector<Disk::Image> backup;
  for (const Disk& disk : hall.disks) backup.push_back(disk.image());
  const trainline::Run& run = start(4);
  rest();
  const StorageSet old = StorageSet::first(3);
  for (const Change change : {Change::under_the_nodes, Change::at_rest}) {
    const Fault fault = mount_old_folders(hall, old, backup, change);
    hall.wait(hall.config.recovery.patience / 2);
    EXPECT_FALSE(damage_of(run).exists());
    until([&] { return damage_of(run).exists(); });
    EXPECT_EQ(damage_of(run).unheard, old);
    fault.heal();
    EXPECT_TRUE(hall.await([&] { return !damage_of(run).exists(); }, 5s));
    rest();
    hall.wait(2s);  // For the client to be linked to the nodes that have restarted.
    EXPECT_TRUE(reads_back(run));
  }
}

// Each write of the migration is a chance for the power to fail.
TEST_P(Operator, ReleasedFoldersGainTheirLabelsThroughAnyNumberOfCrashes) {
  Hall& hall = open_with_four();
  for (unsigned runs = 0; runs < 3; ++runs) {
    start(5);
    rest();
  }
  swap_released_folders(hall, {1, 2, 3, 0});
  for (unsigned crashes = 0; crashes < 200; ++crashes) {
    hall.wait(world.random.between(0ms, 60ms));
    power_off(hall, storage_node(world.random.below(4))).heal();
  }
  rest();
  for (unsigned node = 0; node < 4; ++node) {
    const Disk::Image& image = hall.disks[node].image();
    EXPECT_EQ(image.label.value().hall, hall.catalog().hall());
    EXPECT_EQ(image.label.value().node, node);
    EXPECT_EQ(image.run_labels.size(), 3);
  }
}

// Otherwise the range would settle, and its verdicts leave the catalog, with its ledger on one
// disk.
TEST_P(Operator, AReleasedFolderIsNotCountedForTwoNodes) {
  Plan plan = small_hall();
  plan.config.hall.storage = 2;
  Hall& hall = open(plan);
  hall.network.tap = [&](NodeId from, NodeId /*to*/, const Message& message) {
    const auto* propose = std::get_if<Propose>(&message);
    return from != storage_node(1) || propose == nullptr ||
           !std::holds_alternative<Hold>(propose->commands.front());
  };
  const trainline::Run& run = start(4);
  until([&] { return run.placement(0) != nullptr && run.placement(0)->holding.contains(0); });
  hall.crash(storage_node(1));
  Disk::Image without_ledger = hall.disks[1].image();
  without_ledger.files.erase(file_of(ledger_key({run.id, 0})));
  hall.disks[1].exchange(without_ledger);
  hall.network.tap = [](NodeId, NodeId, const Message&) { return true; };
  const Fault full = spoil_disk(hall, 0, Disk::Health::full);
  swap_released_folders(hall, {1, 0});
  hall.start(storage_node(1));
  suffer(full, 3s);
  rest();
}

// The catalog says that the others hold the range. But two of their pieces of one train have
// rotted, so the stale copy on the node that comes back is what makes the train whole again.
TEST_P(Operator, ASpareCopyGoesOnlyWhenItsKeeperHasReadItsOwn) {
  Hall& hall = open_with_four();
  const trainline::Run& run = start(4);
  rest();
  const Fault away = crash(hall, storage_node(0));
  until([&] {
    const Placement& placement = *run.placement(0);
    return placement.settled() && !placement.nodes.contains(0);
  });
  hall.wait(5s);
  for (Disk& disk : hall.disks) {
    if (&disk == &hall.disks[0]) continue;
    for (const unsigned module : {0, 1, 2}) {
      disk.rot(verdict(run, run.first).key({run.id, 0}, module_part(module)));
    }
  }
  away.heal();
  until([&] { return pieces_on(hall.disks[0]) == 0; });
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Operator, NothingIsDeletedWhileAKeeperDoesNotPromise) {
  Hall& hall = open_with_four();
  const trainline::Run& run = start(4);
  rest();
  const std::size_t held = pieces_on(hall.disks[0]);
  const Fault away = crash(hall, storage_node(0));
  until([&] { return run.placement(0)->settled() && !run.placement(0)->nodes.contains(0); });
  hall.network.tap = [](NodeId from, NodeId to, const Message& message) {
    return from != storage_node(2) || to != storage_node(0) ||
           !std::holds_alternative<KeepPromise>(message);
  };
  away.heal();
  hall.wait(20s);
  EXPECT_EQ(pieces_on(hall.disks[0]), held);

  hall.network.tap = [](NodeId, NodeId, const Message&) { return true; };
  hall.network.reset(hall.machine(storage_node(0)), hall.machine(storage_node(2)));
  rest();
  EXPECT_EQ(pieces_on(hall.disks[0]), 0);
}

TEST_P(Operator, ATrainWithoutParityIsGivenSomeAndSaved) {
  Hall& hall = open_with_four();
  hall.network.tap = [](NodeId from, NodeId /*to*/, const Message& message) {
    const auto* offer = std::get_if<PieceOffer>(&message);
    return from.role != Role::builder || offer == nullptr ||
           offer->info.key.part.kind != Part::Kind::parity;
  };
  const trainline::Run& run = start(3);
  until_trigger(run.first + 5);
  on_all(hall, Role::frontend, crash).heal();
  on_all(hall, Role::builder, crash).heal();
  rest();
  EXPECT_EQ(run.tally.complete, 3);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Operator, TrainsGoRoundNodesThatRefuseThemForTheirFolders) {
  Plan plan = small_hall();
  plan.config.hall.storage = 5;
  plan.config.detector.shape.modules = 4;
  plan.config.recovery.patience = 2s;
  Hall& hall = open(plan);
  const trainline::Run& run = start(12);
  const Fault fault = swap_folders(hall, {1, 4, 2, 3, 0}, Change::under_the_nodes);
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, 12U);
  EXPECT_LT(longest_wait(run), 1500ms);
  fault.heal();
  rest();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Operator, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
