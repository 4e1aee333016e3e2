#pragma once

#include <filesystem>
#include <string>
#include <utility>

#include "config/config.h"
#include "launch/readiness.h"
#include "protocol/node.h"

namespace trainline {

// The file by which a drain outlasts a restart.
inline std::filesystem::path drain_mark(const Config& config, NodeId node) {
  return config.node_dir(node) / "drain";
}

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

// Carries out an operator's `reload` and `drain` on one node, and tells systemd when it is ready.
// A mark in the node's folder makes a drain outlast a restart, but not the disk.
class Upkeep final : public NodeWrapper {
 public:
  Upkeep(const Config& config, NodeId self, Node& node);

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  Duration on_tick() override;
  void describe(nlohmann::json& status) override;

 private:
  Node& inner() override { return node_; }
  void reload();
  void drain(bool draining);

  const Config& config_;
  NodeId self_;
  Node& node_;
  std::filesystem::path mark_;
  std::pair<std::uint64_t, std::uint64_t> folder_;  // The device and inode that it started with.
  bool draining_ = false;
  std::string reload_refusal_;
  Readiness readiness_;
  Instant born_ = std::chrono::steady_clock::now();
};

}  // namespace trainline
