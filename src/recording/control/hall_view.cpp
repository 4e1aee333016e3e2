#include "control/hall_view.h"

#include <cstdint>
#include <utility>

#include "protocol/ranked_set.h"

namespace trainline {
namespace {

constexpr Duration kUpWithin = 1s;
constexpr Duration kReportsRenewedIn = 400ms;
constexpr Duration kClockNoise = 250ms;  // Reports that are merely late look like this.

}  // namespace

// The peers that have reported within `kUpWithin`. Every report is answered from these indexes.
struct HallView::Recent {
  RankedSet<std::pair<Instant, NodeId>> by_time;
  RankedSet<std::pair<Duration, NodeId>> by_clock;
  ModuleSet frontends;

  void add(NodeId node, const Peer& peer) {
    by_time.emplace(peer.heard, node);
    by_clock.emplace(peer.clock_ahead, node);
    if (node.role == Role::frontend && detector_of(node) == 0) frontends.insert(node.index);
  }
  void remove(NodeId node, const Peer& peer) {
    by_time.erase({peer.heard, node});
    by_clock.erase({peer.clock_ahead, node});
    if (node.role == Role::frontend && detector_of(node) == 0) frontends.erase(node.index);
  }
};

HallView::HallView(Host& host, const Config& config, Scope scope)
    : host_(host),
      config_(config),
      scope_(scope),
      clock_offset_(clock_offset()),
      recent_(std::make_unique<Recent>()) {
  follow_roster(host.now());
}

HallView::~HallView() = default;

void HallView::follow_roster(Instant expected_since) {
  for (const auto& [node, peer] : peers_) {
    if (!config_.has(node)) recent_->remove(node, peer);
  }
  std::erase_if(peers_, [&](const auto& entry) { return !config_.has(entry.first); });
  for (const NodeId node : config_.nodes()) {
    if (node.role == Role::device_server) continue;
    if (scope_ == Scope::one_detector && detector_of(node) != 0) continue;
    peers_.try_emplace(node, Peer{.heard = expected_since, .working = expected_since});
  }
}

void HallView::note(NodeId node, const Report& report) {
  if (scope_ == Scope::one_detector && serves_one_detector(node.role)) {
    if (detector_of(node) != config_.detector_number) return;
    node = within_detector(node);
  }
  const auto found = peers_.find(node);
  if (found == peers_.end()) return;
  watch_clock();  // It may be wrong for this report alone.
  const Instant now = host_.now();
  const bool was_up = is_up(node) && report.uptime >= found->second.report.uptime;
  recent_->remove(node, found->second);
  found->second = {report,
                   now,
                   report.stalled ? found->second.working : now,
                   report.now - host_.wall(),
                   true,
                   was_up ? found->second.came_up : now};
  recent_->add(node, found->second);
}

const HallView::Recent& HallView::recent() const {
  while (!recent_->by_time.empty()) {
    const NodeId oldest = recent_->by_time.begin()->second;
    if (silence(oldest) < kUpWithin) break;
    recent_->remove(oldest, peer(oldest));
  }
  return *recent_;
}

ModuleSet HallView::heard_frontends() const { return recent().frontends; }

bool HallView::is_up(NodeId node) const {
  const NodeId real = within_hall(node, config_.detector_number);
  return peer(node).reported && host_.linked(real) &&
         (silence(node) < kUpWithin || silence(node) < kUpWithin + host_.lag_of(real));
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
    if (peer(node).report.storage.full) nodes.insert(node.index);
  }
  return nodes;
}

WallTime HallView::hall_time() const {
  const auto& ahead = recent().by_clock;
  if (ahead.empty()) return host_.wall();
  const Duration median = ahead.nth(ahead.size() / 2)->first;
  return host_.wall() + (abs(median) > kClockNoise ? median : 0ns);
}

bool HallView::knows_the_time() const {
  const auto& heard = recent().by_time;
  // Among the first few reports, one wrong clock can be the median.
  if (host_.now() - born_ < kUpWithin && 2 * heard.size() <= peers_.size()) return false;
  const std::size_t stale =
      heard.upper_bound_rank(std::pair(clock_jumped_, NodeId{Role::client, UINT32_MAX}));
  return abs(clock_offset() - clock_offset_) < kClockNoise &&
         host_.now() - clock_jumped_ > kReportsRenewedIn && 2 * stale <= heard.size();
}

void HallView::watch_clock() {
  const Duration before = std::exchange(clock_offset_, clock_offset());
  if (abs(clock_offset_ - before) >= kClockNoise) clock_jumped_ = host_.now();
}

Duration HallView::clock_offset() const {
  return host_.wall().time_since_epoch() - host_.now().time_since_epoch();
}

}  // namespace trainline
