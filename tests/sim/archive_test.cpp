// A hall with an archive, on small disks. Here only the coordinator asks for room.

#include <algorithm>
#include <ranges>

#include "catalog/exports.h"
#include "sim/drains.h"
#include "sim/full_disks.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class Archiving : public Script {
 protected:
  Hall& open_with_archive(unsigned storage = 4) {
    Plan plan = small_hall();
    plan.config.hall.storage = storage;
    plan.config.archive.dir = "/archive";
    Hall& hall = open(std::move(plan));
    hall.client().exporter().is_reckless = false;
    return hall;
  }
  static void give_disks_room_for(Hall& hall, unsigned times_7_s) {
    shrink_disks(hall);
    const std::uint64_t reserve = reserve_of(hall.config);
    for (Disk& disk : hall.disks) {
      *disk.capacity += (*disk.capacity - disk.used_bytes() - reserve) * (times_7_s - 1);
    }
    hall.wait(1s);
  }
  static std::size_t freed(const trainline::Run& run) {
    return std::ranges::count_if(run.placements | std::views::values, &Placement::is_freed);
  }
  // The archive fails while the node is away.
  void miss_an_order(Fault (*begin)(Hall&, NodeId), Duration time = 20s) {
    Hall& hall = open_with_archive();
    const trainline::Run& run = start(4);
    rest();
    until([&] { return complete_export(run) != nullptr; });
    const FileKey file{{run.id, 0}, module_part(0)};
    const unsigned away = run.placement(0)->homes[0].front().node;
    const Fault fault = begin(hall, storage_node(away));
    hall.client().exporter().is_reckless = true;
    until([&] { return freed(run) == 1; });
    hall.client().exporter().is_reckless = false;
    hall.checker.saved.archive.is_there = false;
    suffer(fault, time);
    hall.wait(20s);
    EXPECT_TRUE(hall.disks[away].image().files.contains(file));
    hall.checker.saved.archive.is_there = true;
    rest();
    EXPECT_FALSE(hall.disks[away].image().files.contains(file));
  }
};

TEST_P(Archiving, NothingIsFreedWhileTheDisksHaveRoom) {
  Hall& hall = open_with_archive();
  const trainline::Run& run = start(30);
  rest();
  hall.wait(10s);
  EXPECT_NE(complete_export(run), nullptr);
  EXPECT_EQ(freed(run), 0U);
}

TEST_P(Archiving, ARunOutlastsTheDisksThroughADeathAndAnOutage) {
  Hall& hall = open_with_archive();
  give_disks_room_for(hall, 4);
  const trainline::Run& run = start(900);
  hall.wait(10s);
  suffer(power_off(hall, storage_node(1)), 20s);
  hall.wait(10s);
  hall.checker.saved.archive.is_there = false;
  hall.wait(10s);
  EXPECT_THAT(warnings(Role::control), testing::HasSubstr("nothing is being archived"));
  hall.checker.saved.archive.is_there = true;
  rest();
  EXPECT_EQ(run.tally.complete, 900U);
  EXPECT_TRUE(std::ranges::none_of(hall.disks, &Disk::ran_out));
}

TEST_P(Archiving, TheOldestGoFirstAndTheDarkRunInUseStays) {
  Hall& hall = open_with_archive();
  give_disks_room_for(hall, 14);
  const trainline::Run& dark = start({.trains = 8, .dark = true});
  rest();
  const trainline::Run& run = start(1500);
  ASSERT_TRUE(hall.await([&] { return freed(run) != 0; }, 1500 * run.settings.beat.period));
  hall.client().stop();
  rest();
  hall.wait(6s);  // The exporter holds some of its orders back for up to 5 s.
  EXPECT_EQ(freed(dark), 0U);
  EXPECT_LT(freed(run), run.placements.size() / 2);
  EXPECT_TRUE(
      std::ranges::is_partitioned(run.placements | std::views::values, &Placement::is_freed));
}

TEST_P(Archiving, WithTheArchiveGoneTheRunEndsWithoutLoss) {
  Hall& hall = open_with_archive();
  give_disks_room_for(hall, 2);
  const trainline::Run& run = start(StartRequest{});
  until([&] { return freed(run) > 5; });
  hall.checker.saved.archive.is_there = false;
  rest();
  EXPECT_EQ(run.end_cause, EndCause::storage_full);
  EXPECT_EQ(run.tally.complete, run.tally.total());
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Archiving, ANodeThatWasAwayKeepsItsFramesUntilTheArchiveIsReadAgain) {
  miss_an_order(crash, 6s);
}

TEST_P(Archiving, SoDoesANodeThatWasPaused) { miss_an_order(pause); }

TEST_P(Archiving, SoDoesANodeThatWasCutOff) {
  miss_an_order([](Hall& hall, NodeId node) { return isolate(hall, node, Way::both); });
}

