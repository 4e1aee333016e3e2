#include <gmock/gmock.h>

#include "etcd/sealed_value.h"
#include "etcd/snapshot_store.h"
#include "test_cluster.h"

namespace trainline {
namespace {

#ifdef __has_feature
constexpr bool kIsSanitized =
    __has_feature(thread_sanitizer) + __has_feature(address_sanitizer) != 0;
#else
constexpr bool kIsSanitized = false;
#endif

class EtcdLogTest : public EtcdTest {
 protected:
  void begin(unsigned size) {
    config.hall.control = size;
    start_all();
    log.start(read);
    ASSERT_TRUE(all_vote());
    ASSERT_TRUE(eventually([&] { return !read.snapshots.empty(); }));
  }
  void add(const std::string& entry) {
    ASSERT_TRUE(eventually([&] { return try_append(log, entry); }));
    ASSERT_TRUE(eventually([&] { return read.text.ends_with(entry); }));
  }
  // An append gives up after a second, which under a sanitizer is too short for megabytes.
  void add_huge(const std::string& entry) {
    if (!kIsSanitized) return add(entry);
    const etcd::Json put{{"key", etcd::to_base64("log")},
                         {"value", etcd::to_base64(etcd::sealed(entry))}};
    await(direct.post("/v3/kv/put", put, 60s));
    ASSERT_TRUE(eventually([&] { return read.text.ends_with(entry); }));
  }
  template <class T>
  T await(etcd::Task<T> task) {
    std::optional<T> result;
    const auto keep = [&]() -> etcd::Task<> { result = co_await std::move(task); };
    etcd::spawn(context, keep());
    EXPECT_TRUE(eventually([&] { return result.has_value(); }));
    return result.value();
  }
  bool is_compacted() {
    return eventually([&] {
      try {
        await(direct.post("/v3/kv/range", {{"key", "AA=="}, {"revision", "1"}}, 5s));
        return false;
      } catch (const etcd::Error& error) {
        return std::string_view(error.what()).ends_with("compacted");
      }
    });
  }

