#pragma once

#include <cstddef>

#include "protocol/node.h"

namespace trainline {

// Passes everything on to another node. A subclass adds to what that node does.
class NodeWrapper : public Node {
 public:
  void on_message(NodeId from, const Message& message, const Bytes& payload) override {
    inner().on_message(from, message, payload);
  }
  void on_link(NodeId peer, bool up) override { inner().on_link(peer, up); }
  Duration on_tick() override { return inner().on_tick(); }
  void on_roster() override { inner().on_roster(); }
  void set_draining(bool draining) override { inner().set_draining(draining); }
  Bytes landing(NodeId from, const Message& message, std::size_t size) override {
    return inner().landing(from, message, size);
  }
  void describe(nlohmann::json& status) override { inner().describe(status); }

 private:
  virtual Node& inner() = 0;
};

}  // namespace trainline
