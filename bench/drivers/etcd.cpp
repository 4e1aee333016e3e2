// The log alone, on three real etcd members: how fast it appends, whether its store stays flat, and
// how long a leader's death and its rejoining take.

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <csignal>
#include <fstream>
#include <map>

#include "etcd/etcd_log.h"
#include "etcd/etcd_member.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

Instant now() { return std::chrono::steady_clock::now(); }

void print_spread(std::string_view what, std::vector<double> seconds) {
  std::ranges::sort(seconds);
  fmt::print("{}: median {:.1f} ms, p99 {:.1f} ms, most {:.1f} ms, of {}\n", what,
             seconds[seconds.size() / 2] * 1e3, seconds[seconds.size() * 99 / 100] * 1e3,
             seconds.back() * 1e3, seconds.size());
}

class Bench final : public ReplicatedLog::Reader {
 public:
  Bench(Config config, fs::path program)
      : config_(std::move(config)), program_(std::move(program)) {
    start_missing_members();
  }

  void fill(std::uint64_t entries, std::size_t snapshot_bytes) {
    EtcdLog log(context_, gateway(0));
    log.start(*this);
    std::vector<double> waits;
    unsigned under_way = 0;
    std::uint64_t compacted = 0;
    const Instant began = now();
    run_until([&] {
      for (; under_way < 8; ++under_way) {
        log.append(std::string(200, 'e'), [&, sent = now()](bool /*committed*/) {
          --under_way;
          waits.push_back(to_seconds(now() - sent));
        });
      }
      if (index_ >= compacted + 10'000) {
        log.compact(compacted = index_, std::string(snapshot_bytes, 's'));
        fmt::print("entry {}: the store has {} kB\n", index_,
                   fs::file_size(folder(0) / "etcd/member/snap/db") / 1000);
      }
      return index_ >= entries;
    });
    fmt::print("{:.0f} appends/s\n", static_cast<double>(index_) / to_seconds(now() - began));
    print_spread("append", waits);
  }

  void kill_leaders(unsigned times) {
    std::vector<double> outages;
    std::vector<double> rejoins;
    for (unsigned i = 0; i < times; ++i) {
      const unsigned victim = leader();
      EtcdLog log(context_, gateway((victim + 1) % 3));
      append_until_committed(log);
      pid_t pid = 0;
      std::ifstream(folder(victim) / "etcd.pid") >> pid;
      if (pid <= 0) throw std::runtime_error("the leader has no etcd.pid");
      const Instant killed = now();
      kill(pid, SIGKILL);
      members_.erase(victim);
      append_until_committed(log);
      const Instant resumed = now();
      start_missing_members();
      outages.push_back(to_seconds(resumed - killed));
      rejoins.push_back(to_seconds(now() - resumed));
    }
    print_spread("from a leader's death to a committed append", outages);
    print_spread("from a member's start to its vote", rejoins);
  }

 private:
  void on_entry(std::uint64_t index, std::string_view /*entry*/) override { index_ = index; }
  void on_snapshot(std::uint64_t index, std::string_view /*snapshot*/) override { index_ = index; }

  template <class Holds>
  void run_until(Holds holds) {
    const auto keep_running = boost::asio::make_work_guard(context_);
    context_.restart();
    while (!holds()) context_.run_one_for(1ms);
  }

  void start_missing_members() {
    for (unsigned i = 0; i < 3; ++i) members_.try_emplace(i, config_, control_node(i), program_);
    for (const auto& entry : members_) run_until([&] { return entry.second.status().voting; });
  }

  unsigned leader() {
    unsigned node = 0;
    run_until([&] { return members_.at(node = (node + 1) % 3).status().leader; });
    return node;
  }

  void append_until_committed(EtcdLog& log) {
    std::optional<bool> committed;
    while (committed != true) {
      committed.reset();
      log.append("probe", [&](bool result) { committed = result; });
      run_until([&] { return committed.has_value(); });
    }
  }

  [[nodiscard]] fs::path folder(unsigned node) const {
    return config_.node_dir(control_node(node));
  }
  [[nodiscard]] Address gateway(unsigned node) const {
    return address_of(config_, control_node(node), Service::etcd_client);
  }

  Config config_;
  fs::path program_;
  boost::asio::io_context context_;
  std::map<unsigned, EtcdMember> members_;
  std::uint64_t index_ = 0;
};

}  // namespace
}  // namespace trainline

int main(int argc, char** argv) {
  using namespace trainline;
  Config config;
  config.hall.base_port = 16000;
  std::string program = "build/libexec/etcd";
  std::uint64_t entries = 100'000;
  std::size_t snapshot_bytes = 1'000'000;
  unsigned kills = 20;
  CLI::App app("Measures the replicated log on three etcd members");
  app.option_defaults()->always_capture_default();
  app.add_option("folder", config.hall.data_dir, "For the members' data; removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--etcd", program)->check(CLI::ExistingFile);
  app.add_option("--entries", entries)->check(CLI::PositiveNumber);
  app.add_option("--snapshot-bytes", snapshot_bytes);
  app.add_option("--kills", kills)->check(CLI::PositiveNumber);
  app.add_option("--base-port", config.hall.base_port);
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(spdlog::level::warn);
  {
    Bench bench(config, program);
    bench.fill(entries, snapshot_bytes);
    bench.kill_leaders(kills);
  }
  std::filesystem::remove_all(config.hall.data_dir);
}
