#pragma once

#include <memory>
#include <optional>
#include <thread>

#include "config/addresses.h"

namespace trainline {

// Keeps a program running beside a node, from a thread of its own. The program stays in this
// process group, and ends with this object or this process. It must store nothing.
class Companion {
 public:
  // Brokers are not clustered: each carries every message, so one's failure cannot disturb another.
  static Companion broker(const Config& config, NodeId self, const std::string& password);
  // In a process of its own, so that no viewer can delay the coordinator or take it down.
  static Companion console(const Config& config, NodeId self);
  // Likewise, so that no folder can hold up a storage node. It runs only while it is wanted.
  static Companion exporter(const Config& config, NodeId self, bool for_orders);
  // A spare's front-end, whose output goes to `folder`.
  static std::unique_ptr<Companion> stand_in(const Config& config, NodeId frontend,
                                             const std::string& host,
                                             const std::filesystem::path& folder);

  // Does not block.
  void set_wanted(bool wanted) { wanted_ = wanted; }
  // Whether the server accepts connections. Does not block.
  [[nodiscard]] bool serving() const { return serving_; }
  // So that it gets the configuration as the node has it now. Does not block.
  void restart() { outdated_ = true; }

 private:
  Companion(std::string name, std::optional<Address> address, std::filesystem::path log,
            std::vector<std::string> command, bool wanted = true,
            std::optional<Config> config = {});

  void keep(const std::stop_token& stop);
  void serve(const std::stop_token& stop);

  std::string name_;
  std::optional<Address> address_;  // None unless it is a server.
  std::filesystem::path log_;
  std::vector<std::string> command_;
  std::optional<Config> config_;  // If the program is to have the text that this node last read.
  std::atomic<bool> wanted_;
  std::atomic<bool> serving_ = false;
  std::atomic<bool> outdated_ = false;
  std::jthread keeper_;
};

}  // namespace trainline
