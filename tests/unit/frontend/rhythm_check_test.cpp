#include "frontend/readout/rhythm_check.h"

#include <gtest/gtest.h>

namespace trainline {
namespace {

TEST(RhythmCheck, AWrongRateIsNamedThroughAHoldUpUntilItIsRight) {
  RhythmCheck check{Beat{100ms}};
  std::uint64_t id = 0;
  const auto complains_at = [&](Duration time) {
    check.hear({TrainId{++id}, WallTime{1h + time}}, false);
    return !check.complaint(WallTime{1h + time}).empty();
  };
  for (Duration due{}; due < 6s; due += 50ms) {
    const bool is_held = 3s < due && due < 3500ms;
    ASSERT_TRUE(complains_at(is_held ? 3500ms : due) || due < 2s) << due / 1ms;
  }
  for (Duration due = 6s; due < 9s; due += 100ms) {
    ASSERT_TRUE(!complains_at(due) || due < 7500ms) << due / 1ms;
  }
}

}  // namespace
}  // namespace trainline
