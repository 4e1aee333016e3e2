#include "catalog/scan.h"

#include <gmock/gmock.h>

#include <cmath>

#include "catalog/catalog.h"

namespace trainline {
namespace {

using testing::ElementsAre;

// A run whose trains are 100, 104, ... 196.
class ScanTable : public testing::Test {
 protected:
  static constexpr RunId kRun{1};

  ScanTable() {
    StartRun start{.request = 7, .first = TrainId{100}, .last = TrainId{196}};
    start.settings = {.shape = {1, 1, 1, 1}, .builders = 1, .storage = 1};
    start.settings.beat.step = 4;
    takes(start);
  }

  bool takes(const Command& command) {
    bool took = false;
    catalog.apply(encode_entry({1, {command}}), [&](const Command&) { took = true; });
    return took;
  }
  bool adds(std::uint32_t number, const std::vector<ScanStep>& steps) {
    return takes(AddSteps{kRun, run().uid, number, steps});
  }
  [[nodiscard]] const trainline::Run& run() const { return *catalog.find(kRun); }
  [[nodiscard]] std::vector<std::size_t> among(std::uint64_t first, std::uint64_t last) const {
    std::vector<std::size_t> numbers;
    for (const ListedStep& it : steps_among(run(), TrainId{first}, TrainId{last})) {
      numbers.push_back(it.number);
    }
    return numbers;
  }

  Catalog catalog;
};

TEST_F(ScanTable, TakesEachStepOnceAndKeepsItInASnapshot) {
  const std::vector<ScanStep> steps{{TrainId{100}, 2, {{"x", 0}}}, {TrainId{108}, 0, {{"y", -1}}}};
  EXPECT_TRUE(adds(0, steps));
  EXPECT_FALSE(adds(0, steps));
  EXPECT_FALSE(adds(1, {steps[1]}));
  EXPECT_FALSE(takes(AddSteps{kRun, RunUid{5}, 2, {steps[1]}}));
  const Catalog copy = Catalog::from_snapshot(catalog.snapshot()).value();
  EXPECT_TRUE(has_steps(*copy.find(kRun), 0, steps));
  EXPECT_EQ(copy.find(kRun)->scan.rows.size(), 2U);
}

TEST_F(ScanTable, RefusesAllOfABatchWithAStepThatDoesNotFit) {
  ScanStep crowded{TrainId{120}, 1};
  for (char name = 'a'; name <= 'q'; ++name) crowded.positions[{name}] = 1;
  for (const ScanStep& wrong : std::vector<ScanStep>{{TrainId{96}, 1},
                                                     {TrainId{104}, 1},
                                                     {TrainId{121}, 1},
                                                     {TrainId{196}, 2},
                                                     {TrainId{120}, 1ULL << 62U},
                                                     {TrainId{120}, 1, {{"x", NAN}}},
                                                     {TrainId{120}, 1, {{"", 1}}},
                                                     crowded}) {
    EXPECT_FALSE(adds(0, {{TrainId{100}, 2}, wrong})) << raw(wrong.first);
  }
  EXPECT_TRUE(adds(0, {{TrainId{100}, 2}, {TrainId{108}, 23}}));
}

TEST_F(ScanTable, ListsStepsWithTheirTrainsAndOnlyAsFarAsTheRunWent) {
  ASSERT_TRUE(
      adds(0, {{TrainId{104}, 3}, {TrainId{120}, 0}, {TrainId{124}, 4}, {TrainId{160}, 1}}));
  EXPECT_THAT(among(100, 100), ElementsAre());
  EXPECT_THAT(among(112, 116), ElementsAre(0));
  EXPECT_THAT(among(116, 124), ElementsAre(1, 2));
  ASSERT_TRUE(takes(StopRun{kRun, TrainId{128}, EndCause::hall_down}));
  EXPECT_THAT(among(128, 128), ElementsAre(2, 3));
  const std::vector<ListedStep> steps = steps_of(run());
  EXPECT_EQ(steps.at(0).last, TrainId{112});
  EXPECT_EQ(steps.at(2).last, TrainId{128});
  EXPECT_EQ(steps.at(2).step.trains, 2U);
  EXPECT_EQ(steps.at(3).step.trains, 0U);
}

TEST(Metadata, MustBeShallowJsonOfABoundedSize) {
  const auto fits = [](const std::string& key, const std::string& value) {
    return !fault_in(RunLabels{.metadata = {{key, value}}});
  };
  EXPECT_TRUE(fits("fluence mJ/cm²", R"({"a": [1, 2.5, "ø"]})"));
  EXPECT_FALSE(fits("a", "text"));
  EXPECT_FALSE(fits("a", "1e999"));
  EXPECT_FALSE(fits("a\n", "1"));
  EXPECT_FALSE(fits("a", std::string(5000, '[') + std::string(5000, ']')));
  EXPECT_FALSE(fits("a", '"' + std::string(16'000, 'x') + '"'));
}

}  // namespace
}  // namespace trainline
