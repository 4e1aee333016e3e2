#include "control/hall_view.h"

#include <algorithm>

namespace trainline {
namespace {

constexpr Duration kUpWithin = 1s;
constexpr Duration kClockNoise = 250ms;  // Reports that are merely late look like this.

}  // namespace

HallView::HallView(Host& host, const Config& config) : host_(host) {
  for (const NodeId node : config.nodes()) {
    if (node.role != Role::device_server)
      peers_[node] = {.heard = host.now(), .working = host.now()};
  }
}

void HallView::note(NodeId node, const Report& report) {
  const auto found = peers_.find(node);
  if (found == peers_.end()) return;
  const Instant now = host_.now();
  found->second = {report, now, report.stalled ? found->second.working : now,
                   report.now - host_.wall(), true};
}

bool HallView::is_up(NodeId node) const {
  return peer(node).reported && silence(node) < kUpWithin && host_.linked(node);
}

std::vector<NodeId> HallView::up(Role role) const {
  std::vector<NodeId> nodes;
  for (auto it = peers_.lower_bound({role, 0}); it != peers_.end() && it->first.role == role;
       ++it) {
    if (is_up(it->first)) nodes.push_back(it->first);
  }
  return nodes;
}

StorageSet HallView::working_storage() const {
  StorageSet nodes;
  for (const NodeId node : up(Role::storage)) {
    if (!peer(node).report.stalled) nodes.insert(node.index);
  }
  return nodes;
}

WallTime HallView::hall_time() const {
  std::vector<Duration> ahead;
  for (const auto& [node, peer] : peers_) {
    if (is_up(node)) ahead.push_back(peer.clock_ahead);
  }
  if (ahead.empty()) return host_.wall();
  std::ranges::sort(ahead);
  const Duration median = ahead[ahead.size() / 2];
  return host_.wall() + (abs(median) > kClockNoise ? median : 0ns);
}

}  // namespace trainline
