#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "config/config.h"
#include "device_protocol/outbox.h"
#include "device_server/stores/database.h"

namespace trainline::devices {

// A control node's own store for the copies of settings that etcd is late for, as when it has no
// majority. Every command passes through some control node, so one depot is then still in reach.
// It works on a thread of its own, and makes its file at the first deposit.
class Depot {
 public:
  // On the bus.
  static std::string name_of(NodeId control) { return "depot-of-" + node_name(control); }

  Depot(const Config& config, NodeId self);

 private:
  using Letters = std::vector<std::pair<Peer, Message>>;

  void serve(const std::stop_token& stop, const Config& config, const std::string& name);
  void on_messages(const Peer& from, std::vector<Message> messages);
  Outbox answer(const Letters& letters);
  Database& database();
  void store(const std::string& server, const Deposit& deposit);
  std::vector<DepotEntry> find(const std::string& server, const Inquiry& inquiry);

  const std::filesystem::path file_;
  std::optional<Database> database_;
  std::set<std::int64_t> lives_;  // That have made a deposit since this node started.

  std::mutex mutex_;
  std::condition_variable_any arrived_;
  Letters letters_;  // Beyond a limit they are dropped, and their servers repeat them.
  std::size_t letter_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace trainline::devices
