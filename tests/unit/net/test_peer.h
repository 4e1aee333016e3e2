#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <functional>
#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>
#include <vector>

#include "net/socket_host.h"

namespace trainline {

// A small hall on a loopback address of this process's own, so that tests can run side by side.
inline Config test_hall() {
  Config config;
  config.hall = {.base_port = 16000, .builders = 2, .storage = 2, .control = 1};
  config.detector.shape.modules = 2;
  const auto pid = static_cast<unsigned>(getpid());
  for (const NodeId node : config.nodes()) {
    config.hosts[node] = "127." + std::to_string(128 + (pid >> 16U)) + "." +
                         std::to_string(pid >> 8U & 255U) + "." + std::to_string(pid & 255U);
  }
  return config;
}

inline bool eventually(const std::function<bool()>& holds) {
  const auto deadline = std::chrono::steady_clock::now() + 20s;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

// A host on a thread of its own, whose node writes down what happens to it.
class TestPeer final : public Node {
 public:
  struct Received {
    NodeId from;
    Message message;
    Bytes payload;
  };
  struct Seen {
    std::vector<Received> messages;
    std::map<NodeId, std::vector<bool>> links;
    std::map<NodeId, std::string> dial_failures;
    unsigned ticks = 0;
  };

  TestPeer(const Config& config, NodeId self, std::function<bool(NodeId)> dial = {})
      : host(
            config, self,
            {std::move(dial),
             [this](NodeId peer, const std::string& cause) { seen_.dial_failures[peer] = cause; }}),
        thread_([this] { host.run(*this); }) {}
  ~TestPeer() override { host.stop(); }

  template <class Task>
  auto on_loop(Task task) {
    auto packaged = std::make_shared<std::packaged_task<decltype(task())()>>(task);
    host.post([packaged] { (*packaged)(); });
    return packaged->get_future().get();
  }
  Seen seen() {
    return on_loop([this] { return seen_; });
  }
  bool sees_links(NodeId peer, const std::vector<bool>& changes) {
    return eventually([&] { return on_loop([&] { return seen_.links[peer] == changes; }); });
  }
  bool sees_messages(std::size_t count) {
    return eventually([&] { return on_loop([&] { return seen_.messages.size() == count; }); });
  }
  void send(NodeId to, const Message& message, const Bytes& payload = {}) {
    on_loop([&] { host.send(to, message, payload); });
  }

  SocketHost host;
  Bytes landing_place;  // For payloads of its size.

 private:
  void on_message(NodeId from, const Message& message, const Bytes& payload) override {
    seen_.messages.push_back({from, message, payload});
  }
  void on_link(NodeId peer, bool up) override { seen_.links[peer].push_back(up); }
  Duration on_tick() override {
    ++seen_.ticks;
    return 5ms;
  }
  Bytes landing(NodeId /*from*/, const Message& /*message*/, std::size_t size) override {
    return size == landing_place.size() ? landing_place : Bytes{};
  }
  void describe(nlohmann::json& status) override { status["warnings"] = {"caf\xe9"}; }

  Seen seen_;
  std::jthread thread_;
};

inline Bytes patterned(std::size_t size, unsigned seed = 0) {
  Bytes bytes = Bytes::allocate(size);
  for (std::size_t i = 0; i < size; ++i)
    bytes.data()[i] = std::byte((i + seed) * 2654435761U >> 13U);
  return bytes;
}

}  // namespace trainline
