// Front-ends that cut the same trains into different blocks.

#include <algorithm>
#include <memory>
#include <set>
#include <utility>

#include "catalog/ledger_row.h"
#include "processing/piece.h"
#include "sim/jungfrau.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

// The triggers are slower than configured, so a front-end that is awake ends its blocks by time,
// and one that catches up ends them with their cells.
class CutBlocks : public Script {
 protected:
  Hall& record() {
    Plan plan = small_hall();
    plan.config.detector.source = DetectorConfig::Source::udp;
    plan.config.detector.beat.period = 10ms;
    plan.config.hall.block_trains = 8;
    plan.config.hall.trains_per_file = 64;
    detector = std::make_shared<Jungfrau>(world, plan.config.detector, Jungfrau::Options{});
    plan.source_for = [it = detector](Process& frontend) { return it->source_for(frontend); };
    Hall& hall = open_and_watch(std::move(plan));
    run = &start(600);
    detector->slowness = 1.7;
    hall.wait(1s);
    return hall;
  }
  Hall& open_and_watch(Plan plan) {
    Hall& hall = open(std::move(plan));
    hall.network.tap = [this](NodeId /*from*/, NodeId /*to*/, const Message& message) {
      if (const auto* offer = std::get_if<Offer>(&message)) offered.insert(offer->train);
      return true;
    };
    return hall;
  }

  [[nodiscard]] bool some_offers_overlap() const {
    return std::ranges::adjacent_find(offered, [](TrainKey one, TrainKey next) {
             return next.train < one.train + one.count;
           }) != offered.end();
  }
  // The modules that any train lacks, once the run is over.
  ModuleSet ever_missing(Hall& hall) {
    until([&] { return run->all_decided(); });
    ModuleSet missing;
    for (const auto& [key, block] : hall.checker.trains()) {
      for (const LedgerRow& row : block.rows)
        missing = missing | (ModuleSet::first(3) - row.good());
    }
    detector->is_on = false;
    rest();
    return missing;
  }

  // The modules that a verdict leaves out, of all that are proposed in this time.
  ModuleSet left_out_during(Hall& hall, Duration time) {
    ModuleSet left_out;
    const auto usual_tap = hall.network.tap;
    hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
      for (const Decide& decide : proposed(message)) {
        for (const LedgerRow& row : rows_of(decide.verdict, run->step())) {
          left_out = left_out | (ModuleSet::first(3) - row.good());
        }
      }
      return usual_tap(from, to, message);
    };
    hall.wait(time);
    hall.network.tap = usual_tap;
    return left_out;
  }

  std::shared_ptr<Jungfrau> detector;
  const trainline::Run* run = nullptr;
  std::set<TrainKey> offered;
};

TEST_P(CutBlocks, InAHealthyHallOnlyTheChoosersAreOffered) {
  Hall& hall = record();
  EXPECT_TRUE(ever_missing(hall).empty());
  EXPECT_FALSE(some_offers_overlap());
  EXPECT_LT(offered.size(), 300U);
}

TEST_P(CutBlocks, ALostPacketCostsOneModuleOfOneTrain) {
  Hall& hall = record();
  for (Jungfrau::Module& module : detector->modules) {
    module.to_lose = 1;
    hall.wait(500ms);
  }
  ever_missing(hall);
  EXPECT_EQ(run->tally.partial, 3U);
  EXPECT_EQ(run->tally.lost, 0U);
}

TEST_P(CutBlocks, AChooserThatWakesCutsOtherBlocksAndNothingIsLost) {
  Hall& hall = record();
  // Otherwise it would mostly find the claims before it had encoded their trains.
  const Fault deafness = cut(hall, frontend_node(0), all(Role::builder), Way::in);
  suffer(pause(hall, frontend_node(0)), 1s);
  suffer(deafness, 100ms);
  EXPECT_TRUE(ever_missing(hall).empty());
  EXPECT_TRUE(some_offers_overlap());
}

// The others have let go of stored trains by the time that it offers them again.
TEST_P(CutBlocks, ALateChoosersBlocksDisplaceNoneThatAwaitTheirVerdicts) {
  Hall& hall = record();
  const Fault outage = on_all(hall, Role::control, pause);
  hall.wait(500ms);
  const Fault absence = cut(hall, frontend_node(0), all(Role::builder), Way::both);
  hall.wait(1s);
  suffer(pause(hall, frontend_node(0)), 4s);
  absence.heal();
  EXPECT_EQ(left_out_during(hall, 3s), ModuleSet::only(0));
  outage.heal();
  EXPECT_TRUE((ever_missing(hall) - ModuleSet::only(0)).empty());
  EXPECT_TRUE(some_offers_overlap());
}

// The others have let go of trains that builders hold, and that wait for its module.
TEST_P(CutBlocks, ALateChoosersBlocksDisplaceNoneThatBuildersHold) {
  Plan plan = small_hall();
  plan.config.detector.beat.period = 20ms;
  plan.config.hall.block_trains = 8;
  Hall& hall = open_and_watch(std::move(plan));
  run = &start(300);
  hall.wait(1s);
  const Fault outage = on_all(hall, Role::control, pause);
  const Fault deafness = cut(hall, frontend_node(0), all(Role::builder), Way::in);
  suffer(pause(hall, frontend_node(0)), 2400ms);
  suffer(deafness, 5ms);
  EXPECT_TRUE((left_out_during(hall, 5s) - ModuleSet::only(0)).empty());
  EXPECT_TRUE(some_offers_overlap());
  outage.heal();
  rest();
  EXPECT_EQ(run->tally.lost, 0U);
}

// Together they have twice what the beam needs, and a whole cell would outlast the buffer.
TEST_P(CutBlocks, ManySlowBuildersGetShortOnes) {
  Plan plan = small_hall();
  plan.config.detector.beat.period = 10ms;
  plan.config.detector.shape.modules = 1;
  plan.config.hall.builders = 60;
  plan.config.hall.block_trains = 8;
  Hall& hall = open(std::move(plan));
  for (const NodeId node : all(Role::builder)) {
    hall.machine(node).byte_time =
        Duration(300ms) / (2 * max_piece_bytes(hall.config.detector.shape));
  }
  run = &start(500);
  until([&] { return run->all_decided(); });
  EXPECT_EQ(run->tally.complete, 500U);
  EXPECT_LT(longest_wait(*run), 2500ms);
}

TEST_P(CutBlocks, TheOthersCutWhileTheChooserIsDead) {
  Hall& hall = record();
  suffer(crash(hall, frontend_node(0)), 4s);
  EXPECT_EQ(ever_missing(hall), ModuleSet::only(0));
}

INSTANTIATE_TEST_SUITE_P(Seeds, CutBlocks, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
