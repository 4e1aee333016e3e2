#include "control/log/catalog_feed.h"

#include <ranges>
#include <utility>

#include "protocol/mirror/catalog_mirror.h"

namespace trainline {
namespace {

using Audience = CatalogFeed::Audience;

constexpr std::size_t kRecentBytes = 1 << 20;
constexpr std::size_t kBytesBesideAnEntry = 256;
constexpr Duration kWaitsFor = 300ms;  // Until the next report, and a margin.
// Healthy control nodes apply an entry within this of each other. A node whose feed had not yet got
// an entry when it reported must not take the wait until its next report for lag.
constexpr Duration kSkew = 30ms;

bool concerns(Audience audience, NodeId node, bool waiting) {
  return waiting || node.role == Role::client || audience == Audience::all ||
         (audience == Audience::frontends && node.role == Role::frontend);
}

std::size_t memory_of(const CatalogEntry& entry) {
  return entry.entry.size() + kBytesBesideAnEntry;
}

}  // namespace

Audience CatalogFeed::audience_of(const Command& command) {
  if (!is_routine(command)) return Audience::all;
  const auto* decide = std::get_if<Decide>(&command);
  return decide != nullptr && !is_track(decide->run) ? Audience::frontends : Audience::waiting;
}

void CatalogFeed::subscribe(NodeId node, const Subscribe& from) {
  deferred_.erase(node);
  Subscriber& subscriber = subscribers_[node] = {from.index, host_.now() + kWaitsFor};
  // One that is behind may only have missed a new epoch. If not, it will refuse the next entry.
  const bool may_continue =
      from.identity == catalog_.identity() || (from.identity != 0 && from.index < catalog_.index());
  if (!may_continue || from.index < catalog_.index() - recent_.size()) {
    send_snapshot(node, subscriber);
  } else {
    catch_up(node, subscriber);
  }
}

void CatalogFeed::subscribe_deferred() {
  for (const auto& [node, from] : std::exchange(deferred_, {})) subscribe(node, from);
}

void CatalogFeed::unsubscribe(NodeId node) {
  subscribers_.erase(node);
  deferred_.erase(node);
}

void CatalogFeed::on_proposal(NodeId node) {
  const auto found = subscribers_.find(node);
  if (found == subscribers_.end()) return;
  found->second.waiting_until = host_.now() + kWaitsFor;
  catch_up(node, found->second);
}

std::uint64_t CatalogFeed::on_report(NodeId node, const Report& report) {
  const Instant now = host_.now();
  const bool waiting = !report.trains.empty();
  if (const auto found = subscribers_.find(node); found != subscribers_.end()) {
    if (waiting) found->second.waiting_until = now + kWaitsFor;
    catch_up(node, found->second);
  }
  std::uint64_t due = catalog_.index();
  for (const Recent& recent : recent_ | std::views::reverse) {
    if (now - recent.added >= kSkew || concerns(recent.audience, node, waiting)) break;
    --due;
  }
  return due;
}

void CatalogFeed::add(CatalogEntry entry, Audience audience) {
  const Instant now = host_.now();
  recent_bytes_ += memory_of(entry);
  recent_.push_back({std::move(entry), audience, now});
  for (auto& [node, subscriber] : subscribers_) {
    if (concerns(audience, node, now < subscriber.waiting_until)) catch_up(node, subscriber);
  }
  for (; recent_bytes_ > kRecentBytes; recent_.pop_front()) {
    const CatalogEntry& oldest = recent_.front().entry;
    for (auto& [node, subscriber] : subscribers_) {
      if (subscriber.sent < oldest.index) catch_up(node, subscriber);
    }
    recent_bytes_ -= memory_of(oldest);
  }
}

void CatalogFeed::start_again() {
  recent_.clear();
  recent_bytes_ = 0;
  for (auto& [node, subscriber] : subscribers_) send_snapshot(node, subscriber);
}

void CatalogFeed::catch_up(NodeId node, Subscriber& subscriber) {
  for (; subscriber.sent < catalog_.index(); ++subscriber.sent) {
    host_.send(node, recent_.at(recent_.size() - (catalog_.index() - subscriber.sent)).entry);
  }
}

void CatalogFeed::send_snapshot(NodeId node, Subscriber& subscriber) {
  subscriber.sent = catalog_.index();
  host_.send(node, CatalogSnapshot{}, Bytes::copy_of(catalog_.snapshot()));
}

}  // namespace trainline
