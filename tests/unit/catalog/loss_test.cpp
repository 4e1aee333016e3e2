#include "catalog/loss.h"

#include <gmock/gmock.h>

#include "catalog/damage.h"
#include "catalog/exports.h"

namespace trainline {
namespace {

Loss loss_of(std::uint32_t begin, std::uint32_t end, unsigned module) {
  Loss loss;
  for (std::uint32_t row = begin; row < end; ++row) loss.append(row, ModuleSet::only(module));
  return loss;
}

TEST(Loss, TakesTwoEntriesHoweverManyTrainsAreAlike) {
  Loss loss = loss_of(3, 500, 1);
  loss.add(loss_of(500, 900, 1));
  EXPECT_EQ(loss, loss_of(3, 900, 1));
  EXPECT_EQ(loss.from_row.size(), 2U);
}

TEST(Loss, IncludesOnlyWhatItHasInEveryRow) {
  Loss loss = loss_of(0, 10, 1);
  loss.add(loss_of(5, 15, 2));
  EXPECT_TRUE(loss.includes(loss_of(5, 15, 2)));
  EXPECT_FALSE(loss.includes(loss_of(4, 15, 2)));
  EXPECT_FALSE(loss.includes({.ledger = true}));
  EXPECT_TRUE(loss.includes({.unheard = StorageSet::only(3)}));
}

TEST(Damage, JoinsNodesAndRangesIntoSpansOfTrainIds) {
  trainline::Run run{.first = TrainId{1000}};
  run.settings.beat.step = 4;
  run.settings.trains_per_file = 10;
  run.placements[0].losses[0].loss = loss_of(8, 10, 0);
  run.placements[1].losses[3].loss = loss_of(0, 3, 0);
  run.placements[1].earlier_loss = loss_of(2, 3, 1);
  const Damage damage = damage_of(run);
  EXPECT_EQ(damage.trains, 5U);
  EXPECT_THAT(damage.spans, testing::ElementsAre(
                                Damage::Span{TrainId{1032}, TrainId{1044}, ModuleSet::first(1)},
                                Damage::Span{TrainId{1048}, TrainId{1048}, ModuleSet::first(2)}));
  EXPECT_EQ(destroyed_modules(run, TrainId{1048}), ModuleSet::first(2));
  EXPECT_TRUE(destroyed_modules(run, TrainId{1052}).empty());
}

TEST(Damage, KeepsADarkRunsFramesOnStorageUntilItsConstantsAreMadeAgain) {
  trainline::Run dark{.first = TrainId{1000}};
  dark.settings.dark = true;
  dark.placements[0] = dark.placements[RangeKey::kConstants] = {.version = 1, .sealed = true};
  Export copy{.archive = ArchiveId{1}};
  copy.ranges[0].listed = true;
  EXPECT_TRUE(may_be_freed(dark, 0, copy));
  dark.placements[RangeKey::kConstants].losses[0].loss.constants.insert(0);
  EXPECT_FALSE(may_be_freed(dark, 0, copy));
}

}  // namespace
}  // namespace trainline
