#include "catalog/phase_sums.h"

#include <gtest/gtest.h>

#include "base/fields.h"

namespace trainline {
namespace {

using enum TrainPhase;

constexpr WallTime kTrigger{1'000'000s};

TEST(PhaseSums, AWrongClockOfTheBuilderMovesTimeOnlyBetweenOfferAndVerdict) {
  for (const std::chrono::hours error : {-1h, 0h, 1h}) {
    const TrainWaits waits =
        waits_of({.began = kTrigger + 10ms + error, .transfer = 50ms, .storage = 20ms}, kTrigger,
                 kTrigger + 100ms);
    EXPECT_EQ(waits[raw(saved)].time, 100ms);
    EXPECT_EQ(waits[raw(transfer)].time, 50ms);
    EXPECT_EQ(waits[raw(offer)].time + waits[raw(verdict)].time, 30ms);
    EXPECT_EQ(waits[raw(offer)].time, error == 0h ? 10ms : error < 0h ? 0ms : 30ms);
  }
}

TEST(PhaseSums, ALongRunHasTrueFiguresAndTakesLittleRoom) {
  RunPhases phases;
  for (int train = 1; train <= 100'000; ++train) {
    TrainTimes times{.began = kTrigger, .transfer = train * 10us};
    if (train > 50'000) times.straggler = 3;
    count(phases, waits_of(times, kTrigger, kTrigger + times.transfer));
  }
  EXPECT_LT(to_fields(phases).size(), 5000U);
  conclude(phases);
  EXPECT_LT(to_fields(phases).size(), 400U);
  const PhaseFigures figures = figures_of(phases.records.at(raw(transfer)));
  EXPECT_NEAR(to_seconds(figures.p50), 0.5, 0.016);
  EXPECT_NEAR(to_seconds(figures.p99), 0.99, 0.032);
  EXPECT_EQ(figures.max, 1s);
  EXPECT_EQ(figures.slowest, frontend_node(3));
}

TEST(PhaseSums, ADelayThatGoesOnIsOneNoteAndTheLongestStay) {
  RunPhases phases;
  const auto note = [&](unsigned module, Duration from, Duration until) {
    return count(
        phases,
        Delay{.node = frontend_node(module), .from = kTrigger + from, .until = kTrigger + until});
  };
  EXPECT_TRUE(note(0, 0s, 1s));
  EXPECT_TRUE(note(0, 1s, 9s));
  EXPECT_FALSE(note(0, 1s, 9s));
  for (unsigned module = 1; module < 50; ++module) note(module, module * 1min, module * 1min + 1s);
  ASSERT_EQ(phases.delays.size(), 8U);
  EXPECT_EQ(phases.delays.front().until - phases.delays.front().from, 9s);
  EXPECT_EQ(phases.delays.back().node, frontend_node(49));
}

}  // namespace
}  // namespace trainline
