#include "launch/upkeep.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "config/roster.h"

namespace trainline {
namespace {

// The first node of a hall cannot become ready, and must not hold up its machine's boot for ever.
constexpr Duration kReadyAnywayAfter = 30s;

}  // namespace

Upkeep::Upkeep(const Config& config, NodeId self, Node& node)
    : config_(config), self_(self), node_(node), mark_(config.node_dir(self) / "drain") {
  if (std::filesystem::exists(mark_)) drain(true);
}

void Upkeep::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (from.role != Role::client) return node_.on_message(from, message, payload);
  if (std::holds_alternative<ReloadRequest>(message)) {
    reload();
  } else if (const auto* order = std::get_if<Drain>(&message)) {
    drain(order->draining);
  } else {
    node_.on_message(from, message, payload);
  }
}

Duration Upkeep::on_tick() {
  if (readiness_.awaited()) {
    nlohmann::json status = nlohmann::json::object();
    node_.describe(status);
    const Duration waited = std::chrono::steady_clock::now() - born_;
    if (status.value("ready", false) || waited > kReadyAnywayAfter) readiness_.announce();
  }
  return node_.on_tick();
}

void Upkeep::describe(nlohmann::json& status) {
  node_.describe(status);
  status["version"] = TRAINLINE_VERSION;
  status["config"] = config_.file.string();
  status["roster"] = newest_roster(config_).fingerprint();
  if (!reload_refusal_.empty()) status["reload_refusal"] = reload_refusal_;
  status["draining"] = draining_;
  status["drained"] = draining_ && status.value("drained", false);
}

void Upkeep::reload() {
  reload_refusal_.clear();
  try {
    reload_roster(config_, self_);
  } catch (const std::exception& error) {
    reload_refusal_ = error.what();
    spdlog::warn("keeps its list of nodes: {}", reload_refusal_);
  }
}

// A failing disk is a reason to drain a node, so it must not stop the drain.
void Upkeep::drain(bool draining) {
  if (draining == draining_) return;
  draining_ = draining;
  spdlog::info("{} {}", node_name(self_), draining ? "is draining" : "is back in service");
  std::error_code ignored;
  if (!(draining ? std::ofstream(mark_).good() : std::filesystem::remove(mark_, ignored))) {
    spdlog::warn("cannot change {}, so a restart will undo this", mark_.string());
  }
  node_.set_draining(draining);
}

}  // namespace trainline
