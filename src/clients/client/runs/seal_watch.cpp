#include "client/runs/seal_watch.h"

#include <nlohmann/json.hpp>

#include <ranges>

namespace trainline {
namespace {

constexpr Duration kAskEvery = 500ms;

}  // namespace

StorageSet SealWatch::full_nodes_in_the_way(const Run& run, Duration for_at_least) {
  if (!run.all_decided()) return {};
  const Instant now = session_->host().now();
  if (!asked_) asked_ = now;  // Most runs are sealed before the first question is due.
  if (now - *asked_ >= kAskEvery) {
    asked_ = now;
    ask_control_nodes();
  }
  StorageSet nodes;
  for (const Placement& placement : run.placements | std::views::values) {
    if (placement.sealed) continue;
    nodes =
        nodes | (placement.version == 0 ? *full_ : *full_ & (placement.nodes - placement.holding));
  }
  if (nodes.empty()) {
    blocked_since_.reset();
    return {};
  }
  if (!blocked_since_) blocked_since_ = now;
  return now - *blocked_since_ >= for_at_least ? nodes : StorageSet{};
}

void SealWatch::ask_control_nodes() {
  session_->on_status = [full = full_](const StatusReply& reply) {
    const auto status = nlohmann::json::parse(reply.json, nullptr, /*allow_exceptions=*/false);
    if (!status.is_object() || !status.value("coordinator", false)) return;
    *full = {};
    for (const unsigned node : status.value("full_storage", std::vector<unsigned>{})) {
      if (node < StorageSet::kCapacity) full->insert(node);
    }
  };
  for (unsigned index = 0; index < session_->config().hall.control; ++index) {
    session_->host().send(control_node(index), StatusRequest{});
  }
}

}  // namespace trainline
