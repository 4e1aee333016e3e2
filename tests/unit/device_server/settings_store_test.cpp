#include "device_server/stores/settings_store.h"

#include <gtest/gtest.h>

namespace trainline::devices {
namespace {

namespace fs = std::filesystem;
using Strings = std::vector<std::string>;

// A store writes nothing as it ends, so to drop one is to crash.
class SettingsOnDisk : public testing::Test {
 protected:
  SettingsOnDisk() {
    std::string pattern = testing::TempDir() + "settings-XXXXXX";
    folder_ = mkdtemp(pattern.data());
  }
  ~SettingsOnDisk() override { fs::remove_all(folder_); }

  [[nodiscard]] fs::path file(const std::string& suffix = "") const {
    return folder_ / ("settings.sqlite" + suffix);
  }

  static void set(SettingsStore& store, std::int64_t value) {
    store.store("a", {{"x", std::to_string(value)}},
                CommandRecord{WallTime(Duration(value)), "me", std::to_string(value), {}, ""});
  }

  void expect_after_restart(const Strings& values) {
    SettingsStore store(file());
    EXPECT_EQ(store.load().at("a").at("x"), Value(values.back()));
    Strings commands;
    for (const auto& command : store.commands({"a", "", {}, WallTime::max()}).commands) {
      commands.push_back(command.what);
    }
    EXPECT_EQ(commands, values);
  }

 private:
  fs::path folder_;
};

TEST_F(SettingsOnDisk, KeepsWhatWasNotSyncedThroughEachCrash) {
  for (const std::int64_t value : {1, 3}) {
    SettingsStore store(file());
    set(store, value);
    store.sync();
    set(store, value + 1);
  }
  expect_after_restart({"1", "2", "3", "4"});
  expect_after_restart({"1", "2", "3", "4"});
}

TEST_F(SettingsOnDisk, TakesWhatAnEarlierReleaseWroteSinceForNoDamage) {
  {
    SettingsStore store(file());
    set(store, 1);
    store.sync();
  }
  {
    Database earlier(file(), 1, "");
    earlier.run(R"(REPLACE INTO settings VALUES ('a', 'x', '"2"'))");
    earlier.run("UPDATE taken SET last_number = last_number + 1");
  }
  EXPECT_FALSE(SettingsStore::set_aside_if_damaged(file()));
  EXPECT_EQ(SettingsStore(file()).load().at("a").at("x"), Value("2"));
}

// With any other sum, every server would take what 0.6.0 stored for damaged.
TEST_F(SettingsOnDisk, StoresTheChecksumThatReleasesHaveStored) {
  {
    SettingsStore store(file());
    set(store, 1);
    store.sync();
  }
  std::int64_t sum = 0;
  Database(file(), 1, "").run("SELECT sum FROM checksum", {}, [&](const Database::Row& row) {
    sum = row.integer(0);
    return false;
  });
  EXPECT_EQ(sum, 0xe788213);  // The CRC-32C of ax"1".
}

TEST_F(SettingsOnDisk, IgnoresAnOldBacklogThatAPowerCutBringsBack) {
  {
    SettingsStore store(file());
    set(store, 1);
    fs::copy(file("-backlog-0"), file("-old"));
    set(store, 2);
    store.sync();
  }
  fs::rename(file("-old"), file("-backlog-0"));
  expect_after_restart({"1", "2"});
}

TEST_F(SettingsOnDisk, DropsATornOrDamagedEnd) {
  for (const bool torn : {true, false}) {
    {
      SettingsStore store(file());
      set(store, torn ? 1 : 2);
      set(store, 9);
    }
    const auto size = fs::file_size(file("-backlog-0"));
    fs::resize_file(file("-backlog-0"), size - 3);
    if (!torn) fs::resize_file(file("-backlog-0"), size);
  }
  expect_after_restart({"1", "2"});
}

TEST_F(SettingsOnDisk, ABacklogKeepsItsOrderWhileTheDatabaseRefusesIt) {
  Strings taken;
  const auto take = [&](const Backlog::Entries& entries) {
    for (const auto& [number, entry] : entries) taken.push_back(entry);
  };
  Backlog backlog(file(), 0, take);
  for (const char* entry : {"1", "2", "3"}) {
    backlog.add(entry);
    EXPECT_THROW(backlog.drain([](const auto&) { throw std::runtime_error("full"); }),
                 std::runtime_error);
  }
  for (const char* half : {"-0", "-1"}) fs::copy(file(half), file(std::string("-crashed") + half));
  backlog.drain(take);
  EXPECT_EQ(std::exchange(taken, {}), (Strings{"1", "2", "3"}));
  const Backlog restarted(file("-crashed"), 0, take);
  EXPECT_EQ(taken, (Strings{"1", "2", "3"}));
}

}  // namespace
}  // namespace trainline::devices
