// At high train rates, trains share wake-ups, writes and log entries.

#include "sim/process.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class FastTrains : public Script {
 protected:
  static constexpr unsigned kTrains = 501;  // The run ends inside a group.

  Hall& open_at_a_kilohertz() {
    Plan plan = small_hall();
    plan.config.detector.beat.period = 1ms;
    plan.config.hall.trains_per_file = 256;
    return open(plan);
  }
};

TEST_P(FastTrains, AreAllSavedSoonAndShareLogEntries) {
  Hall& hall = open_at_a_kilohertz();
  const std::uint64_t entries_before = hall.catalog().index();
  const auto& run = start(kTrains);
  until([&] { return run.tally.total() == kTrains; });
  EXPECT_LT(hall.catalog().index() - entries_before, kTrains / 10);
  rest();
  EXPECT_EQ(run.tally.complete, kTrains);
  EXPECT_LT(longest_wait(run), 300ms);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(FastTrains, SurviveACrashOfStorageWhilePiecesWaitToShareAWrite) {
  Hall& hall = open_at_a_kilohertz();
  const auto& run = start(kTrains);
  until_trigger(run.first + 200 + world.random.below(75));
  hall.crash(storage_node(0));
  until([&] { return run.tally.total() == kTrains; });
  EXPECT_EQ(run.tally.complete, kTrains);
}

TEST_P(FastTrains, SurviveAPauseOfAFrontend) {
  Hall& hall = open_at_a_kilohertz();
  const auto& run = start(kTrains);
  until_trigger(run.first + 200 + world.random.below(16));
  suffer(pause(hall, frontend_node(0)), 500ms);
  rest();
  EXPECT_EQ(run.tally.complete, kTrains);
}

INSTANTIATE_TEST_SUITE_P(Sim, FastTrains, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
