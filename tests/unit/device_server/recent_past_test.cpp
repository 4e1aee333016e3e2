#include <fmt/format.h>
#include <gtest/gtest.h>

#include "device_server/publishing/publisher.h"

namespace trainline::devices {
namespace {

class RecordedProperty : public testing::Test {
 protected:
  RecordedProperty() {
    publisher_.add_device("d", properties_, {std::string("a")}, WallTime(1s));
    publisher_.on_open({"control"}, {.round = 1, .selection = {{"d"}}, .wants_doubts = true}, {});
    publisher_.on_close({"control"}, {});
    run(1s, 2s);
  }

  void run(Duration from, Duration to) {
    for (; from <= to; from += 50ms) publisher_.flush({}, WallTime(from));
  }
  void publish(Duration time, const std::string& value) {
    publisher_.publish(0, value, WallTime(time));
  }
  void last_hear_its_source(Duration time) {
    publisher_.rely_on(0, std::make_shared<LastHeard>(WallTime(time)));
  }
  std::string past() {
    std::string text;
    for (const Reading& reading : publisher_.past().read(0, {}, WallTime::max()).readings) {
      const auto* value = std::get_if<std::string>(&reading.value);
      text += fmt::format("{}@{:.0f} ", value != nullptr ? *value : "?", to_seconds(reading.time));
    }
    return text;
  }

  Publisher& publisher() { return publisher_; }

 private:
  std::vector<Property> properties_{{.name = "x", .type = Type::text}};
  Publisher publisher_{Incarnation{1}, {}};
};

TEST_F(RecordedProperty, IsKeptForTwoMinutesThoughNobodyListens) {
  publish(2s, "b");
  run(2s, 100s);
  publish(100s, "c");
  EXPECT_EQ(past(), "a@1 b@2 c@100 ");
  run(100s, 130s);
  publish(130s, "d");
  EXPECT_EQ(past(), "b@2 c@100 d@130 ");
}

TEST_F(RecordedProperty, IsUnknownDuringAPauseInWhichItChanged) {
  publish(5s, "b");
  EXPECT_EQ(past(), "a@1 ?@2 b@5 ");
}

TEST_F(RecordedProperty, IsUnknownFromItsSourcesLastAnswer) {
  last_hear_its_source(3s);
  run(2s, 5s);
  publish(5s, "b");
  EXPECT_EQ(past(), "a@1 ?@3 b@5 ");
}

TEST_F(RecordedProperty, IsUnknownDuringAShortSilenceThatAChangeEnds) {
  last_hear_its_source(3s);
  run(2s, 3250ms);
  publish(3250ms, "b");
  EXPECT_EQ(past(), "a@1 ?@3 b@3 ");
}

TEST_F(RecordedProperty, StaysUnknownForALongCallThatHasReturned) {
  publisher().doubt_after(0, WallTime(2s));
  run(2s, 2400ms);
  publisher().lift_doubt(0, WallTime(2400ms));
  EXPECT_EQ(past(), "a@1 ");
  run(2400ms, 3s);
  publisher().doubt_after(0, WallTime(3s));
  run(3s, 5s);
  publisher().lift_doubt(0, WallTime(5s));
  EXPECT_EQ(past(), "a@1 ?@3 a@5 ");
}

TEST_F(RecordedProperty, HasNoMarkOfASilenceBeforeTheEndOfTheLast) {
  last_hear_its_source(2s);
  run(2s, 3s);
  last_hear_its_source(2950ms);
  run(3s, 4s);
  const std::vector<Change> marks = publisher().take_doubt_marks();
  ASSERT_EQ(marks.size(), 3U);
  EXPECT_LT(marks[1].reading.time, marks[2].reading.time);
}

TEST_F(RecordedProperty, HasNoPastOnceTheClockHasGoneBack) {
  run(2s, 9s);
  publish(9s, "b");
  run(4s, 5s);
  EXPECT_EQ(past(), "b@4 b@4 ");
}

}  // namespace
}  // namespace trainline::devices
