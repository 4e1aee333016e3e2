// Verdicts and results, while the control nodes hear only part of the hall or nothing.

#include "sim/script.h"

namespace trainline::sim {
namespace {

class CutOffControl : public Script {
 protected:
  const trainline::Run& start_measured(unsigned trains) {
    start({.trains = 5, .dark = true});
    rest();
    return start(trains);
  }

  static void cut_for_12_s(Hall& hall, const std::vector<NodeId>& inside,
                           std::vector<NodeId> others) {
    for (const NodeId node : inside) std::erase(others, node);
    std::vector<Fault> cuts;
    cuts.reserve(inside.size());
    for (const NodeId node : inside) cuts.push_back(cut(hall, node, others, Way::both));
    hall.wait(12s);
    for (const Fault& fault : cuts) fault.heal();
  }

  static std::uint64_t measured_trains(const trainline::Run& run) {
    return run.harvest.frames / run.settings.frames();
  }
};

class LongOutage : public CutOffControl {};

TEST_P(CutOffControl, ACutThroughTheMiddleOfStorageCostsNoStoredTrain) {
  Plan plan = small_hall();
  plan.config.hall.storage = 4;
  Hall& hall = open(plan);
  const trainline::Run& run = start(160);
  until_trigger(run.first + 10);
  std::vector<NodeId> inside = all(Role::control);
  inside.insert(inside.end(), {frontend_node(0), storage_node(0), storage_node(1)});
  cut_for_12_s(hall, inside, hall.config.nodes());
  until([&] { return run.finished(); });
  EXPECT_EQ(run.tally.lost, 0U);
}

TEST_P(CutOffControl, HearingOnlyStorageCostsNoResults) {
  Hall& hall = open();
  const trainline::Run& run = start_measured(160);
  until_trigger(run.first + 10);
  std::vector<NodeId> others = all(Role::builder);
  std::ranges::copy(all(Role::frontend), std::back_inserter(others));
  cut_for_12_s(hall, all(Role::control), others);
  until([&] { return run.finished(); });
  EXPECT_EQ(measured_trains(run), 160U);
}

TEST_P(CutOffControl, ARunFinishesIfAllItsFrontEndsAndBuildersAreDead) {
  Hall& hall = open();
  const trainline::Run& run = start(40);
  until_trigger(run.first + 10);
  on_all(hall, Role::frontend, power_off);
  on_all(hall, Role::builder, power_off);
  until([&] { return run.finished(); });
  EXPECT_GT(run.tally.lost, 0U);
}

TEST_P(CutOffControl, ABuilderThatRestartsInAnOutageCostsNoResults) {
  Hall& hall = open();
  const trainline::Run& run = start_measured(200);
  until_trigger(run.first + 10);
  const Fault outage = on_all(hall, Role::control, pause);
  until_trigger(run.last.value() + 30);
  suffer(crash(hall, builder_node(0)), 1s);
  suffer(outage, 1s);
  until([&] { return run.finished(); });
  EXPECT_EQ(measured_trains(run), 200U);
}

TEST_P(LongOutage, CostsNoResults) {
  Plan plan = small_hall();
  plan.config.hall.builders = 1;
  plan.config.hall.trains_per_file = 1024;
  plan.config.detector.shape.modules = 1;
  plan.config.detector.beat.period = 5ms;
  Hall& hall = open(plan);
  const trainline::Run& run = start_measured(21'000);
  until_trigger(run.first + 10);
  suffer(on_all(hall, Role::control, crash), 105s);
  until([&] { return run.finished(); });
  EXPECT_EQ(measured_trains(run), 21'000U);
}

TEST_P(CutOffControl, NodesThatKeepCrashingHoldUpNoVerdict) {
  Hall& hall = open();
  const trainline::Run& run = start(40);
  until_trigger(run.first + 10);
  on_all(hall, Role::frontend, crash);
  for (unsigned round = 0; round < 10; ++round) {
    const Fault fault = crash(hall, builder_node(round % 2));
    hall.wait(3s);
    fault.heal();
  }
  EXPECT_TRUE(run.finished());
}

INSTANTIATE_TEST_SUITE_P(Sim, CutOffControl, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Sim, LongOutage, testing::Values(0));

}  // namespace
}  // namespace trainline::sim
