#include "client/runs/seal_watch.h"

#include <nlohmann/json.hpp>

#include <ranges>

#include "catalog/gathering.h"

namespace trainline {
namespace {

constexpr Duration kAskEvery = 500ms;
constexpr Duration kOverdueAfter = 3s;

}  // namespace

StorageSet SealWatch::full_nodes_in_the_way(const Run& run, Duration for_at_least) {
  const Instant now = session_->host().now();
  if (run.all_decided()) ask_if_due();
  const StorageSet full = heard_->full;
  StorageSet nodes = cause_of_open_trains(run).empty() ? StorageSet{} : full;
  for (const Placement& placement : run.placements | std::views::values) {
    if (!run.all_decided()) break;
    if (placement.sealed && (!run.finished() || ungathered_modules(placement).empty())) continue;
    nodes = nodes | (placement.version == 0 ? full : full & (placement.nodes - placement.holding));
  }
  if (nodes.empty()) {
    blocked_since_.reset();
    return {};
  }
  if (!blocked_since_) blocked_since_ = now;
  return now - *blocked_since_ >= for_at_least ? nodes : StorageSet{};
}

std::string SealWatch::cause_of_open_trains(const Run& run) {
  const WallTime trigger = run.settings.beat.trigger_of(run.undecided);
  if (run.all_decided() || session_->host().wall() - trigger < kOverdueAfter) return {};
  ask_if_due();
  const auto found = heard_->waits.find(std::to_string(run_number(run.id)));
  return found == heard_->waits.end() ? std::string() : found->second;
}

void SealWatch::ask_if_due() {
  const Instant now = session_->host().now();
  if (!asked_) asked_ = now;  // Most runs are sealed before the first question is due.
  if (now - *asked_ < kAskEvery) return;
  asked_ = now;
  ask_control_nodes();
}

void SealWatch::ask_control_nodes() {
  session_->on_status = [heard = heard_](const StatusReply& reply) {
    const auto status = nlohmann::json::parse(reply.json, nullptr, /*allow_exceptions=*/false);
    if (!status.is_object() || !status.value("coordinator", false)) return;
    *heard = {.waits = status.value("run_waits", decltype(Heard::waits){})};
    for (const unsigned node : status.value("full_storage", std::vector<unsigned>{})) {
      if (node < StorageSet::kCapacity) heard->full.insert(node);
    }
  };
  for (unsigned index = 0; index < session_->config().hall.control; ++index) {
    session_->host().send(control_node(index), StatusRequest{});
  }
}

}  // namespace trainline
