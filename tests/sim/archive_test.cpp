// A hall with an archive, on small disks. Here only the coordinator asks for room.

#include <algorithm>
#include <ranges>

#include "catalog/exports.h"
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
  Hall& hall = open_with_archive();
  const trainline::Run& run = start(4);
  rest();
  until([&] { return complete_export(run) != nullptr; });
  const FileKey file{{run.id, 0}, module_part(0)};
  const unsigned away = run.placement(0)->homes[0].front().node;
  const Fault fault = crash(hall, storage_node(away));
  hall.client().exporter().is_reckless = true;
  until([&] { return freed(run) == 1; });
  hall.client().exporter().is_reckless = false;
  hall.checker.saved.archive.is_there = false;
  suffer(fault, 6s);
  hall.wait(20s);
  EXPECT_TRUE(hall.disks[away].image().files.contains(file));
  hall.checker.saved.archive.is_there = true;
  rest();
  EXPECT_FALSE(hall.disks[away].image().files.contains(file));
}

TEST_P(Archiving, ANodeWithAWrongClockFreesLikeTheOthers) {
  Hall& hall = open_with_archive();
  const trainline::Run& run = start(4);
  rest();
  const Fault fault = skew_clock(hall, storage_node(run.placement(0)->homes[0].front().node), 120s);
  hall.client().exporter().is_reckless = true;
  until([&] { return freed(run) == 1; });
  const auto has_frames = [&](const Disk& disk) {
    return disk.image().files.contains({{run.id, 0}, module_part(0)});
  };
  EXPECT_TRUE(hall.await([&] { return std::ranges::none_of(hall.disks, has_frames); }, 30s));
  suffer(fault, 0s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Archiving, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
