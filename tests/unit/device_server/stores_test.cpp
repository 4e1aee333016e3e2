#include <gtest/gtest.h>

#include "device_server/stores/history_store.h"

namespace trainline::devices {
namespace {

namespace fs = std::filesystem;

class HistoryOnDisk : public testing::Test {
 protected:
  HistoryOnDisk() {
    std::string pattern = testing::TempDir() + "history-XXXXXX";
    folder_ = mkdtemp(pattern.data());
  }
  ~HistoryOnDisk() override { fs::remove_all(folder_); }

  HistoryStore open(std::uint64_t max_bytes = 1 << 30) {
    return {folder_ / "history.sqlite", {{"a", "x"}, {"a", "y"}}, max_bytes};
  }

  // Each value is its own time.
  static std::vector<Change> changes(std::uint32_t slot, std::int64_t first, std::int64_t last) {
    std::vector<Change> made;
    for (auto n = first; n <= last; ++n) {
      Change& change = made.emplace_back();
      change.slot = slot;
      change.reading.time = WallTime(Duration(n));
      change.reading.value = n;
    }
    return made;
  }

  static std::vector<std::int64_t> read(HistoryStore& store, std::int64_t from, std::int64_t to) {
    std::vector<std::int64_t> values;
    for (const Reading& reading :
         store.read({"a", "x", WallTime(Duration(from)), WallTime(Duration(to))}).readings) {
      values.push_back(std::get<std::int64_t>(reading.value));
    }
    return values;
  }

 private:
  fs::path folder_;
};

TEST_F(HistoryOnDisk, GivesTheValueInForceAndThenEachChangeOnce) {
  {
    HistoryStore store = open();
    store.append({changes(0, 10, 12)});
    store.append({changes(1, 20, 30)});
    store.append({changes(1, 31, 31), changes(0, 12, 12), changes(0, 40, 41)});
  }
  HistoryStore store = open();
  using Values = std::vector<std::int64_t>;
  EXPECT_EQ(read(store, 0, 9), Values{});
  EXPECT_EQ(read(store, 0, 99), (Values{10, 11, 12, 40, 41}));
  EXPECT_EQ(read(store, 11, 40), (Values{11, 12, 40}));
  EXPECT_EQ(read(store, 22, 25), Values{12});
  EXPECT_EQ(read(store, 90, 99), Values{41});
}

TEST_F(HistoryOnDisk, GivesUpTheOldestAtItsLimit) {
  HistoryStore store = open(500'000);
  for (int block = 0; block < 60; ++block)
    store.append({changes(0, block * 1000 + 1, block * 1000 + 1000)});
  auto values = read(store, 0, 60'000);
  while (values.back() < 60'000) {
    const auto next = read(store, values.back(), 60'000);
    ASSERT_GT(next.size(), 1);
    values.insert(values.end(), next.begin() + 1, next.end());
  }
  EXPECT_GT(values.front(), 30'000);
  EXPECT_EQ(values.size(), 60'000 - values.front() + 1);
}

TEST_F(HistoryOnDisk, AnAnswerTakesASlowLinkOnlyAMoment) {
  HistoryStore store = open();
  store.append({changes(0, 1, 200'000)});
  const History answer = store.read({"a", "x", {}, WallTime::max()});
  EXPECT_TRUE(answer.truncated);
  constexpr std::size_t kBytesIn50msAt100Mbit = 625'000;
  EXPECT_LT(encode_envelope({.messages = {Answer{.body = answer}}}).size(), kBytesIn50msAt100Mbit);
}

}  // namespace
}  // namespace trainline::devices
