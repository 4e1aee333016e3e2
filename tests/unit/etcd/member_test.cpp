#include <fmt/core.h>

#include <random>
#include <set>

#include "test_cluster.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

class EtcdMemberTest : public EtcdTest {
 protected:
  // Before any thread can fork: a child that held the script open would keep it from running.
  EtcdMemberTest() {
    fs::create_directories(config.hall.data_dir);
    std::ofstream(mute_etcd()) << "#!/bin/sh\nexec " << etcd_program()
                               << " \"$@\" --enable-grpc-gateway=false\n";
    fs::permissions(mute_etcd(), fs::perms::owner_all);
  }
  [[nodiscard]] fs::path mute_etcd() const { return config.hall.data_dir / "mute-etcd"; }
  // Its etcd does not say that it has a leader, so the node never asks for its promotion.
  void start_and_stay_a_learner(unsigned node) {
    start(node, mute_etcd());
    ASSERT_TRUE(is_waiting(node, "catching up"));
  }

  void begin(unsigned size = 3) {
    config.hall.control = size;
    start_all();
    ASSERT_TRUE(all_vote());
    append(0, "first");
  }
  bool anyone_votes_within(Duration span) {
    return eventually(
        [this] {
          return std::ranges::any_of(members, [](auto& m) { return m.second.status().voting; });
        },
        span);
  }
  bool is_waiting(unsigned node, std::string_view words) {
    return eventually(
        [&] { return members.at(node).status().waiting_for.find(words) != std::string::npos; });
  }
  void expect_no_etcd_while_alone(unsigned node) {
    ASSERT_TRUE(is_waiting(node, "waiting for the other"));
    const auto has_started = [&] {
      return members.at(node).status().waiting_for.starts_with("etcd has no");
    };
    EXPECT_FALSE(eventually(has_started, ReplicatedLog::kFence + 2s));
  }
  // As the data of earlier releases does.
  void start_etcd_alone(unsigned node) {
    fs::remove(disk(node) / "etcd/member/voters");
    start(node);
    ASSERT_TRUE(is_waiting(node, "no leader"));
  }
  // Without the drafts of notes, which a node renames also while its etcd is paused.
  void copy_disk(const fs::path& from, const fs::path& to) {
    fs::remove_all(to);
    fs::create_directory(to, from);
    for (const fs::path& path : fs::directory_iterator(from)) {
      if (path.extension() == ".new") continue;
      if (fs::is_directory(path)) {
        copy_disk(path, to / path.filename());
      } else {
        fs::copy(path, to);
      }
    }
  }
  void expect_whole(const std::string& entry) {
    ASSERT_TRUE(all_vote());
    for (const auto& [node, member] : members) EXPECT_TRUE(holds(node, entry)) << node;
  }

  // Crashes and restarts any members at any moment. Every acknowledged entry must survive.
  void churn(unsigned size, unsigned seed) {
    begin(size);
    std::mt19937 random(seed);
    std::vector<std::string> acknowledged{"first"};
    for (unsigned step = 0; step < 40; ++step) {
      const unsigned node = random() % size;
      if (members.contains(node) && random() % 3 != 0) crash(node);
      if (random() % 3 != 0) start_all();
      const std::string entry = fmt::format("<{}>", step);
      EtcdLog log(context, gateway(random() % size));
      log.append(entry, [&](bool committed) {
        if (committed) acknowledged.push_back(entry);
      });
      eventually([] { return false; }, random() % 900 * 1ms);
    }
    start_all();
    append(0, "last");
    expect_whole("last");
    for (const auto& entry : acknowledged) EXPECT_TRUE(holds(size - 1, entry)) << entry;
  }
};

TEST_F(EtcdMemberTest, AMajorityFoundsTheClusterAndTheLastJoinsLater) {
  start(1);
  start(2);
  ASSERT_TRUE(all_vote());
  append(1, "first");
  start(0);
  expect_whole("first");
}

TEST_F(EtcdMemberTest, EachMemberInTurnComesBackWithAnEmptyDisk) {
  begin();
  for (unsigned node = 0; node < 3; ++node) {
    crash(node);
    fs::remove_all(disk(node));
    start(node);
    expect_whole("first");
  }
}

TEST_F(EtcdMemberTest, TheLeaderComesBackAtOnceWithAnOldDisk) {
  begin();
  const unsigned node = leader();
  signal_etcd(node, SIGSTOP);
  copy_disk(disk(node), config.hall.data_dir / "old");
  signal_etcd(node, SIGCONT);
  append(node, "second");
  crash(node);
  copy_disk(config.hall.data_dir / "old", disk(node));
  std::ofstream(disk(node) / "etcd/member/old").put('\n');
  start(node);
  expect_whole("second");
  EXPECT_FALSE(fs::exists(disk(node) / "etcd/member/old"));
}

