#include "control/runs/readings_size.h"

#include <gtest/gtest.h>

namespace trainline {
namespace {

constexpr std::size_t kArrayBytes = 64'000;

class ReadingsSize : public testing::Test {
 protected:
  ReadingsSize() {
    run_.first = TrainId{0};
    run_.settings.trains_per_file = 1000;
  }

  // One train's values: an array that never changes, and one that always does.
  Readings record(std::uint64_t train) {
    Readings readings{TrainId{train}, TrainId{train}};
    for (const std::uint64_t changed : {std::uint64_t{0}, train}) {
      Series& series = readings.series.emplace_back();
      series.device = readings.series.size() == 1 ? "still" : "busy";
      Series::Step& step = series.steps.emplace_back();
      step.from = readings.first;
      step.reading.time = WallTime(Duration(changed));
      step.reading.value = std::vector<double>(kArrayBytes / sizeof(double));
    }
    drop_repeats(readings, run_);
    dropped = drop_excess(readings, run_);
    run_.readings.emplace(readings.first, readings);
    return readings;
  }

  void seal(std::uint32_t range) { run_.placements[range].sealed = true; }

  std::string dropped;

 private:
  trainline::Run run_;
};

TEST_F(ReadingsSize, AValueThatStandsStillIsRepeatedOnlyAfterAHoleOrInANewRange) {
  EXPECT_EQ(large_bytes(record(995)), 2 * kArrayBytes);
  EXPECT_EQ(large_bytes(record(996)), kArrayBytes);
  EXPECT_EQ(large_bytes(record(997)), kArrayBytes);
  EXPECT_EQ(large_bytes(record(999)), 2 * kArrayBytes);
  EXPECT_EQ(large_bytes(record(1000)), 2 * kArrayBytes);
}

TEST_F(ReadingsSize, WhatARangeHasNoRoomForIsUnknownAndCounted) {
  constexpr std::uint64_t kFit = kMostLargeBytesInRange / kArrayBytes - 1;
  for (std::uint64_t train = 0; train < kFit; ++train) ASSERT_TRUE(record(train).silences.empty());
  const Readings over = record(kFit);
  EXPECT_EQ(dropped, "busy");
  EXPECT_TRUE(over.series[0].steps.empty());
  EXPECT_EQ(devices::type_of(over.series[1].steps.at(0).reading.value), devices::Type::unknown);
  EXPECT_EQ(over.silences.at(0).trains, 1);
  EXPECT_TRUE(record(1000).silences.empty());
}

TEST_F(ReadingsSize, TheCatalogTakesOnlyTwoFullRangesThatAreNotSealed) {
  for (std::uint64_t train = 0; train < 2000; ++train) record(train);
  EXPECT_EQ(large_bytes(record(2000)), 0);
  seal(0);
  EXPECT_EQ(large_bytes(record(2001)), 2 * kArrayBytes);
}

TEST(MakeRoom, ShortensRangesOnlyForLargeValuesAndNeverToUnderFiveSeconds) {
  const auto trains_for = [](std::size_t arrays) {
    RunSettings settings;
    settings.beat.period = 100ms;
    make_room_for(arrays * kArrayBytes, settings);
    return settings.trains_per_file;
  };
  EXPECT_EQ(trains_for(0), 256);
  EXPECT_EQ(trains_for(1), 256);
  EXPECT_LT(trains_for(8) * 8 * kArrayBytes, kMostLargeBytesInRange);
  EXPECT_EQ(trains_for(120), 51);
}

TEST(MakeRoom, ShortensRangesForManyArraysOfVaryingLength) {
  const auto trains_for = [](std::size_t arrays, bool varies, std::uint32_t step) {
    RunSettings settings{.trains_per_file = 16384};
    const SourceSpec source{.arrays = std::vector(arrays, ArraySpec{.varies = varies}),
                            .step = step};
    make_room_for(std::vector{SourceSpec{}, source}, settings);
    return settings.trains_per_file;
  };
  EXPECT_EQ(trains_for(256, false, 1), 16384);
  EXPECT_EQ(trains_for(1, true, 2), 16384);
  EXPECT_EQ(trains_for(16, true, 1), 512);
  EXPECT_EQ(trains_for(256, true, 10), 320);
}

}  // namespace
}  // namespace trainline
