#pragma once

#include <thread>

#include "config/config.h"

namespace trainline {

// Keeps a control node's nats-server running, from a thread of its own. The server stays in this
// process group, and ends with this object or this process. Brokers are not clustered: each
// carries every message, so one's failure cannot disturb another.
class Broker {
 public:
  Broker(const Config& config, NodeId self);

  // Whether the server accepts connections. Does not block.
  [[nodiscard]] bool serving() const { return serving_; }

 private:
  void keep(const std::stop_token& stop);
  void serve(const std::stop_token& stop);

  std::string host_;
  std::uint16_t port_;
  std::filesystem::path log_;
  std::vector<std::string> command_;
  std::atomic<bool> serving_ = false;
  std::jthread keeper_;
};

}  // namespace trainline
