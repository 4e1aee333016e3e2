#include <gtest/gtest.h>

#include "catalog/constants_coverage.h"
#include "catalog/old_formats.h"
#include "v4/catalog.h"

namespace trainline {
namespace {

TEST(OldThresholds, AreInferredInTheCellsThatHavePedestalsOfEveryStage) {
  v4::Catalog old;
  v4::Run& stored = const_cast<v4::Catalog::State&>(old.state()).runs[v4::RunId{1}];
  stored.settings.shape.gain_stages = v4::GainStages::agipd;
  stored.constants.emplace_back().parts = {{.kind = v4::ConstantsPart::Kind::gains},
                                           {.stage = 0},
                                           {.stage = 1, .last_cell = 7},
                                           {.stage = 2, .last_cell = 3}};
  const trainline::Run dark = old_formats::state_of(old).runs.at(RunId{1});
  EXPECT_EQ(why_counts_are_lost(dark, 0, {}, std::array{0U, 3U}, 3), "");
  EXPECT_NE(why_counts_are_lost(dark, 0, {}, std::array{4U}, 3), "");
}

TEST(OldThresholds, AreUncheckedUntilTheyAreMeasuredAgain) {
  using enum ConstantsPart::Kind;
  std::map<RunId, trainline::Run> runs;
  trainline::Run& old = runs[RunId{1}] = {.id = RunId{1}, .settings = {.ledger_format = 5}};
  old.constants.emplace_back().parts = {{.kind = thresholds}};
  EXPECT_NE(why_thresholds_are_unchecked(runs, old), "");

  trainline::Run& later = runs[RunId{2}] = {.id = RunId{2}};
  auto& parts = later.constants.emplace_back().parts;
  parts = {{.kind = thresholds}, {.kind = thresholds, .stage = 1, .run = old.id}};
  EXPECT_NE(why_thresholds_are_unchecked(runs, later), "");
  parts.back().run = {};
  EXPECT_EQ(why_thresholds_are_unchecked(runs, later), "");

  old.settings.imported = true;
  EXPECT_EQ(why_thresholds_are_unchecked(runs, old), "");
}

}  // namespace
}  // namespace trainline
