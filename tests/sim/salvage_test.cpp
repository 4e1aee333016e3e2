// Trains whose modules are on storage when all that held them has died, but whose parity is not.

#include <ranges>

#include "catalog/margin.h"
#include "sim/below_the_floor.h"
#include "sim/script.h"
#include "sim/stale_catalog.h"

namespace trainline::sim {
namespace {

using testing::HasSubstr;

constexpr unsigned kTrains = 6;
constexpr unsigned kBacklog = 1500;

class Salvaged : public Script {
 protected:
  // Leaves the whole hall down.
  const trainline::Run& crash_before_parity(unsigned storage = 3, bool on_machines = false) {
    Plan plan = small_hall();
    plan.config.hall.storage = storage;
    for (unsigned node = 0; node < storage && on_machines; ++node) {
      plan.config.hosts[storage_node(node)] = fmt::format("127.0.1.{}", node / 2);
    }
    return crash_before_parity(plan, kTrains);
  }

  const trainline::Run& crash_with_backlog(unsigned block_trains) {
    Plan plan = small_hall();
    plan.config.detector.beat.period = 500us;
    plan.config.hall.trains_per_file = 256;
    plan.config.hall.block_trains = block_trains;
    plan.travels_singly = block_trains == 1;
    return crash_before_parity(plan, kBacklog);
  }

  const trainline::Run& crash_before_parity(const Plan& plan, unsigned trains) {
    hall = &open(plan);
    patience = hall->config.recovery.patience;
    hall->network.tap = [](NodeId from, NodeId /*to*/, const Message& message) {
      const auto* offer = std::get_if<PieceOffer>(&message);
      return from.role != Role::builder || offer == nullptr ||
             offer->info.key.part.kind != Part::Kind::parity;
    };
    const auto& run = start(trains);
    until([&] { return stored_modules() == std::size_t{trains} * run.settings.shape.modules; });
    for (const NodeId node : hall->config.nodes()) hall->crash(node);
    hall->network.tap = nullptr;
    hall->wait(3s);
    return run;
  }

  std::size_t stored_modules() {
    std::set<std::pair<TrainId, Part>> found;
    for (const Disk& disk : hall->disks) {
      for (const auto& [name, file] : disk.image().files) {
        for (const auto& [key, record] : file.records) {
          for (unsigned offset = 0; offset < std::max(record.piece.info.block.count, 1U);
               ++offset) {
            found.emplace(key.train + offset, key.part);
          }
        }
      }
    }
    return found.size();
  }

  std::vector<Piece> pieces_on(unsigned node) {
    std::vector<Piece> pieces;
    for (const auto& file : hall->disks[node].image().files | std::views::values) {
      for (const auto& record : file.records | std::views::values) pieces.push_back(record.piece);
    }
    return pieces;
  }

  void start_all(std::optional<NodeId> but = {}) {
    for (const NodeId node : hall->config.nodes()) {
      if (node != but) hall->start(node);
    }
  }

  Hall* hall = nullptr;
  Duration patience{};
};

TEST_P(Salvaged, ParityGoesRoundAFullDisk) {
  const auto& run = crash_before_parity();
  hall->disks[1].capacity = hall->disks[1].used_bytes();
  start_all();
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, kTrains);
}

// The checker finds any that would not survive a machine.
TEST_P(Salvaged, ParityGoesRoundAFullMachine) {
  const auto& run = crash_before_parity(6, /*on_machines=*/true);
  for (const unsigned node : {4, 5}) hall->disks[node].capacity = hall->disks[node].used_bytes();
  start_all();
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, kTrains);
}

// The checker finds any verdict that lists both machines, and would not survive either.
TEST_P(Salvaged, CopiesOnAMachineWhoseDisksFailDoNotStandInForParity) {
  const auto& run = crash_before_parity(4, /*on_machines=*/true);
  start_all();
  std::vector<Fault> faults;
  hall->network.tap = [&](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    while (std::holds_alternative<SalvageRequest>(message) && faults.size() < 2) {
      faults.push_back(spoil_disk(*hall, faults.size(), Disk::Health::failing));
    }
    return true;
  };
  until([&] { return run.all_decided(); });
  hall->network.tap = nullptr;
  EXPECT_EQ(run.tally.complete, kTrains);
}