// Only 0 and 1 have the write. If 0 voted with its empty disk, 2 would be elected without it.
TEST_F(EtcdMemberTest, AnEmptyDiskDoesNotElectAMemberThatLags) {
  begin();
  crash(2);
  append(0, "second");
  crash_all();
  fs::remove_all(disk(0));
  start(0);
  start(2);
  EXPECT_FALSE(anyone_votes_within(7s));
  start(1);
  expect_whole("second");
}

TEST_F(EtcdMemberTest, AllComeBackAfterAPowerCutAtOnceOrOneByOne) {
  begin();
  crash_all();
  start_all();
  expect_whole("first");

  ASSERT_TRUE(eventually([this] { return fs::exists(disk(2) / "etcd/member/voters"); }));
  crash_all();
  start(2);
  expect_no_etcd_while_alone(2);
  start(0);
  expect_whole("first");
  start(1);
  expect_whole("first");
}

TEST_F(EtcdMemberTest, TwoRestartTogether) {
  begin();
  crash(0);
  crash(1);
  start_all();
  append(2, "second");
  expect_whole("second");
}

TEST_F(EtcdMemberTest, ASurvivorsWritesHaveEndedBeforeRestartedDisksVote) {
  begin();
  crash(0);
  crash(1);
  const auto restarted = std::chrono::steady_clock::now();
  start_all();
  append(2, "second");
  EXPECT_GT(std::chrono::steady_clock::now() - restarted, ReplicatedLog::kFence);
  expect_whole("second");
}

TEST_F(EtcdMemberTest, PowerFailsWhileOneIsRejoining) {
  begin();
  crash(0);
  start_and_stay_a_learner(0);
  crash_all();
  start(0);
  start(1);
  start(2);
  append(0, "second");
  expect_whole("first");
}

TEST_F(EtcdMemberTest, AnOldDiskOfARemovedMemberRejoinsAfterAPowerCut) {
  begin();
  crash(0);
  copy_disk(disk(0), config.hall.data_dir / "old");
  start(0);
  append(0, "second");
  crash_all();
  copy_disk(config.hall.data_dir / "old", disk(0));
  start_etcd_alone(0);
  start_all();
  expect_whole("second");
}

TEST_F(EtcdMemberTest, AnEtcdThatDiesOrHangsAloneIsReplaced) {
  begin();
  for (const int signal : {SIGKILL, SIGSTOP}) {
    signal_etcd(1, signal);
    ASSERT_TRUE(eventually([&] { return !members.at(1).status().voting; }));
    expect_whole("first");
  }
}

TEST_F(EtcdMemberTest, AfterTwoLostDisksAndAMoveTheOperatorNamesTheSurvivor) {
  begin();
  // A survivor keeps what its disk knows to be committed, and only a later write records that.
  append(0, "may be lost");
  crash_all();
  fs::remove_all(disk(1));
  fs::remove_all(disk(2));
  config.hall.base_port += 100;
  start_all();
  ASSERT_TRUE(is_waiting(0, "sole-survivor"));
  EXPECT_FALSE(anyone_votes_within(7s));
  crash(0);
  std::ofstream(disk(0) / "etcd/sole-survivor").put('\n');
  start(0);
  expect_whole("first");
}

TEST_F(EtcdMemberTest, ThoseWhoCopyASurvivorHoldTheSameEntriesAsItDoes) {
  begin();
  append(0, "may be lost");
  eventually([] { return false; }, 500ms);  // etcd's store has it after 100 ms.
  crash_all();
  fs::remove_all(disk(1));
  fs::remove_all(disk(2));
  std::ofstream(disk(0) / "etcd/sole-survivor").put('\n');
  start_all();
  ASSERT_TRUE(all_vote());
  append(0, "last");

  std::set<std::string> beginnings;
  for (const auto& [node, member] : members) {
    Transcript read;
    EtcdLog log(context, gateway(node));
    log.start(read);
    ASSERT_TRUE(eventually([&] { return read.text.find("last") != std::string::npos; }));
    beginnings.insert(read.text.substr(0, read.text.find("last")));
  }
  ASSERT_EQ(beginnings.size(), 1) << testing::PrintToString(beginnings);
  EXPECT_TRUE(beginnings.begin()->starts_with("first"));
}

