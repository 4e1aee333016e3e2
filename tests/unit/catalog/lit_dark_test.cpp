#include <gtest/gtest.h>

#include "catalog/dark_runs.h"

namespace trainline {
namespace {

trainline::Run with_stage_1(const LaterNoise& noise) {
  trainline::Run dark;
  dark.settings.shape.gain_stages = GainStages::jungfrau;
  ModuleConstants& module = dark.constants.emplace_back();
  module.dark_trains = kLeastDarkTrains;
  module.parts = {{.stage = 1}};
  module.later_noise = noise;
  return dark;
}

TEST(LitDark, DoesNotReplacePedestalsWhoseNoiseIsUnknown) {
  const trainline::Run imported = with_stage_1({});
  EXPECT_FALSE(why_worse(with_stage_1({{1, 144.F}}), imported).empty());
  EXPECT_TRUE(why_worse(with_stage_1({{1, 12.F}}), imported).empty());
}

TEST(LitDark, IsNotTakenForAStageWithNoPedestals) {
  trainline::Run in_use = with_stage_1({});
  in_use.constants[0].parts[0].stage = 0;
  EXPECT_FALSE(why_worse(with_stage_1({{1, 144.F}}), in_use).empty());
  EXPECT_TRUE(why_worse(with_stage_1({{1, 12.F}}), in_use).empty());
}

TEST(LitDark, LooksPoorByItselfUntilAnImportReplacesIt) {
  EXPECT_TRUE(weaknesses_of(with_stage_1({{1, 12.F}})).empty());
  trainline::Run lit = with_stage_1({{1, 144.F}});
  EXPECT_EQ(weaknesses_of(lit).size(), 1U);
  lit.constants[0].parts[0].file = "pedestals.h5";
  EXPECT_TRUE(weaknesses_of(lit).empty());
}

}  // namespace
}  // namespace trainline
