// The work for one train or report does not grow with the open trains, or with the peers.

#include <fmt/core.h>

#include <functional>

#include "sim/script.h"
#include "work/blocks.h"

namespace trainline::sim {
namespace {

struct Blocks {
  double frontend = 0;
  double builder = 0;
  double storage = 0;
  double control = 0;
};

// For four times the open trains. Trees get deeper, and a train that waits gets a few more claims.
constexpr double kMostGrowth = 1.5;
using Strike = std::function<Fault(Hall&)>;

// One hall. A test compares two.
class Trial : public Script {
 public:
  Blocks for_each_train(Duration period, Duration lasting, const Strike& strike) {
    Hall& hall = open(fast_hall(period));
    const unsigned trains = (lasting + 500ms) / period;
    const auto& run = start(trains);
    until_trigger(run.first);
    const BlockCounter blocks(hall);
    const Fault fault = strike(hall);
    suffer(fault, lasting);
    until([&] { return run.all_decided(); });
    EXPECT_EQ(run.tally.lost, 0U);
    for (const unsigned module : (ModuleSet::first(3) - fault.may_miss).members()) {
      EXPECT_EQ(run.missing_by_module[module], 0U);
    }
    return shared_among(blocks, trains);
  }

  Blocks for_each_idle_node(unsigned builders) {
    Plan plan = small_hall();
    plan.config.hall.builders = builders;
    Hall& hall = open(plan);
    const BlockCounter blocks(hall);
    hall.wait(2s);
    return shared_among(blocks, hall.config.nodes().size());
  }

 private:
  void TestBody() override {}
  Blocks shared_among(const BlockCounter& blocks, double count) {
    TearDown();
    const Blocks each{blocks.of(Role::frontend) / count, blocks.of(Role::builder) / count,
                      blocks.of(Role::storage) / count, blocks.of(Role::control) / count};
    fmt::print(
        "for each of {}: front-ends {:.0f}, builders {:.0f}, storage {:.0f}, control {:.0f}\n",
        count, each.frontend, each.builder, each.storage, each.control);
    return each;
  }
};

class Work : public testing::TestWithParam<int> {
 protected:
  static void expect_no_growth(const Blocks& few, const Blocks& many) {
    EXPECT_LT(many.frontend, kMostGrowth * few.frontend);
    EXPECT_LT(many.builder, kMostGrowth * few.builder);
    EXPECT_LT(many.storage, kMostGrowth * few.storage);
  }
  // The same fault opens four times as many trains at four times the rate.
  static void compare_rates(Duration lasting, const Strike& strike) {
    const Blocks few = Trial().for_each_train(2ms, lasting, strike);
    expect_no_growth(few, Trial().for_each_train(500us, lasting, strike));
  }
  // A walk in each tick shows only here.
  static void compare_lengths(const Strike& strike) {
    const Blocks few = Trial().for_each_train(4ms, 8s, strike);
    expect_no_growth(few, Trial().for_each_train(4ms, 32s, strike));
  }

  static Fault stall_storage(Hall& hall) { return on_all(hall, Role::storage, pause); }
  static Fault stall_control(Hall& hall) { return on_all(hall, Role::control, pause); }
};

TEST_P(Work, DoesNotGrowWithTheTrainsThatWaitForADeadFrontend) {
  compare_rates(3s, [](Hall& hall) { return crash(hall, frontend_node(0)); });
}

TEST_P(Work, DoesNotGrowWithTheTrainsThatWaitForAPausedFrontend) {
  compare_rates(3s, [](Hall& hall) { return pause(hall, frontend_node(1)); });
}

TEST_P(Work, DoesNotGrowWithTheTrainsThatWaitForStorage) { compare_rates(3s, stall_storage); }
TEST_P(Work, DoesNotGrowWithTheLengthOfAStallOfStorage) { compare_lengths(stall_storage); }
TEST_P(Work, DoesNotGrowWithTheLengthOfAControlOutage) { compare_lengths(stall_control); }

TEST_P(Work, OfAControlNodeForOneReportDoesNotGrowWithTheNodes) {
  const Blocks few = Trial().for_each_idle_node(20);
  EXPECT_LT(Trial().for_each_idle_node(160).control, kMostGrowth * few.control);
}

INSTANTIATE_TEST_SUITE_P(Sim, Work, testing::Values(0));

}  // namespace
}  // namespace trainline::sim
