#pragma once

#include <thread>

#include "config/addresses.h"

namespace trainline {

// Keeps a server running beside a control node, from a thread of its own. The server stays in this
// process group, and ends with this object or this process. It must store nothing.
class Companion {
 public:
  // Brokers are not clustered: each carries every message, so one's failure cannot disturb another.
  static Companion broker(const Config& config, NodeId self);
  // In a process of its own, so that no viewer can delay the coordinator or take it down.
  static Companion console(const Config& config, NodeId self);

  // Whether the server accepts connections. Does not block.
  [[nodiscard]] bool serving() const { return serving_; }
  // So that it reads the configuration again. Does not block.
  void restart() { outdated_ = true; }

 private:
  Companion(std::string name, Address address, std::filesystem::path log,
            std::vector<std::string> command);

  void keep(const std::stop_token& stop);
  void serve(const std::stop_token& stop);

  std::string name_;
  Address address_;
  std::filesystem::path log_;
  std::vector<std::string> command_;
  std::atomic<bool> serving_ = false;
  std::atomic<bool> outdated_ = false;
  std::jthread keeper_;
};

}  // namespace trainline
