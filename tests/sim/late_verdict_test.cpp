// A stored train whose verdict is late gets a second attempt, which must not win with fewer
// modules.

#include <array>

#include "sim/script.h"

namespace trainline::sim {
namespace {

class LateVerdict : public Script {
 protected:
  // Returns as the run's one train is stored. No verdict that calls it complete gets through.
  const trainline::Run& store_a_train(Hall& hall) {
    const auto& run = start(1);
    hall.network.tap = [this](NodeId from, NodeId to, const Message& message) {
      const bool is_whole = std::ranges::any_of(proposed(message), [](const Decide& it) {
        return it.verdict.outcome == Outcome::complete;
      });
      if (is_whole && !first_builder) first_builder = from;
      return !is_whole || to.role != Role::control;
    };
    until([this] { return first_builder.has_value(); });
    return run;
  }
  Fault cut_off(Hall& hall, unsigned module) {
    return cut(hall, frontend_node(module), all(Role::builder), Way::both);
  }
  Outcome outcome(Hall& hall, const trainline::Run& run) {
    hall.network.tap = nullptr;
    until([&] { return run.all_decided(); });
    return verdict(run, run.first).outcome;
  }

  std::optional<NodeId> first_builder;
};

TEST_P(LateVerdict, ALaterAttemptWithFewerModulesDoesNotReplaceOneThatIsStored) {
  Hall& hall = open();
  const auto& run = store_a_train(hall);
  suffer(cut_off(hall, 1), 6s);
  EXPECT_EQ(outcome(hall, run), Outcome::complete);
}

TEST_P(LateVerdict, TheWordOfOneFrontendIsEnough) {
  Hall& hall = open();
  const auto& run = store_a_train(hall);
  const Fault away = cut_off(hall, 2);
  suffer(cut_off(hall, 1), 6s);
  away.heal();
  EXPECT_EQ(outcome(hall, run), Outcome::complete);
}

TEST_P(LateVerdict, ItsWordHoldsAfterItIsCutOffToo) {
  Hall& hall = open();
  const auto& run = store_a_train(hall);
  const std::array away{cut_off(hall, 1), cut_off(hall, 2)};
  hall.wait(1500ms);
  suffer(cut_off(hall, 0), 6s);
  for (const Fault& fault : away) fault.heal();
  EXPECT_EQ(outcome(hall, run), Outcome::complete);
}

TEST_P(LateVerdict, TheTrainIsAdoptedWholeIfItsBuilderDies) {
  Hall& hall = open();
  const auto& run = store_a_train(hall);
  const std::array away{cut_off(hall, 1), cut_off(hall, 2)};
  hall.wait(200ms);
  const Fault dead = crash(hall, first_builder.value());
  until([&] { return run.all_decided(); });
  EXPECT_EQ(outcome(hall, run), Outcome::complete);
}

TEST_P(LateVerdict, AFrontendThatMissedTheNewsIsToldOnItsReturn) {
  Plan plan = small_hall();
  plan.config.detector.buffer = 8s;
  plan.config.recovery.patience = 40s;
  Hall& hall = open(plan);
  const auto& run = store_a_train(hall);
  const std::array away{cut_off(hall, 1), cut_off(hall, 2)};
  suffer(cut_off(hall, 0), 12s);
  hall.wait(12s);
  for (const Fault& fault : away) fault.heal();
  EXPECT_EQ(outcome(hall, run), Outcome::complete);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateVerdict, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
