#pragma once

#include <thread>

#include "net/socket_host.h"

namespace trainline {

// Keeps all copies of a configuration in step with the hall's roster, for a lasting program that is
// no node. It listens to the control nodes on a thread of its own.
class RosterFollower final : private Node {
 public:
  explicit RosterFollower(const Config& config)
      : host_(config, SocketHost::new_client(),
              {.dial = [](NodeId peer) { return peer.role == Role::control; }}),
        thread_([this] { host_.run(*this); }) {}
  ~RosterFollower() override {
    host_.stop();
    thread_.join();
  }

 private:
  void on_message(NodeId /*from*/, const Message& /*message*/, const Bytes& /*payload*/) override {}
  void on_link(NodeId /*peer*/, bool /*up*/) override {}
  Duration on_tick() override { return 1s; }

  SocketHost host_;
  std::thread thread_;
};

}  // namespace trainline
