#include "device_recorder/timeline.h"

#include <gtest/gtest.h>

namespace trainline::devices {
namespace {

using Kind = Event::Kind;

class OneDevice : public testing::Test {
 protected:
  OneDevice() {
    timeline_.add_device("d", "server");
    tell(Kind::current, 50ms, "state", "ON");
    tell(Kind::current, 50ms, "x", "a");
  }

  void tell(Kind kind, Duration time, std::string_view property, const std::string& value) {
    timeline_.on_event({kind, "d", property, {WallTime(time), value}});
  }
  void horizon(Duration time) {
    timeline_.on_event({Kind::horizon, "server", {}, {WallTime(time)}});
  }

  void doubt(Duration since) { timeline_.on_event({Kind::horizon, "d", "x", {WallTime(since)}}); }
  void stale() { timeline_.on_event({Kind::stale, "d"}); }
  void clock(Duration now) { timeline_.on_clock(WallTime(now)); }

  // A letter for each of the trains 0 to 7, which are 100 ms apart.
  std::string x() {
    Readings readings{TrainId{0}, TrainId{7}};
    timeline_.sample({}, readings);
    std::string letters(8, ' ');
    for (const auto& [from, reading] : readings.series.at(1).steps) {
      const auto* text = std::get_if<std::string>(&reading.value);
      std::fill(letters.begin() + raw(from), letters.end(), text != nullptr ? text->at(0) : '?');
    }
    return letters;
  }

 private:
  Timeline timeline_{Beat{}};
};

TEST_F(OneDevice, AValueCountsFromItsTimeToItsServersHorizon) {
  tell(Kind::change, 210ms, "x", "b");
  tell(Kind::change, 300ms, "x", "c");
  tell(Kind::change, 301ms, "x", "d");
  horizon(550ms);
  EXPECT_EQ(x(), "?aacdd??");
}

TEST_F(OneDevice, SkippedChangesLeaveItUnknown) {
  horizon(250ms);
  tell(Kind::current, 550ms, "x", "z");
  horizon(700ms);
  EXPECT_EQ(x(), "?aa???zz");
}

TEST_F(OneDevice, AValueThatOutlastedAnOutageIsKnownThroughout) {
  horizon(250ms);
  tell(Kind::current, 50ms, "x", "a");
  horizon(700ms);
  EXPECT_EQ(x(), "?aaaaaaa");
}

TEST_F(OneDevice, ABrokenDriverVouchesForNothing) {
  tell(Kind::change, 250ms, "state", "ERROR");
  tell(Kind::change, 450ms, "state", "ON");
  horizon(700ms);
  EXPECT_EQ(x(), "?aa??aaa");
}

TEST_F(OneDevice, AValueIsUnknownBackToItsSourcesLastAnswer) {
  horizon(250ms);
  doubt(250ms);
  horizon(450ms);
  EXPECT_EQ(x(), "?aa?????");
  tell(Kind::change, 550ms, "x", "b");
  horizon(700ms);
  EXPECT_EQ(x(), "?aa???bb");
}

TEST_F(OneDevice, AValueThatOutlastedADoubtIsKnownThroughout) {
  doubt(250ms);
  horizon(450ms);
  horizon(700ms);
  EXPECT_EQ(x(), "?aaaaaaa");
}

TEST_F(OneDevice, APropertyEndsIfItsServerComesBackWithoutIt) {
  horizon(250ms);
  stale();
  tell(Kind::current, 450ms, "state", "ON");
  horizon(700ms);
  EXPECT_EQ(x(), "?aa?????");
}

TEST_F(OneDevice, AServerVouchesForNothingWhileItsClockIsAhead) {
  horizon(250ms);
  clock(700ms);
  tell(Kind::change, 1h, "x", "b");
  horizon(1h);
  EXPECT_EQ(x(), "?aa?????");
  tell(Kind::change, 550ms, "x", "b");
  horizon(700ms);
  EXPECT_EQ(x(), "?aa???bb");
}

TEST(Timeline, KeepsEveryChangeForUnforeseenTriggersUntilItHasToShedThem) {
  Timeline timeline{std::nullopt};
  timeline.add_device("d", "server");
  timeline.on_event({Kind::change, "d", "state", {WallTime(1s), std::string("ON")}});
  for (std::int64_t ms = 1000; ms < 9000; ++ms) {
    timeline.on_event({Kind::change, "d", "ms", {WallTime(ms * 1ms), ms}});
  }
  timeline.on_event({Kind::horizon, "server", {}, {WallTime(9s)}});
  const auto sample = [&] {
    Readings readings{TrainId{7}, TrainId{7}};
    timeline.sample({.anchors = {{TrainId{7}, WallTime(1'232'500us)}}}, readings);
    return readings;
  };
  EXPECT_EQ(sample().series.at(0).steps.at(0).reading.value, Value{std::int64_t{1232}});

  EXPECT_EQ(timeline.large_bytes(), 8000 * sizeof(Reading));
  timeline.shed_large_before(WallTime(8s));
  EXPECT_EQ(timeline.large_bytes(), 0);
  EXPECT_EQ(sample().series.at(0).steps.at(0).reading.value, Value{});
  EXPECT_EQ(sample().silences.size(), 1);
}

TEST(Timeline, ShedsOnlyThePastOfLargeValuesThatChangedAndCountsTheirDevicesSilent) {
  Timeline timeline{Beat{}};
  const std::vector<double> array(1000);
  const auto tell = [&](const char* device, const char* property, Duration time, const Value& it) {
    timeline.on_event({Kind::change, device, property, {WallTime(1s + time), it}});
  };
  for (const char* device : {"busy", "still"}) {
    timeline.add_device(device, "server");
    tell(device, "state", 0ms, std::string("ON"));
  }
  tell("still", "array", 0ms, array);
  for (int train = 0; train < 8; ++train) {
    tell("busy", "array", train * 100ms, array);
    tell("busy", "count", train * 100ms, std::int64_t{train});
  }
  timeline.on_event({Kind::horizon, "server", {}, {WallTime(2s)}});
  EXPECT_EQ(timeline.large_bytes(), 9 * 8000);
  EXPECT_EQ(timeline.changed_bytes({}, TrainId{12}, TrainId{14}), 2 * (8000 + 2 * 32));

  timeline.shed_large_before(WallTime(1550ms));
  EXPECT_EQ(timeline.large_bytes(), 4 * 8000);
  Readings readings{TrainId{10}, TrainId{17}};
  timeline.sample({}, readings);
  ASSERT_EQ(readings.silences.size(), 1);
  EXPECT_EQ(readings.silences[0].device, "busy");
  EXPECT_EQ(readings.silences[0].trains, 5);
  for (const Series& series : readings.series) {
    EXPECT_EQ(type_of(series.steps.at(0).reading.value) == Type::unknown,
              series.device == "busy" && series.property == "array");
  }
}

}  // namespace
}  // namespace trainline::devices
