#include "delivery/storage_view.h"

namespace trainline {

void StorageView::on_link(unsigned node, bool up) {
  up ? linked_.insert(node) : linked_.erase(node);
  draining_.erase(node);
  full_.erase(node);
  heard_from(node);
}

void StorageView::heard_from(unsigned node) {
  peers_.at(node).heard = host_.now();
  if ((pinged_ - silent_).contains(node) && !stalled_)
    answer_time_.note(host_.now() - peers_[node].pinged);
  pinged_.erase(node);
  silent_.erase(node);
}

bool StorageView::on_message(unsigned node, const Message& message) {
  if (const auto* drain = std::get_if<Drain>(&message)) {
    drain->draining ? draining_.insert(node) : draining_.erase(node);
    return true;
  }
  if (const auto* ping = std::get_if<Ping>(&message); ping != nullptr && ping->disk_lags) {
    peers_.at(node).disk_lags_until = host_.now() + times_.lease + host_.usual_lag();
    return true;
  }
  const auto* room = std::get_if<StorageFull>(&message);
  if (room == nullptr) return false;
  room->full ? full_.insert(node) : full_.erase(node);
  return true;
}

void StorageView::await(StorageSet nodes) {
  const Instant now = host_.now();
  // One node's silence means little until the others have been asked too.
  if (!unanswered_for(times_.renewal).empty()) nodes = linked_;
  for (const unsigned node : ((nodes & linked_) - pinged_).members()) {
    if (now - peers_[node].heard <= times_.renewal) continue;
    host_.send(storage_node(node), Ping{});
    peers_[node].pinged = now;
    pinged_.insert(node);
  }

  // On a port that is full, answers wait behind the data, or are lost and sent again.
  const Duration delay = ScheduleTimes::kMargin * answer_time_.get().value_or(0ns);
  const StorageSet overdue = unanswered_for(
      std::clamp(storing_time_, times_.takeover - times_.renewal, times_.lease) + delay);
  if (2 * (unanswered_for(times_.renewal) | silent_).size() > linked_.size()) {
    stalled_ = stalled_ || !overdue.empty();
  } else if (std::exchange(stalled_, false)) {
    // Nodes do not all come back at the same moment.
    for (const unsigned node : pinged_.members()) peers_[node].pinged = now;
  } else {
    silent_ = silent_ | overdue;
  }
}

StorageSet StorageView::preferred(const RunSettings& run) const {
  const StorageSet working = with_room() - silent_;
  for (const StorageSet nodes : {working - draining_, working, with_room()}) {
    if (meets_floor(run, nodes)) return nodes;
  }
  return linked_;
}

StorageSet StorageView::with_lagging_disks() const {
  StorageSet nodes;
  for (const unsigned node : (with_room() - silent_).members()) {
    if (host_.now() < peers_[node].disk_lags_until) nodes.insert(node);
  }
  return nodes;
}

StorageSet StorageView::unanswered_for(Duration span) const {
  StorageSet nodes;
  for (const unsigned node : (pinged_ - silent_).members()) {
    const Duration waited = host_.now() - peers_[node].pinged;
    if (waited > span && waited > span + host_.lag_of(storage_node(node))) nodes.insert(node);
  }
  return nodes;
}

}  // namespace trainline
