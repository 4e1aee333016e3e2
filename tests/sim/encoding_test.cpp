// Front-ends that lack constants, a tuning or a core. The checker compares every stored pixel with
// the run's own form, and every result with the train's tuning.

#include <algorithm>
#include <map>

#include "sim/script.h"

namespace trainline::sim {
namespace {

class Encoding : public Script {
 protected:
  static constexpr NodeId kOdd = frontend_node(0);
  static constexpr unsigned kTrains = 40;

  void take_dark() {
    start({.trains = 5, .dark = true});
    rest();
  }
  unsigned with_results(const trainline::Run& run) {
    unsigned count = 0;
    for (TrainId train = run.first; train <= run.last.value(); ++train) {
      const std::optional<TrainResult>& result = row(run, train).result;
      count += result && result->is_measured() && result->missing.empty() ? 1 : 0;
    }
    return count;
  }
  std::vector<std::uint64_t> constants_on_builders(Hall& hall) {
    std::vector<std::uint64_t> bytes;
    for (const NodeId node : all(Role::builder)) {
      bytes.push_back(hall.status(node)["constants_bytes"].get<std::uint64_t>());
    }
    return bytes;
  }
  static std::uint64_t all_constants(const Hall& hall, const trainline::Run& run) {
    std::uint64_t bytes = 0;
    for (const ModuleConstants& module : hall.catalog().find(run.settings.dark_run)->constants) {
      bytes += module.digest.size;
    }
    return bytes;
  }
  // While the tap lasts, no builder gets constants, and nor does one front-end.
  static void withhold_constants(Hall& hall) {
    hall.network.tap = [](NodeId /*from*/, NodeId to, const Message& message) {
      return (to != kOdd && to.role != Role::builder) ||
             !std::holds_alternative<PieceOffer>(message);
    };
  }
  // It holds from the run's 20th train on, and one front-end hears of it only after the run.
  const trainline::Run& record_with_unheard_tuning(Processing processing,
                                                   Plan plan = small_hall()) {
    Hall& hall = open(std::move(plan));
    take_dark();
    const auto& run = start({.trains = kTrains, .processing = processing, .keep = Keep::hits});
    until_trigger(run.first + 10);
    hall.network.tap = [](NodeId from, NodeId to, const Message& message) {
      return to != kOdd ||
             (from.role == Role::builder && !std::holds_alternative<CatalogOffer>(message));
    };
    hall.log.commit(encode_entry({1, {Retune{{1, run.first + 20, 300, 10}}}}));
    until([&] { return run.all_decided(); });
    hall.network.tap = nullptr;
    rest();
    EXPECT_EQ(run.tally.complete, kTrains);
    EXPECT_EQ(run.filtered_by_older_tuning, 0U);
    return run;
  }
};

TEST_P(Encoding, OnlyTwoBuildersOfAHealthyHallLoadAModulesConstants) {
  Hall& hall = open();
  take_dark();
  const auto& run = start({.trains = kTrains, .processing = Processing::photons});
  rest();
  EXPECT_EQ(with_results(run), kTrains);
  const std::uint64_t all = all_constants(hall, run);
  EXPECT_THAT(constants_on_builders(hall), testing::ElementsAre(all, all, 0U));
}

TEST_P(Encoding, NoTrainIsLostToASilentHolderOfConstants) {
  Hall& hall = open();
  std::map<NodeId, NodeId> asked_first;  // By builder.
  hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
    if (!std::holds_alternative<PieceOffer>(message)) return true;
    if (to.role != Role::builder) return to != kOdd;
    return asked_first.try_emplace(to, from).first->second != from;
  };
  start({.trains = 5, .dark = true});
  hall.wait(5s);
  const auto& run = start({.trains = kTrains, .keep = Keep::hits});
  until_trigger(run.first + 12);
  EXPECT_GT(run.tally.total(), 5U);
  until([&] { return run.all_decided(); });
  hall.network.tap = nullptr;
  rest();
  EXPECT_EQ(run.tally.complete, kTrains);
  EXPECT_EQ(with_results(run), kTrains);
}

TEST_P(Encoding, RawTrainsDoWithoutConstantsThatNeverCome) {
  Hall& hall = open();
  withhold_constants(hall);
  start({.trains = 5, .dark = true});
  hall.wait(5s);
  const auto& run = start({.trains = kTrains, .processing = Processing::raw});
  until([&] { return run.all_decided(); });
  hall.network.tap = nullptr;
  rest();
  EXPECT_EQ(run.tally.complete, kTrains);
  EXPECT_EQ(with_results(run), 0U);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Encoding, WithoutConstantsAFrontEndLeavesTheCountingToTheBuilders) {
  Hall& hall = open();
  const Fault fault = cut(hall, kOdd, all(Role::storage), Way::both);
  start({.trains = 5, .dark = true});
  hall.wait(5s);
  const auto& run = start({.trains = kTrains,
                           .processing = Processing::photons,
                           .keep = Keep::hits,
                           .audited_per_million = kMillion / 10});
  until([&] { return run.all_decided(); });
  EXPECT_EQ(hall.status(kOdd)["unjudged_trains"], kTrains);
  EXPECT_EQ(hall.status(frontend_node(1))["unjudged_trains"], 0);
  const Digest one = hall.catalog().find(run.settings.dark_run)->constants[0].digest;
  EXPECT_EQ(constants_on_builders(hall).back(), one.size);  // The others keep all anyway.
  suffer(fault, 0s);
  rest();
  hall.wait(65s);
  EXPECT_EQ(constants_on_builders(hall).back(), 0U);
  EXPECT_EQ(run.tally.complete, kTrains);
  EXPECT_EQ(with_results(run), kTrains);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Encoding, AFrontEndThatIsShortOfCoresLeavesTheJudgingToTheBuilders) {
  Plan plan = small_hall();
  plan.config.detector.beat.period = 20ms;
  plan.config.detector.buffer = 4s;
  Hall& hall = open(plan);
  take_dark();
  const auto& run = start({.trains = 200, .processing = Processing::photons});
  until_trigger(run.first + 10);
  hall.machine(kOdd).compute_delay = 1600ms;
  until_trigger(run.first + 30);
  hall.machine(kOdd).compute_delay = {};
  rest();
  EXPECT_GT(hall.status(kOdd)["unjudged_trains"], 0);
  EXPECT_EQ(run.tally.complete, 200U);
  EXPECT_EQ(with_results(run), 200U);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Encoding, LosslessFramesOfAnOldTuningAreMeasuredAgain) {
  EXPECT_EQ(with_results(record_with_unheard_tuning(Processing::offset)), kTrains);
}

TEST_P(Encoding, CountsOfAnOldTuningAreMadeAgainFromTheirRawFrames) {
  const auto& run = record_with_unheard_tuning(Processing::photons);
  ASSERT_EQ(with_results(run), kTrains);
  for (TrainId train = run.first + 20; train <= run.last.value(); ++train) {
    EXPECT_EQ(verdict(run, train).frames, verdict(run, train).result.value().hits);
  }
}

// Of two sizes of cell, so that the tuning begins inside a block under most seeds.
TEST_P(Encoding, CountsAreMadeAgainIfTheTuningBeginsInsideABlock) {
  Plan plan = small_hall();
  plan.config.detector.beat.period = 20ms;
  plan.config.hall.trains_per_file = plan.config.hall.block_trains = 7 + GetParam() % 2;
  EXPECT_EQ(with_results(record_with_unheard_tuning(Processing::photons, plan)), kTrains);
}

TEST_P(Encoding, TheJobsOfALongTrainMayEndInAnyOrder) {
  Plan plan = small_hall();
  plan.config.detector.shape = {.modules = 2, .frames = 400, .rows = 2, .cols = 8};
  open(plan);
  take_dark();
  const auto& run = start({.trains = 6, .keep = Keep::hits});
  rest();
  EXPECT_EQ(with_results(run), 6U);
  EXPECT_TRUE(reads_back(run));
}

INSTANTIATE_TEST_SUITE_P(Sim, Encoding, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
