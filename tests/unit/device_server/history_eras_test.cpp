#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>

#include "device_server/stores/history_store.h"

namespace trainline::devices {
namespace {

using Values = std::vector<std::int64_t>;
constexpr std::int64_t kUnknown = -1;

class SteppedClock : public testing::Test {
 protected:
  SteppedClock() {
    std::string pattern = testing::TempDir() + "eras-XXXXXX";
    folder_ = mkdtemp(pattern.data());
    restart();
  }
  ~SteppedClock() override { std::filesystem::remove_all(folder_); }

  void restart() {
    store_ = std::make_unique<HistoryStore>(folder_ / "history.sqlite",
                                            std::vector<HistoryStore::Name>{{"a", "x"}}, 1 << 30);
  }
  void as_an_older_release_left_it(std::optional<Duration> at = {}) {
    store_.reset();
    Database(folder_ / "history.sqlite", 1, "").run("DROP TABLE eras");
    if (at) {
      using std::chrono::file_clock;
      std::ofstream(folder_ / "owner").close();
      last_write_time(folder_ / "owner", file_clock::from_sys(WallTime(1s)));
      last_write_time(folder_ / "history.sqlite", file_clock::from_sys(WallTime(*at)));
    }
    restart();
  }

  // Ten seconds pass, and the clock then shows `wall`. The values count up from 1.
  void change_at(Duration wall, int times = 1) {
    std::vector<Change> changes;
    for (int n = 0; n < times; ++n) {
      ++last_;
      changes.push_back(
          {static_cast<std::uint64_t>(last_), 0, false, {WallTime(wall + n * 1ns), last_}});
    }
    store_->on_clock(WallTime(wall), now_ += 10s);
    store_->append({changes});
  }

  Values read(Duration from, Duration to) {
    Values values;
    for (HistoryQuery query{"a", "x", WallTime(from), WallTime(to)};;) {
      const History part = store_->read(query);
      for (const Reading& it : part.readings) {
        const auto* value = std::get_if<std::int64_t>(&it.value);
        values.push_back(value != nullptr ? *value : kUnknown);
      }
      if (!part.truncated) return values;
      query.after = part.end;
    }
  }

 private:
  std::filesystem::path folder_;
  std::unique_ptr<HistoryStore> store_;
  std::int64_t last_ = 0;
  Instant now_;
};

TEST_F(SteppedClock, WhatWasStampedAheadIsNotInForceLater) {
  for (const auto wall : {100s, 110s, 900s, 130s}) change_at(wall);
  EXPECT_EQ(read(0s, 999s), (Values{1, 2, 3, 4}));
  EXPECT_EQ(read(105s, 115s), (Values{1, 2}));
  EXPECT_EQ(read(500s, 501s), Values{4});
  EXPECT_EQ(read(950s, 951s), Values{4});
}

TEST_F(SteppedClock, AStartThatNeverServedDoesNotMoveAnOlderReleasesEnd) {
  for (const auto wall : {100s, 110s}) change_at(wall);
  as_an_older_release_left_it(200s);
  restart();
  change_at(std::chrono::system_clock::now().time_since_epoch() + 1h);
  EXPECT_EQ(read(150s, 150s), Values{2});
  EXPECT_EQ(read(250s, 250s), Values{kUnknown});
}

TEST_F(SteppedClock, ALifeThatBeganInThePastHidesNothing) {
  for (const auto wall : {100s, 110s}) change_at(wall);
  restart();
  for (const auto wall : {5s, 130s}) change_at(wall);
  EXPECT_EQ(read(0s, 999s), (Values{1, 2, 3, 4}));
  EXPECT_EQ(read(105s, 106s), Values{1});
  EXPECT_EQ(read(112s, 999s), (Values{kUnknown, 4}));
}

TEST_F(SteppedClock, AnOlderReleasesHistoryComesFirst) {
  for (const auto wall : {100s, 110s}) change_at(wall);
  as_an_older_release_left_it();
  EXPECT_EQ(read(105s, 999s), (Values{1, 2}));
  change_at(120s);
  EXPECT_EQ(read(0s, 999s), (Values{1, 2, 3}));
  EXPECT_EQ(read(115s, 999s), (Values{kUnknown, 3}));
  EXPECT_EQ(read(125s, 999s), Values{3});
}

TEST_F(SteppedClock, ALongHistoryHasEachChangeOnce) {
  for (const auto wall : {900s, 100s}) change_at(wall, 25'000);
  const Values values = read(0s, 999s);
  EXPECT_EQ(values.size(), 50'000);
  EXPECT_TRUE(std::ranges::is_sorted(values));
}

TEST(FullHistory, StillHasAValueThatHasNotChanged) {
  std::string folder = testing::TempDir() + "full-XXXXXX";
  ASSERT_NE(mkdtemp(folder.data()), nullptr);
  {
    HistoryStore store(folder + "/history.sqlite", {{"a", "quiet"}, {"a", "busy"}}, 100'000);
    const Change quiet{1, 0, false, {WallTime(1s), 3.0}};
    store.append({{quiet}});
    for (unsigned n = 2; n < 60; ++n) {
      store.append({{{n, 1, false, {WallTime(n * 1s), std::string(9000, 'x')}}}});
    }
    const HistoryQuery query{"a", "quiet", WallTime(57s), WallTime(58s)};
    EXPECT_EQ(store.read(query).readings.size(), 1);
    store.append({{quiet, {60, 0, false, {WallTime(60s), 4.0}}}});
    EXPECT_EQ(store.read(query).readings.at(0).value, Value(3.0));
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace trainline::devices