// They stay open beyond the patience, since the absent node may have saved them. It took pieces
// with it, so salvage only makes up for those at first.
TEST_P(Salvaged, TrainsThatHaveLongLackedRoomGetTheirAimOnceThereIsSome) {
  const auto& run = crash_before_parity(4, /*on_machines=*/true);
  hall->start(storage_node(3));
  for (Piece piece : pieces_on(0)) {
    for (unsigned row = 1; row < 8; ++row) {
      piece.info.key.part = parity_part(kMostParityRows - row);
      piece.info.modules = ModuleSet::first(run.settings.shape.modules);
      hall->disks[3].store({&piece, 1});
    }
  }
  for (Disk& disk : hall->disks) disk.capacity = disk.used_bytes();
  start_all(storage_node(3));
  hall->wait(patience / 2);
  hall->crash(storage_node(3));
  hall->wait(3 * patience);
  ASSERT_FALSE(run.all_decided());
  for (const unsigned node : {0, 1}) hall->disks[node].capacity.reset();
  hall->wait(1500ms);
  for (const unsigned node : {2, 3}) hall->disks[node].capacity.reset();
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, kTrains);
  EXPECT_EQ(margin_of(hall->catalog(), run, {})[Domain::machine], 1);
}

TEST_P(Salvaged, NobodyIsToldToGiveUpWithinThePatience) {
  const auto& run = crash_before_parity(2);
  hall->disks[1].capacity = hall->disks[1].used_bytes();
  start_all();
  hall->wait(patience / 2);
  ASSERT_FALSE(run.all_decided());
  EXPECT_THAT(warnings(Role::control), testing::Not(HasSubstr("--give-up")));
}

TEST_P(Salvaged, TheyWaitForRoomHoweverLongItTakes) {
  const auto& run = crash_before_parity(2);
  hall->disks[1].capacity = hall->disks[1].used_bytes();
  start_all();
  hall->wait(10s);
  EXPECT_THAT(warnings(Role::control),
              HasSubstr("run 1 stays open, and waits for room on storage-1"));
  hall->wait(4 * patience);
  suffer(crash(*hall, storage_node(0)), 10s);
  hall->wait(10s);
  hall->disks[1].capacity.reset();
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, kTrains);
}

TEST_P(Salvaged, TheyWaitForNodesThatDoNotReachEachOther) {
  const auto& run = crash_before_parity(2);
  const Fault fault = cut(*hall, storage_node(0), {storage_node(1)}, Way::both);
  start_all();
  hall->wait(3 * patience);
  EXPECT_THAT(warnings(Role::control), HasSubstr("See that they reach each other"));
  fault.heal();
  until([&] { return run.all_decided(); });
  EXPECT_EQ(run.tally.complete, kTrains);
}

TEST_P(Salvaged, PiecesOfEverNewAttemptsKeepNoRunOpenThatIsGivenUp) {
  const auto& run = crash_before_parity(2);
  hall->disks[1].capacity = hall->disks[1].used_bytes();
  start_all();
  hall->wait(5s);
  give_up(*hall);
  Piece piece = hall->disks[0].image().files.begin()->second.records.begin()->second.piece;
  for (std::uint64_t attempt = 1; attempt * 1s < 2 * patience && !run.all_decided(); ++attempt) {
    piece.info.key.attempt = AttemptId{attempt};
    hall->disks[0].store({&piece, 1});
    hall->wait(1s);
  }
  EXPECT_TRUE(run.all_decided());
}

// Builders that keep trying add such pieces.
TEST_P(Salvaged, PiecesThatCannotMakeATrainSafeKeepNoRunOpenThatIsGivenUp) {
  const auto& run = crash_before_parity(2);
  hall->disks[1].capacity = hall->disks[1].used_bytes();
  const std::vector<Piece> pieces = pieces_on(0);
  start_all();
  for (unsigned round = 0; round < 3; ++round) {
    hall->wait(patience / 2);
    if (round == 0) give_up(*hall);
    Piece piece = pieces.at(round);
    piece.info.key.part = parity_part(kMostParityRows - 1);
    hall->disks[0].store({&piece, 1});
  }
  EXPECT_TRUE(run.all_decided());
}

