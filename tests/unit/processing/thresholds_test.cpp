#include "processing/calibration/thresholds.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "processing/calibration/corrector.h"
#include "processing/calibration/stage_darks.h"
#include "processing/calibration/stage_renewal.h"
#include "processing/piece.h"
#include "processing/reading/calibrator.h"

namespace trainline {
namespace {

using Held = std::array<unsigned, 3>;  // The true stage in the dark run of each.
using Counts = std::array<int, 3>;     // Of a pixel in each stage.

const Shape kShape{1, 1, 4, 4, GainStages::agipd};
constexpr std::size_t kPixels = 16;
constexpr std::size_t kStuck = 5;  // A pixel that never leaves stage 0.
constexpr std::array kPedestals{5000, 7000, 8000};
constexpr std::array kLevels{6000, 8000, 10000};
constexpr std::array kAdu{1320, 943, 2095};  // Of kTrue, with nominal gains.
constexpr Counts kTrue{20, 500, 4999};
constexpr Counts kUnknown{kUnknownCount, kUnknownCount, kUnknownCount};
constexpr std::array<Held, 5> kUnheld{{{0, 0, 0}, {0, 2, 1}, {0, 0, 2}, {0, 1, 1}, {0, 2, 2}}};

// As release 0.4.0 stored them: no least steps or origins, and every threshold midway.
Bytes old_constants(Held held, bool has_stuck_pixel = false) {
  StageConstants old = decode_constants(kShape, {}, 66);
  widen(old.modes[0].pedestal, 1, 0.0F);
  widen<std::uint16_t>(old.level, 1, 0);
  widen<std::uint16_t>(old.threshold, 1, 0);
  const auto level = [&](unsigned stage) { return kLevels[held[stage]] + 2 * stage; };
  for (unsigned stage = 0; stage < 3; ++stage) {
    std::ranges::fill(old.modes[0].pedestal.at(0, stage), kPedestals[held[stage]]);
    std::ranges::fill(old.level.at(0, stage), level(stage));
    if (stage == 2) continue;
    std::ranges::fill(old.threshold.at(0, stage), (level(stage) + level(stage + 1)) / 2);
  }
  for (unsigned stage = 0; has_stuck_pixel && stage < 3; ++stage) {
    old.modes[0].pedestal.at(0, stage)[kStuck] = kPedestals[0];
    old.level.at(0, stage)[kStuck] = kLevels[0] + 2 * stage;
    if (stage < 2) old.threshold.at(0, stage)[kStuck] = kLevels[0] + 2 * stage + 1;
  }
  set_nominal_gains(kShape, 66, {}, old);
  return encode_constants(kShape, old, 66);
}

Bytes dark_piece(unsigned stage) {
  std::vector<std::uint16_t> frame(kPixels, kPedestals[stage]);
  frame.resize(2 * kPixels, kLevels[stage]);
  PieceWriter writer(kShape, {}, 0);
  writer.add_frame(std::as_bytes(std::span(frame)));
  writer.finish();
  return writer.bytes();
}

RenewedConstants after_dark(const Bytes& constants, unsigned stage, unsigned held) {
  const std::array pieces{dark_piece(held)};
  return compute_stage_constants(
      kShape, {.pieces = pieces, .agipd_stage = stage, .earlier = constants, .adu_per_photon = 66});
}

Counts counts_by(const Bytes& constants, OldThresholds old = OldThresholds::checked) {
  const Corrector corrector(kShape, 0, constants, Processing::photons, {.common_mode = false}, {},
                            best_simd_path(), old);
  Counts counts{};
  for (unsigned stage = 0; stage < 3; ++stage) {
    std::vector<std::uint16_t> frame(kPixels, kPedestals[stage] + kAdu[stage]), photons(kPixels);
    frame.resize(2 * kPixels, kLevels[stage]);
    std::ignore = corrector.correct(std::as_bytes(std::span(frame)), 0, {}, photons);
    counts[stage] = photons.front();
  }
  return counts;
}

TEST(Thresholds, SoundOnesOfAnEarlierReleaseCountAndJudgeDarkRuns) {
  const Bytes old = old_constants({0, 1, 2});
  EXPECT_EQ(counts_by(old), kTrue);
  for (unsigned stage = 0; stage < 3; ++stage) {
    EXPECT_EQ(counts_by(after_dark(old, stage, stage).constants), kTrue);
    EXPECT_NE(after_dark(old, stage, (stage + 1) % 3).unswitched_cells, 0);
  }
}

TEST(Thresholds, UnheldDarkRunsOfAnEarlierReleaseCountOnlyItsOwnRuns) {
  for (const Held& held : kUnheld) {
    EXPECT_EQ(counts_by(old_constants(held)), kUnknown) << testing::PrintToString(held);
    EXPECT_EQ(counts_by(old_constants(held), OldThresholds::as_they_are)[0], kTrue[0]);
  }
}

TEST(Thresholds, APixelThatDidNotSwitchForAnEarlierReleaseGetsNoCount) {
  const Bytes old = old_constants({0, 1, 2}, true);
  EXPECT_EQ(counts_by(old), kUnknown);

  // Readers have the time to mask just that pixel. Noise has taken it over both thresholds.
  std::vector<std::uint16_t> frame(kPixels, kPedestals[0] + kAdu[0]);
  frame.resize(2 * kPixels, kLevels[0] + 9);
  PieceWriter writer(kShape, {}, 0);
  writer.add_frame(std::as_bytes(std::span(frame)));
  writer.finish();
  const Bytes counted = Calibrator(kShape, 0, old, Processing::raw, {.common_mode = false})
                            .count_photons(writer.bytes());
  const Chunk chunk = read_piece_index(counted.span(), counted.size()).value().chunks.at(0);
  std::vector<std::uint16_t> counts(kPixels), expected(kPixels, kTrue[0]);
  ASSERT_TRUE(decode_chunk(counted.slice(chunk.offset, chunk.size).span(), counts));
  expected[kStuck] = kUnknownCount;
  EXPECT_EQ(counts, expected);
}

TEST(Thresholds, ReadersCountNothingByUnheldDarkRunsOfAnEarlierRelease) {
  for (const Held& held : kUnheld) {
    EXPECT_EQ(counts_by(without_baseless_thresholds(kShape, old_constants(held), 66)), kUnknown);
  }
}

// So it is with the synthetic AGIPD, which cannot be held in a later stage.
TEST(Thresholds, OneDarkRunAfterUnheldOnesOfAnEarlierReleaseCountsTheFirstStage) {
  for (const Held& held : kUnheld) {
    EXPECT_EQ(counts_by(after_dark(old_constants(held), 0, 0).constants),
              (Counts{kTrue[0], kUnknownCount, kUnknownCount}));
  }
}

TEST(Thresholds, GoodDarkRunsInAnyOrderReplaceUnheldOnesOfAnEarlierRelease) {
  for (const Held& held : kUnheld) {
    Held order{0, 1, 2};
    do {
      SCOPED_TRACE(testing::PrintToString(std::pair(held, order)));
      Bytes constants = old_constants(held);
      for (const unsigned stage : order) {
        const RenewedConstants renewed = after_dark(constants, stage, stage);
        EXPECT_EQ(renewed.unswitched_cells, 0);
        constants = renewed.constants;
        const Counts counts = counts_by(constants);
        for (unsigned at = 0; at < 3; ++at) {
          EXPECT_TRUE(counts[at] == kTrue[at] || counts[at] == kUnknownCount) << counts[at];
        }
      }
      EXPECT_EQ(counts_by(constants), kTrue);
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST(Thresholds, AnEarlierReleasesUnheldStage2RefusesNoneWhileStage1IsMissing) {
  StageConstants old = decode_constants(kShape, old_constants({0, 1, 0}), 66);
  old.least_step = {};
  old.level_origin = {};
  std::ranges::fill(old.level.at(0, 1), 0);
  std::ranges::fill(old.threshold.at(0, 0), kLevels[0] + kGuessedStep);
  std::ranges::fill(old.threshold.at(0, 1), kNoThreshold);
  for (unsigned stage = 0; stage < 3; ++stage) {
    EXPECT_EQ(after_dark(encode_constants(kShape, old, 66), stage, stage).unswitched_cells, 0);
  }
}

TEST(Thresholds, ADarkRunThatReplacesAnUnheldOneMustBeHeld) {
  const Bytes constants = after_dark(old_constants({0, 0, 0}), 0, 0).constants;
  EXPECT_NE(after_dark(constants, 1, 0).unswitched_cells, 0);
}

TEST(Thresholds, TheOuterStagesAreComparedBeforeTheMiddleOneIsMeasured) {
  for (const unsigned first : {0, 2}) {
    const Bytes constants = after_dark({}, first, first).constants;
    EXPECT_NE(after_dark(constants, 2 - first, first).unswitched_cells, 0);
    EXPECT_EQ(after_dark(constants, 2 - first, 2 - first).unswitched_cells, 0);
  }
}

TEST(Thresholds, APixelThatAnEarlierReleaseMaskedNeedsBothStagesMeasuredAgain) {
  const Shape shape{1, 1, 1, 2, GainStages::agipd};
  StageConstants old = decode_constants(shape, {}, 66);
  old.level = {1, 3, 2, {5000, 5000, 7000, 6500, 9000, 9000}};
  old.threshold = {1, 2, 2, {6000, kBadThreshold, 8000, 7750}};
  StageConstants made = decode_constants(shape, encode_constants(shape, old, 66), 66);
  for (const unsigned stage : {0, 1}) {
    EXPECT_EQ(thresholds_in_force(made, 0, 0), (std::vector<std::uint16_t>{6000, kBadThreshold}));
    std::ranges::fill(made.least_step.at(0, stage), least_step_for(9));
    made.level.at(0, stage)[1] += stage == 0 ? -4 : 4;  // Levels drift.
    measure_thresholds(made, 0, 0);
  }
  EXPECT_EQ(thresholds_in_force(made, 0, 0), (std::vector<std::uint16_t>{6000, 5750}));
}

}  // namespace
}  // namespace trainline
