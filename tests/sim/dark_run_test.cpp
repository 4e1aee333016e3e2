// How soon a dark run can be used, and what making its constants costs. The checker compares every
// later train with the constants that the catalog names.

#include <set>

#include "catalog/layout.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class DarkRun : public Script {
 protected:
  static constexpr unsigned kTrains = 12;

  Hall& open_hall() {
    Plan plan = small_hall();
    plan.config.hall.storage = 5;
    return open(plan);
  }
  const trainline::Run& record_dark() {
    const trainline::Run& dark = start({.trains = kTrains, .dark = true});
    until([&] { return dark.all_decided(); });
    return dark;
  }
  static NodeId maker_of_first_module(Hall& hall, const trainline::Run& dark) {
    const StorageSet all = StorageSet::first(hall.config.hall.storage);
    return storage_node(lay_out(dark.settings, all, TrainId{}).modules.front());
  }
  void expect_usable(const trainline::Run& dark) {
    const trainline::Run& run = start(5);
    rest();
    EXPECT_EQ(run.settings.dark_run, dark.id);
    EXPECT_EQ(run.tally.complete, 5U);
    for (const ModuleConstants& module : dark.constants) EXPECT_EQ(module.dark_trains, kTrains);
  }
};

TEST_P(DarkRun, IsReadOnceAndUsableAtOnce) {
  Hall& hall = open_hall();
  unsigned reads = 0;
  hall.network.tap = [&](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    const auto* request = std::get_if<PieceRequest>(&message);
    reads += request != nullptr && request->key.part.kind == Part::Kind::module ? 1 : 0;
    return true;
  };
  const trainline::Run& dark = record_dark();
  EXPECT_TRUE(hall.await([&] { return dark.has_constants(); }, 900ms));
  hall.network.tap = nullptr;
  EXPECT_EQ(reads, kTrains * dark.settings.shape.modules);
  expect_usable(dark);
}

TEST_P(DarkRun, OutlivesAMakerThatDiesAtAnyMoment) {
  Hall& hall = open_hall();
  for (Duration delay = 0ms; delay < 200ms; delay += 40ms) {
    const trainline::Run& dark = record_dark();
    hall.wait(delay + world.random.between(0ms, 40ms));
    const Fault death = crash(hall, maker_of_first_module(hall, dark));
    EXPECT_TRUE(hall.await([&] { return dark.has_constants(); }, 10s));
    suffer(death, 0s);
    rest();
    expect_usable(dark);
  }
}

TEST_P(DarkRun, DoesNotWaitForAMakerThatIsSlow) {
  Hall& hall = open_hall();
  const NodeId maker = storage_node(0);
  hall.machine(maker).compute_delay = 30s;
  const trainline::Run& dark = record_dark();
  ASSERT_EQ(maker, maker_of_first_module(hall, dark));
  EXPECT_TRUE(hall.await([&] { return dark.has_constants(); }, 10s));
  hall.machine(maker).compute_delay = {};
  hall.wait(30s);
  expect_usable(dark);
}

// The trains may have to come from the very node that is slow.
TEST_P(DarkRun, IsReadByOnlyOneMoreHolderIfItsMakerIsSlow) {
  Hall& hall = open_hall();
  const NodeId maker = storage_node(0);
  hall.machine(maker).compute_delay = 30s;
  const trainline::Run& dark = record_dark();
  ASSERT_EQ(maker, maker_of_first_module(hall, dark));
  std::set<NodeId> readers;
  hall.network.tap = [&](NodeId from, NodeId /*to*/, const Message& message) {
    const auto* request = std::get_if<PieceRequest>(&message);
    if (request != nullptr && request->key.part == module_part(0)) readers.insert(from);
    return true;
  };
  until([&] { return dark.has_constants(); });
  hall.network.tap = nullptr;
  readers.erase(maker);
  EXPECT_EQ(readers.size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(Sim, DarkRun, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
