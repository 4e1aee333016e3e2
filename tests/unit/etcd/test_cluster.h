#pragma once

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "etcd/etcd_log.h"
#include "etcd/etcd_member.h"

namespace trainline {

// A reader whose state is its entries joined together, which is also its snapshot.
struct Transcript final : ReplicatedLog::Reader {
  void on_entry(std::uint64_t at, std::string_view entry) override {
    EXPECT_EQ(at, ++index);
    text += entry;
  }
  void on_snapshot(std::uint64_t at, std::string_view snapshot) override {
    index = at;
    text = snapshot;
    snapshots.push_back(at);
  }
  std::uint64_t index = 0;
  std::string text;
  std::vector<std::uint64_t> snapshots;
};

// Real etcd processes, on a loopback address of this process's own.
class EtcdTest : public testing::Test {
 protected:
  EtcdTest() {
    const auto pid = static_cast<unsigned>(getpid());
    config.hall.base_port = 16000;
    config.hall.data_dir = testing::TempDir() + "trainline-etcd-" + std::to_string(pid);
    for (unsigned node = 0; node < 5; ++node) {
      config.hosts[control_node(node)] = "127." + std::to_string(128 + (pid >> 16U)) + "." +
                                         std::to_string(pid >> 8U & 255U) + "." +
                                         std::to_string(pid & 255U);
    }
  }
  ~EtcdTest() override {
    members.clear();
    if (!HasFailure()) std::filesystem::remove_all(config.hall.data_dir);
  }

  // TRAINLINE_TEST_ETCD names another release of etcd to try.
  static std::filesystem::path etcd_program() {
    const char* other = std::getenv("TRAINLINE_TEST_ETCD");
    return std::filesystem::absolute(other != nullptr ? other : ETCD_PROGRAM);
  }
  void start(unsigned node, const std::filesystem::path& program = etcd_program()) {
    members.try_emplace(node, config, control_node(node), program);
  }
  void start_all() {
    for (unsigned node = 0; node < config.hall.control; ++node) start(node);
  }
  void crash(unsigned node) {
    signal_etcd(node, SIGKILL);
    members.erase(node);
  }
  void crash_all() {
    for (const auto& [node, member] : members) signal_etcd(node, SIGKILL);
    members.clear();
  }
  void signal_etcd(unsigned node, int signal) {
    pid_t pid = 0;
    std::ifstream(disk(node) / "etcd.pid") >> pid;
    // It may have ended, so make sure that the number is still that of a child.
    siginfo_t info{};
    if (pid <= 0 || waitid(P_PID, pid, &info, WEXITED | WNOHANG | WNOWAIT) != 0) return;
    kill(pid, signal);
    // Its threads run on until one of them takes the signal.
    if (signal == SIGSTOP) waitid(P_PID, pid, &info, WSTOPPED | WEXITED | WNOWAIT);
  }
  std::filesystem::path disk(unsigned node) const { return config.node_dir(control_node(node)); }

  bool eventually(const std::function<bool()>& holds, Duration patience = 60s) {
    const auto deadline = std::chrono::steady_clock::now() + patience;
    const auto keep_running = boost::asio::make_work_guard(context);
    context.restart();
    while (!holds()) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      context.run_one_for(2ms);
    }
    return true;
  }
  bool all_vote() {
    return eventually([this] {
      return std::ranges::all_of(members, [](auto& entry) { return entry.second.status().voting; });
    });
  }
  unsigned leader() {
    unsigned found = 0;
    EXPECT_TRUE(eventually([&] {
      return std::ranges::any_of(members, [&](auto& entry) {
        found = entry.first;
        return entry.second.status().leader;
      });
    }));
    return found;
  }

  Address gateway(unsigned node) const {
    return address_of(config, control_node(node), Service::etcd_client);
  }
  bool try_append(EtcdLog& log, const std::string& entry) {
    std::optional<bool> committed;
    log.append(entry, [&](bool result) { committed = result; });
    EXPECT_TRUE(eventually([&] { return committed.has_value(); }));
    return committed.value_or(false);
  }
  // The entry is then in the log at least once.
  void append(unsigned node, const std::string& entry) {
    EtcdLog log(context, gateway(node));
    ASSERT_TRUE(eventually([&] { return try_append(log, entry); }));
  }
  bool holds(unsigned node, const std::string& entry) {
    Transcript transcript;
    EtcdLog log(context, gateway(node));
    log.start(transcript);
    return eventually([&] { return transcript.text.find(entry) != std::string::npos; });
  }

  Config config;
  boost::asio::io_context context;
  std::map<unsigned, EtcdMember> members;
};

}  // namespace trainline
