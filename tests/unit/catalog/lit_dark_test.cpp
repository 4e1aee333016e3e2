#include <gtest/gtest-spi.h>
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
  trainline::Run imported = with_stage_1({});
  EXPECT_FALSE(why_worse(with_stage_1({{1, 144.F}}), imported).empty());
  EXPECT_TRUE(why_worse(with_stage_1({{1, 12.F}}), imported).empty());
  imported.constants[0].parts[0].stage = 0;
  EXPECT_TRUE(why_worse(with_stage_1({{1, 30.F}}), imported).empty()) << "it replaces nothing";
}

TEST(LitDark, KnownIssueItIsTakenForAStageWithNoPedestals) {
  trainline::Run in_use = with_stage_1({});
  in_use.constants[0].parts[0].stage = 0;
  const auto objections = why_worse(with_stage_1({{1, 144.F}}), in_use);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(objections.empty()), "objections");
}

}  // namespace
}  // namespace trainline
