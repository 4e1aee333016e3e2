#include "control/log/catalog_feed.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/mirror/catalog_mirror.h"

namespace trainline {
namespace {

using Audience = CatalogFeed::Audience;

// Entries are kept up to the first of these in any case. Up to the second they are kept while they
// are new, or while a subscriber lacks them.
constexpr std::size_t kLeastRecentBytes = 1 << 20;
constexpr std::size_t kMostRecentBytes = 64 << 20;
constexpr Duration kNewFor = 10s;
constexpr std::size_t kBytesBesideAnEntry = 256;
constexpr std::size_t kMarkEvery = CatalogFeed::kWindowBytes / 8;
constexpr Duration kWaitsFor = 300ms;  // Until the next report, and a margin.
// Healthy control nodes apply an entry within this of each other. A node whose feed had not yet got
// an entry when it reported must not take the wait until its next report for lag.
constexpr Duration kSkew = 30ms;

bool concerns(Audience audience, NodeId node, bool waiting) {
  return waiting || node.role == Role::client || audience == Audience::all ||
         (audience == Audience::frontends && node.role == Role::frontend);
}

Audience audience_of(const Command& command, const Catalog& catalog) {
  if (!is_routine(command)) return Audience::all;
  const auto* decide = std::get_if<Decide>(&command);
  return decide != nullptr && !catalog.find(decide->run)->settings.source ? Audience::frontends
                                                                          : Audience::waiting;
}

std::size_t memory_of(const Bytes& entry) { return entry.size() + kBytesBesideAnEntry; }

}  // namespace

void CatalogFeed::Effects::note(const Command& command, const Catalog& catalog) {
  audience = std::max(audience, audience_of(command, catalog));
  if (const auto* record = std::get_if<RecordReadings>(&command)) values_of.insert(record->run);
  if (const auto* place = std::get_if<Place>(&command)) {
    ledgers[place->range] = catalog.placement(place->range)->ledger;
  }
}

void CatalogFeed::subscribe(NodeId node, const Subscribe& from) {
  deferred_.erase(node);
  // One that is behind may only have missed a new epoch. If not, it will refuse the next entry.
  const bool may_continue =
      from.identity == catalog_.identity() || (from.identity != 0 && from.index < catalog_.index());
  Subscriber& subscriber = subscribers_[node] = {
      .values_of = from.values_of,
      .sent = from.index,
      .needs_snapshot = !may_continue || from.index < catalog_.index() - recent_.size(),
      .waiting_until = host_.now() + kWaitsFor};
  catch_up(node, subscriber);
}

void CatalogFeed::subscribe_deferred() {
  for (const auto& [node, from] : std::exchange(deferred_, {})) subscribe(node, from);
}

void CatalogFeed::unsubscribe(NodeId node) {
  subscribers_.erase(node);
  deferred_.erase(node);
}

void CatalogFeed::on_unlinked(NodeId node) {
  unsubscribe(node);
  windows_.erase(node);
}

void CatalogFeed::on_proposal(NodeId node) {
  const auto found = subscribers_.find(node);
  if (found == subscribers_.end()) return;
  found->second.waiting_until = host_.now() + kWaitsFor;
  catch_up(node, found->second);
}

void CatalogFeed::on_mark(NodeId node, const FeedMark& mark) {
  const auto window = windows_.find(node);
  if (window == windows_.end() || mark.bytes > window->second.sent) return;
  const bool was_full = window->second.is_full();
  window->second.arrived = std::max(window->second.arrived, mark.bytes);
  const auto found = subscribers_.find(node);
  if (was_full && found != subscribers_.end()) catch_up(node, found->second);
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
    if (now - recent.added >= kSkew || concerns(recent.effects.audience, node, waiting)) break;
    --due;
  }
  return due;
}

void CatalogFeed::add(std::uint64_t history, std::string_view entry, Effects effects) {
  const Instant now = host_.now();
  const Recent& recent = recent_.emplace_back(
      Recent{history, catalog_.index(), shared_bytes(std::string(entry)),
             effects.values_of.empty() ? Bytes{} : shared_bytes(entry_without_values(entry)),
             std::move(effects), now});
  recent_bytes_ += memory_of(recent.entry);
  added_bytes_ += memory_of(recent.entry);
  for (auto& [node, subscriber] : subscribers_) {
    if (concerns(recent.effects.audience, node, now < subscriber.waiting_until)) {
      catch_up(node, subscriber);
    }
  }
  forget_old_entries();
}