TEST_F(EtcdMemberTest, TwoLostDisksAreCopiedFromTheThirdWithoutAnOperator) {
  begin();
  append(0, "may be lost");
  for (const unsigned node : {0, 1}) {
    crash(node);
    fs::remove_all(disk(node));
  }
  start_all();
  append(0, "second");
  expect_whole("first");
}

TEST_F(EtcdMemberTest, ALongerLogFromBeforeASurvivalDoesNotVote) {
  begin();
  crash(2);
  copy_disk(disk(2), config.hall.data_dir / "short");
  start(2);
  ASSERT_TRUE(all_vote());
  crash(1);
  start(1);  // As a member that the short log has never heard of.
  ASSERT_TRUE(all_vote());
  for (unsigned entry = 0; entry < 60; ++entry) append(1, "abandoned");
  eventually([] { return false; }, 500ms);  // Progress is noted every 100 ms.
  crash_all();
  copy_disk(disk(1), config.hall.data_dir / "long");
  fs::remove_all(disk(0));
  fs::remove_all(disk(1));
  copy_disk(config.hall.data_dir / "short", disk(2));
  std::ofstream(disk(2) / "etcd/sole-survivor").put('\n');
  start_all();
  ASSERT_TRUE(all_vote());
  append(0, "second");
  crash_all();

  copy_disk(config.hall.data_dir / "long", disk(1));
  start_etcd_alone(1);
  start(2);
  ASSERT_TRUE(is_waiting(1, "before a survival"));
  start(0);
  expect_whole("second");
  EXPECT_TRUE(fs::exists(disk(1) / "etcd/member-of-generation-0/wal"));
}

TEST_F(EtcdMemberTest, AnEmptyDiskAndOneOfARemovedMemberAreMendedToo) {
  begin();
  crash(0);
  copy_disk(disk(0), config.hall.data_dir / "old");
  start(0);
  append(0, "second");
  ASSERT_TRUE(all_vote());
  crash_all();
  copy_disk(config.hall.data_dir / "old", disk(0));
  fs::remove_all(disk(1));
  start_all();
  append(1, "third");
  expect_whole("third");
}

// control-1 elects control-0, and then refuses its entries for ever: it has committed others.
TEST_F(EtcdMemberTest, DisksFromBeforeAndAfterARestoreOfOldDisksRecover) {
  begin();
  append(0, "may be lost");
  const auto back_up = [&](unsigned node, const std::string& name) {
    signal_etcd(node, SIGSTOP);
    copy_disk(disk(node), config.hall.data_dir / name);
    signal_etcd(node, SIGCONT);
  };
  for (unsigned node = 0; node < 3; ++node) back_up(node, fmt::format("old-{}", node));
  for (unsigned entry = 0; entry < 10; ++entry) append(1, "abandoned");
  back_up(1, "abandoned");
  crash_all();
  for (unsigned node = 0; node < 3; ++node) {
    copy_disk(config.hall.data_dir / fmt::format("old-{}", node), disk(node));
  }
  start(1);  // It keeps its member, since it votes from its disk.
  start(2);
  ASSERT_TRUE(all_vote());
  start(0);
  ASSERT_TRUE(all_vote());
  for (unsigned entry = 0; entry < 30; ++entry) append(0, "second");
  crash_all();
  copy_disk(config.hall.data_dir / "abandoned", disk(1));
  fs::remove_all(disk(2));
  start_all();
  append(0, "third");
  expect_whole("second");
  // It need not give its log up if its etcd keeps exiting instead.
  EXPECT_TRUE(fs::exists(disk(1) / "etcd/member-given-up/wal") ||
              fs::exists(disk(1) / "etcd/member-of-generation-0/wal"));
}

TEST_F(EtcdMemberTest, TwoOldDisksDoNotElectEachOtherWhileACurrentOneRuns) {
  begin();
  crash(1);
  append(0, "second");
  signal_etcd(0, SIGSTOP);
  copy_disk(disk(0), config.hall.data_dir / "old");
  signal_etcd(0, SIGCONT);
  append(0, "third");
  crash(0);
  copy_disk(config.hall.data_dir / "old", disk(0));
  start_all();
  append(1, "fourth");
  expect_whole("third");
}

TEST_F(EtcdMemberTest, ADeadLearnerDoesNotKeepAnotherOut) {
  begin(5);
  crash(3);
  crash(4);
  start_and_stay_a_learner(4);
  crash(4);
  start(3);
  expect_whole("first");
}

TEST_F(EtcdMemberTest, ThreeSurviveChurn) { churn(3, 1); }
TEST_F(EtcdMemberTest, FiveSurviveChurn) { churn(5, 2); }

}  // namespace
}  // namespace trainline
