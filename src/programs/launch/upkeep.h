#pragma once

#include <map>
#include <string>
#include <utility>

#include "config/config.h"
#include "launch/readiness.h"
#include "protocol/duty_keeper.h"
#include "protocol/node_wrapper.h"

namespace trainline {

// Carries out an operator's `reload` and `drain` on one node, and tells systemd when it is ready.
class Upkeep final : public NodeWrapper {
 public:
  Upkeep(Host& host, const Config& config, Node& node);

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  Duration on_tick() override;
  void describe(nlohmann::json& status) override;

 private:
  Node& inner() override { return node_; }
  void reload();

  const Config& config_;
  NodeId self_;
  Node& node_;
  DutyKeeper duty_;
  std::pair<std::uint64_t, std::uint64_t> folder_;  // The device and inode that it started with.
  std::map<std::string, std::string> file_keys_;
  std::string reload_refusal_;
  Readiness readiness_;
  Instant born_ = std::chrono::steady_clock::now();
};

}  // namespace trainline