// A large snapshot takes long to send, and is of no use without the entries of that time.
void CatalogFeed::forget_old_entries() {
  std::size_t most = kMostRecentBytes;
  for (const Subscriber& subscriber : subscribers_ | std::views::values) {
    if (subscriber.snapshot) most = std::max(most, subscriber.snapshot->bytes.size());
  }
  for (; recent_bytes_ > kLeastRecentBytes; recent_.pop_front()) {
    const Recent& oldest = recent_.front();
    const bool has_room = recent_bytes_ <= most;
    if (has_room && host_.now() - oldest.added < kNewFor) return;
    for (auto& [node, subscriber] : subscribers_) {
      if (subscriber.needs_snapshot || subscriber.sent >= oldest.index) continue;
      catch_up(node, subscriber);
      if (subscriber.sent >= oldest.index) continue;
      if (has_room) return;
      restart_with_snapshot(subscriber);
    }
    recent_bytes_ -= memory_of(oldest.entry);
  }
}

void CatalogFeed::start_again() {
  recent_.clear();
  recent_bytes_ = 0;
  std::ranges::for_each(subscribers_ | std::views::values, restart_with_snapshot);
  for (auto& [node, subscriber] : subscribers_) catch_up(node, subscriber);
}

void CatalogFeed::restart_with_snapshot(Subscriber& subscriber) {
  subscriber.needs_snapshot = true;
  subscriber.sending.reset();
  subscriber.snapshot.reset();
}

void CatalogFeed::catch_up(NodeId node, Subscriber& subscriber) {
  const auto lacks_more = [&] {
    return subscriber.sending || subscriber.needs_snapshot || subscriber.sent < catalog_.index();
  };
  for (Window& window = windows_[node]; lacks_more() && !window.is_full();) {
    if (!subscriber.sending) begin_next(subscriber);
    window.sent += subscriber.sending->send_next(host_, node);
    if (subscriber.sending->is_done()) {
      subscriber.sending.reset();
      subscriber.snapshot.reset();
    }
    if (window.sent - window.marked < kMarkEvery) continue;
    window.marked = window.sent;
    host_.send(node, FeedMark{window.sent, lacks_more()});
  }
}

void CatalogFeed::begin_next(Subscriber& subscriber) {
  if (subscriber.needs_snapshot) {
    subscriber.snapshot = snapshot_for(subscriber);
    subscriber.needs_snapshot = false;
    subscriber.sent = subscriber.snapshot->index;
    subscriber.sending.emplace(CatalogSnapshot{}, subscriber.snapshot->bytes);
    return;
  }
  const Recent& next = recent_.at(recent_.size() - (catalog_.index() - subscriber.sent++));
  CatalogEntry head{next.history, next.index};
  if (subscriber.values_of) head.ledgers = next.effects.ledgers;
  const bool leaves_values_out = subscriber.values_of && !next.without_values.empty() &&
                                 !next.effects.values_of.contains(*subscriber.values_of);
  subscriber.sending.emplace(std::move(head), leaves_values_out ? next.without_values : next.entry);
}

std::shared_ptr<const CatalogFeed::Snapshot> CatalogFeed::snapshot_for(
    const Subscriber& subscriber) {
  for (const Subscriber& other : subscribers_ | std::views::values) {
    const Snapshot* it = other.snapshot.get();
    if (it != nullptr && it->values_of == subscriber.values_of &&
        it->identity == catalog_.identity() && it->index >= subscriber.sent &&
        added_bytes_ - it->added_bytes <= it->bytes.size() / 2) {
      return other.snapshot;
    }
  }
  return std::make_shared<const Snapshot>(Snapshot{
      subscriber.values_of, catalog_.identity(), catalog_.index(), added_bytes_,
      shared_bytes(subscriber.values_of ? catalog_.snapshot_with_values_of(*subscriber.values_of)
                                        : catalog_.snapshot())});
}

}  // namespace trainline