  Transcript read;
  EtcdLog log{context, gateway(0)};
  etcd::Gateway direct{context, gateway(0)};
};

TEST_F(EtcdLogTest, EveryMemberReadsOverlappingAppendsInOneOrder) {
  begin(3);
  Transcript other_read;
  EtcdLog other(context, gateway(1));
  other.start(other_read);
  std::vector<std::string> committed;
  unsigned answered = 0;
  for (unsigned i = 0; i < 100; ++i) {
    const std::string entry = std::string("\0\xff\n", 3) + std::to_string(i) + ";";
    (i % 2 == 0 ? log : other).append(entry, [&, entry](bool done) {
      ++answered;
      if (done) committed.push_back(entry);
    });
  }
  ASSERT_TRUE(eventually([&] { return answered == 100; }));
  // An append that was given up may still arrive, and even after this one.
  ASSERT_TRUE(eventually([&] { return try_append(log, "end"); }));
  ASSERT_TRUE(eventually([&] { return read.text.find("end") != std::string::npos; }));
  ASSERT_TRUE(eventually([&] { return other_read.text == read.text; }));
  ASSERT_FALSE(committed.empty());
  const std::string before_end = read.text.substr(0, read.text.find("end"));
  for (const auto& entry : committed) EXPECT_THAT(before_end, testing::HasSubstr(entry));
}

TEST_F(EtcdLogTest, ANewReaderStartsFromALargeSnapshot) {
  begin(1);
  add(std::string(1 << 20, 'x'));
  for (char letter = 'a'; letter < 'e'; ++letter) add_huge(std::string(5 << 20, letter));
  const std::uint64_t index = read.index;
  log.compact(index, read.text);
  ASSERT_TRUE(is_compacted());
  add("after");

  Transcript late;
  EtcdLog late_log(context, gateway(0));
  late_log.start(late);
  ASSERT_TRUE(eventually([&] { return late.index == read.index; }));
  EXPECT_TRUE(late.text == read.text);
  EXPECT_EQ(late.snapshots.back(), index);
}

TEST_F(EtcdLogTest, OnlyANewerSnapshotReplacesTheStoredOneAndItsParts) {
  begin(1);
  EXPECT_TRUE(await(save_snapshot(direct, {9, 1, std::string(1 << 20, 'x')})));
  EXPECT_TRUE(await(save_snapshot(direct, {10, 2, "ten"})));
  EXPECT_FALSE(await(save_snapshot(direct, {9, 1, "nine"})));
  EXPECT_FALSE(await(save_snapshot(direct, {10, 2, "ten"})));
  EXPECT_EQ(await(load_snapshot(direct, 0)).value().data, "ten");
  const auto all = await(direct.post("/v3/kv/range", {{"key", "AA=="}, {"range_end", "AA=="}}, 5s));
  EXPECT_EQ(etcd::number(all, "count"), 2);
}

TEST_F(EtcdLogTest, AReaderWhoseEntriesWereCompactedMeanwhileJumpsToTheSnapshot) {
  begin(3);
  add("one");
  crash(0);
  Transcript other_read;
  EtcdLog other(context, gateway(1));
  other.start(other_read);
  for (const char* entry : {"two", "three", "four"}) append(1, entry);
  ASSERT_TRUE(eventually([&] { return other_read.text.ends_with("four"); }));
  other.compact(other_read.index, other_read.text);
  start(0);
  while (!members.at(0).status().voting) usleep(1000);  // The reader's loop stands still.
  append(1, "five");
  ASSERT_TRUE(eventually([&] { return read.text.ends_with("five"); }));
  EXPECT_TRUE(eventually([&] { return read.text == other_read.text; }));
}

TEST_F(EtcdLogTest, AppendsFailWhileTheMemberIsPausedAndThenResume) {
  begin(1);
  signal_etcd(0, SIGSTOP);
  EXPECT_FALSE(try_append(log, "paused"));
  signal_etcd(0, SIGCONT);
  ASSERT_TRUE(eventually([&] { return try_append(log, "resumed"); }));
  // The append that failed may still be committed, and later than the one that did not.
  EXPECT_TRUE(eventually([&] {
    return read.text.ends_with("resumed") || read.text.ends_with("resumedpaused");
  })) << read.text;
}

TEST_F(EtcdLogTest, ALargeAppendGetsMoreTimeThanASmallOne) {
  begin(1);
  signal_etcd(0, SIGSTOP);
  std::optional<bool> large;
  log.append(std::string(5 << 20, 'x'), [&](bool committed) { large = committed; });
  EXPECT_FALSE(try_append(log, "small"));
  EXPECT_FALSE(large.has_value());
  signal_etcd(0, SIGCONT);
  EXPECT_TRUE(eventually([&] { return read.text.size() >= 5 << 20; }));
}

// By itself, etcd would wait for 200 requests, and then for up to 30 s.
TEST_F(EtcdLogTest, ItsOwnLogIsTrimmedByBytes) {
  if (kIsSanitized) GTEST_SKIP() << "too slow for so many megabytes";
  begin(1);
  const auto first_file = disk(0) / "etcd/member/wal/0000000000000000-0000000000000000.wal";
  ASSERT_TRUE(std::filesystem::exists(first_file));
  for (unsigned entry = 0; entry < 50; ++entry) {
    read.text.clear();
    add(std::string(2 << 20, 'x') + std::to_string(entry));
  }
  ASSERT_TRUE(eventually([&] { return !std::filesystem::exists(first_file); }, 20s));

  crash(0);
  start(0);
  add("after");
  EXPECT_EQ(read.snapshots.size(), 1);  // It is the same log.
}

// Releases up to 0.3.1 wrote such values.
TEST_F(EtcdLogTest, AValueWithoutAChecksumMakesASnapshotDue) {
  begin(1);
  add("sealed");
  EXPECT_LT(log.growth(), 1 << 20);
  await(direct.post("/v3/kv/put",
                    {{"key", etcd::to_base64("log")}, {"value", etcd::to_base64("bare")}}, 60s));
  ASSERT_TRUE(eventually([&] { return read.text.ends_with("bare"); }));
  EXPECT_EQ(log.growth(), SIZE_MAX);

  add("sealed again");
  log.compact(read.index, read.text);
  ASSERT_TRUE(is_compacted());
  add("after");
  EXPECT_TRUE(eventually([&] { return log.growth() < 1 << 20; }));
}

TEST_F(EtcdLogTest, AReplacedLogIsReadFromItsStart) {
  begin(1);
  add("old");
  crash(0);
  std::filesystem::remove_all(disk(0));
  start(0);
  add("new");
  EXPECT_THAT(read.text, testing::StartsWith("new"));
  EXPECT_EQ(read.snapshots, (std::vector<std::uint64_t>{0, 0}));
}

}  // namespace
}  // namespace trainline
