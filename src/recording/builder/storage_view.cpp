#include "builder/storage_view.h"

#include <cmath>

namespace trainline {

void StorageView::on_link(unsigned node, bool up) {
  up ? linked_.insert(node) : linked_.erase(node);
  draining_.erase(node);
  full_.erase(node);
  heard_from(node);
}

void StorageView::heard_from(unsigned node) {
  peers_.at(node).heard = host_.now();
  pinged_.erase(node);
  silent_.erase(node);
}

void StorageView::await(StorageSet nodes) {
  const Instant now = host_.now();
  StorageSet quiet;
  StorageSet overdue;
  for (const unsigned node : ((nodes & linked_) - silent_).members()) {
    if (!pinged_.contains(node)) {
      if (now - peers_[node].heard > times_.renewal) quiet.insert(node);
    } else if (now - peers_[node].pinged > times_.takeover - times_.renewal) {
      overdue.insert(node);
    }
  }
  ping(quiet);
  if (overdue.empty()) return;

  // If most have not answered, all of storage has stalled or this builder is cut off. The others
  // then get a fresh delay from when the first ones are back.
  const StorageSet answering = linked_ - pinged_;
  if (2 * answering.size() >= linked_.size()) {
    silent_ = silent_ | overdue;
  } else {
    for (const unsigned node : overdue.members()) peers_[node].pinged = now;
  }
}

void StorageView::note_pull(unsigned node, std::size_t bytes) {
  peers_.at(node).rate = rate_of(node) + static_cast<double>(bytes) / to_seconds(times_.takeover);
  peers_[node].pulled = host_.now();
}

double StorageView::rate_of(unsigned node) const {
  const Peer& peer = peers_.at(node);
  return peer.rate * std::exp(-to_seconds(host_.now() - peer.pulled) / to_seconds(times_.takeover));
}

void StorageView::avoid(StorageSet nodes) {
  for (const unsigned node : nodes.members()) {
    peers_[node].avoid_until = host_.now() + ScheduleTimes::kMemory;
  }
}

StorageSet StorageView::preferred(const RunSettings& run) const {
  const StorageSet working = with_room() - silent_;
  StorageSet quick = working - draining_;
  for (const unsigned node : quick.members()) {
    if (host_.now() < peers_[node].avoid_until) quick.erase(node);
  }
  for (const StorageSet nodes : {quick, working - draining_, working, with_room()}) {
    if (nodes.size() >= fewest_nodes(run)) return nodes;
  }
  return linked_;
}

void StorageView::ping(StorageSet nodes) {
  for (const unsigned node : nodes.members()) {
    host_.send(storage_node(node), Ping{});
    peers_[node].pinged = host_.now();
    pinged_.insert(node);
  }
}

}  // namespace trainline
