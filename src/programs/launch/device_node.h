#pragma once

#include <stdexcept>

#include "config/roster.h"
#include "device_server/server.h"
#include "protocol/node.h"

namespace trainline {

// A device server as a node of the hall. It works on threads of its own, and only reports here.
class DeviceNode final : public Node {
 public:
  DeviceNode(const Config& config, NodeId self)
      : config_(config), server_(config, node_name(self), config.node_dir(self)) {}

  void on_message(NodeId /*from*/, const Message& /*message*/, const Bytes& /*payload*/) override {}
  void on_link(NodeId /*peer*/, bool /*up*/) override {}
  Duration on_tick() override {
    if (adopt_roster(config_)) server_.reload(config_);
    if (const std::string conflict = server_.conflict(); !conflict.empty()) {
      throw std::runtime_error(conflict);
    }
    return 50ms;
  }
  void describe(nlohmann::json& status) override { server_.describe(status); }

 private:
  Config config_;
  devices::Server server_;
};

}  // namespace trainline
