#include "protocol/survey/found_block.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace trainline {
namespace {

TEST(FoundBlock, HasEveryGapAndTimeThatAnyPieceKnowsOf) {
  const BlockGap lost{{0, 1}, ModuleSet::only(0), Reason::packets_missing};
  const BlockGap astray{{1, 1}, ModuleSet::only(0), Reason::out_of_step, 0, "", {{5}}};
  const BlockGap other{{1, 1}, ModuleSet::only(1), Reason::overload};
  const BlockTrain timed{1, WallTime{5s}, TimeQuality::measured};
  const TrainBlock early{2, {{1}, {1}}, {lost}};
  const TrainBlock own{2, {timed, {1}}, {other}};
  const TrainBlock late{2, {{1}, timed}, {lost, astray}};

  const TrainBlock found = found_block({&early, &own, &late});
  EXPECT_THAT(found.gaps, testing::UnorderedElementsAre(lost, astray, other));
  EXPECT_THAT(found.trains, testing::ElementsAre(timed, timed));
}

}  // namespace
}  // namespace trainline
