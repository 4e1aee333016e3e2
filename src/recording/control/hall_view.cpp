#include "control/hall_view.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr Duration kUpWithin = 1s;
constexpr Duration kReportsRenewedIn = 400ms;
constexpr Duration kClockNoise = 250ms;  // Reports that are merely late look like this.

}  // namespace

HallView::HallView(Host& host, const Config& config)
    : host_(host), config_(config), clock_offset_(clock_offset()) {
  follow_roster(host.now());
}

void HallView::follow_roster(Instant expected_since) {
  std::erase_if(peers_, [&](const auto& entry) { return !config_.has(entry.first); });
  for (const NodeId node : config_.nodes()) {
    if (node.role == Role::device_server) continue;
    peers_.try_emplace(node, Peer{.heard = expected_since, .working = expected_since});
  }
}

void HallView::note(NodeId node, const Report& report) {
  const auto found = peers_.find(node);
  if (found == peers_.end()) return;
  watch_clock();  // It may be wrong for this report alone.
  const Instant now = host_.now();
  const bool was_up = is_up(node) && report.uptime >= found->second.report.uptime;
  found->second = {report,
                   now,
                   report.stalled ? found->second.working : now,
                   report.now - host_.wall(),
                   true,
                   was_up ? found->second.came_up : now};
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
    const Report& report = peer(node).report;
    if (!report.stalled && report.duty != Duty::drained) nodes.insert(node.index);
  }
  const StorageSet staying = nodes - draining_storage();
  return staying.size() >= (config_.hall.redundancy ? 2 : 1) ? staying : nodes;
}

StorageSet HallView::draining_storage() const {
  StorageSet nodes;
  for (unsigned index = 0; index < config_.hall.storage; ++index) {
    if (peer(storage_node(index)).report.duty != Duty::serving) nodes.insert(index);
  }
  return nodes;
}

StorageSet HallView::full_storage() const {
  StorageSet nodes;
  for (const NodeId node : up(Role::storage)) {
    if (peer(node).report.full) nodes.insert(node.index);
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

bool HallView::knows_the_time() const {
  int renewed = 0;
  for (const auto& [node, peer] : peers_) {
    if (is_up(node)) renewed += peer.heard > clock_jumped_ ? 1 : -1;
  }
  return abs(clock_offset() - clock_offset_) < kClockNoise &&
         host_.now() - clock_jumped_ > kReportsRenewedIn && renewed >= 0;
}

void HallView::watch_clock() {
  const Duration before = std::exchange(clock_offset_, clock_offset());
  if (abs(clock_offset_ - before) >= kClockNoise) clock_jumped_ = host_.now();
}

Duration HallView::clock_offset() const {
  return host_.wall().time_since_epoch() - host_.now().time_since_epoch();
}

}  // namespace trainline