TEST_P(Archiving, SoDoesAPausedNodeWhoseClockIsBehind) {
  miss_an_order([](Hall& hall, NodeId node) {
    skew_clock(hall, node, -20s);
    hall.wait(1s);
    return pause(hall, node);
  });
}

TEST_P(Archiving, AnOrderThatWaitedInPausedControlNodesRemovesNothing) {
  Hall& hall = open_with_archive();
  const trainline::Run& run = start(4);
  rest();
  until([&] { return complete_export(run) != nullptr; });
  const Fault fault = on_all(hall, Role::control, pause);
  const FreeRange order{
      {run.id, 0}, complete_export(run)->id, run.placement(0)->ledger, world.wall()};
  hall.checker.saved.archive.is_there = false;
  hall.wait(20s);
  fault.heal();
  // What was sent during the pause is not committed, so it comes as soon as they go on.
  for (unsigned turn = 0; freed(run) == 0; ++turn) {
    ASSERT_LT(turn, 1000U);
    hall.client().mirror().propose({order}, turn % 3);
    hall.wait(20ms);
  }
  hall.wait(20s);
  const unsigned keeper = run.placement(0)->homes[0].front().node;
  EXPECT_TRUE(hall.disks[keeper].image().files.contains({{run.id, 0}, module_part(0)}));
}

TEST_P(Archiving, ADrainHandsOverWhatANodeStillHasOfAFreedRange) {
  Hall& hall = open_with_archive();
  const trainline::Run& run = start(4);
  rest();
  until([&] { return complete_export(run) != nullptr; });
  const unsigned away = run.placement(0)->homes[0].front().node;
  const Fault fault = crash(hall, storage_node(away));
  hall.client().exporter().is_reckless = true;
  until([&] { return freed(run) == 1; });
  hall.client().exporter().is_reckless = false;
  hall.checker.saved.archive.is_there = false;
  suffer(fault, 6s);
  const PieceKey key = verdict(run, run.first).key({run.id, 0}, module_part(0));
  const auto copies = [&] {
    return std::ranges::count_if(hall.disks, [&](const Disk& it) { return it.intact(key); });
  };
  order_drain(hall, away);
  await_drained(hall, away);
  EXPECT_EQ(copies(), 1);
  hall.checker.saved.archive.is_there = true;
  until([&] { return copies() == 0 && run.placement(0)->leftovers.empty(); });
}

TEST_P(Archiving, ANodeWithAWrongClockFreesLikeTheOthers) {
  Hall& hall = open_with_archive();
  const trainline::Run& run = start(4);
  rest();
  const Fault fault = skew_clock(hall, storage_node(run.placement(0)->homes[0].front().node),
                                 GetParam() % 2 == 0 ? 120s : -120s);
  hall.client().exporter().is_reckless = true;
  until([&] { return freed(run) == 1; });
  const auto has_frames = [&](const Disk& disk) {
    return disk.image().files.contains({{run.id, 0}, module_part(0)});
  };
  EXPECT_TRUE(hall.await([&] { return std::ranges::none_of(hall.disks, has_frames); }, 30s));
  suffer(fault, 0s);
}

// Three of five nodes are left, and it takes four to confirm a change.
TEST_P(Archiving, ALedgerIsRepairedWhileItsFreeingCannotBeConfirmed) {
  Plan plan = small_hall();
  plan.config.hall.storage = 5;
  plan.config.hall.survive = plan.config.hall.at_least = Tolerance{3, Domain::node};
  plan.config.archive.dir = "/archive";
  Hall& hall = open(std::move(plan));
  hall.client().exporter().is_reckless = false;
  const trainline::Run& run = start(4);
  rest();
  until([&] { return complete_export(run) != nullptr; });
  const unsigned keeper = run.placement(0)->homes[0].front().node;
  const unsigned emptied = (keeper + 1) % 5;
  const Fault first = crash(hall, storage_node((keeper + 2) % 5));
  const Fault second = crash(hall, storage_node((keeper + 3) % 5));
  hall.client().exporter().is_reckless = true;
  until([&] { return freed(run) == 1; });
  hall.client().exporter().is_reckless = false;
  suffer(swap_disk(hall, emptied, {}), 1s);
  const auto has_ledger = [&] { return hall.disks[emptied].intact(ledger_key({run.id, 0})); };
  EXPECT_TRUE(hall.await([&] { return has_ledger() != nullptr; }, 15s));
  const FileKey frames{{run.id, 0}, module_part(0)};
  EXPECT_TRUE(hall.disks[keeper].image().files.contains(frames));
  suffer(first, 0s);
  suffer(second, 0s);
  EXPECT_TRUE(hall.await([&] { return !hall.disks[keeper].image().files.contains(frames); }, 60s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Archiving, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