// With one module, a train is whole on one node.
TEST_P(Salvaged, TheyOutlastThePatienceWhileTwoOfThreeNodesArePaused) {
  Plan plan = small_hall();
  plan.config.detector.shape.modules = 1;
  hall = &open(plan);
  const auto& run = start(20);
  until([&] { return run.tally.complete == 5; });
  const StorageSet home = StorageSet::only(verdict(run, run.first).layout.modules[0]);
  std::vector<Fault> faults;
  for (const unsigned node : (hall->storage_up() - home).members()) {
    faults.push_back(pause(*hall, storage_node(node)));
  }
  outlast_the_patience(*hall, home, [&] {
    for (const Fault& fault : faults) fault.heal();
  });
  EXPECT_TRUE(run.gives_up || run.tally.complete > 5);
  rest();
}

TEST_P(Salvaged, TheyWaitUntilStorageCanWriteAgain) {
  const auto& run = crash_before_parity();
  start_all();
  std::vector<Fault> faults;
  hall->network.tap = [&](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    while (std::holds_alternative<SalvageRequest>(message) && faults.size() < 3) {
      faults.push_back(spoil_disk(*hall, faults.size(), Disk::Health::failing));
    }
    return true;
  };
  hall->wait(2 * patience);
  hall->network.tap = nullptr;
  until([&] { return run.all_decided() || !warnings(Role::control).empty(); });
  EXPECT_THAT(warnings(Role::control), HasSubstr("too few storage nodes can write"));
  for (const Fault& fault : faults) fault.heal();
  rest();
  EXPECT_EQ(run.tally.complete, kTrains);
}

TEST_P(Salvaged, TheyWaitForALateNodeThatHasOneOfTheirModules) {
  const auto& run = crash_before_parity();
  start_all(storage_node(1));
  hall->wait(patience / 2);
  start_all();
  rest();
  EXPECT_EQ(run.tally.complete, kTrains);
}

TEST_P(Salvaged, NoFrontEndIsBlamedForAModuleOnANodeThatStaysAway) {
  const auto& run = crash_before_parity();
  start_all(storage_node(1));
  until([&] { return run.all_decided(); });
  ASSERT_GT(run.tally.partial, 0U);
  EXPECT_THAT(run.by_reason, testing::ElementsAre(testing::Key(Reason::hall_down)));
}

class SalvagedBacklog : public Salvaged {
 protected:
  void expect_speed_of_storage(const trainline::Run& run) {
    start_all();
    const WallTime back = world.wall();
    until([&] { return run.all_decided(); });
    EXPECT_EQ(run.tally.complete, kBacklog);
    EXPECT_LT((world.wall() - back) / 1ms, 10'000);
  }

  void expect_no_loss_after_the_patience(const trainline::Run& run, Duration job) {
    start_all();
    std::vector<Fault> faults;
    hall->network.tap = [&](NodeId /*from*/, NodeId /*to*/, const Message& message) {
      while (std::holds_alternative<SalvageRequest>(message) && faults.size() < 3) {
        faults.push_back(slow_disk(*hall, faults.size(), job));
      }
      return true;
    };
    hall->wait(patience + 15s);
    hall->network.tap = nullptr;
    EXPECT_FALSE(run.all_decided());
    EXPECT_THAT(warnings(Role::control), testing::Not(HasSubstr("--give-up")));
    for (const Fault& fault : faults) fault.heal();
    until([&] { return run.all_decided(); });
    EXPECT_EQ(run.tally.complete, kBacklog);
  }
};

TEST_P(SalvagedBacklog, IsWorkedOffAtTheSpeedOfStorage) {
  expect_speed_of_storage(crash_with_backlog(1));
}

TEST_P(SalvagedBacklog, OfBlocksIsWorkedOffAtTheSpeedOfStorage) {
  expect_speed_of_storage(crash_with_backlog(64));
}

TEST_P(SalvagedBacklog, ThatOutlastsThePatienceCostsNoTrain) {
  expect_no_loss_after_the_patience(crash_with_backlog(1), 200ms);
}

TEST_P(SalvagedBacklog, OfBlocksThatOutlastsThePatienceCostsNoTrain) {
  expect_no_loss_after_the_patience(crash_with_backlog(4), 800ms);
}

INSTANTIATE_TEST_SUITE_P(Sim, SalvagedBacklog, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Sim, Salvaged, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
