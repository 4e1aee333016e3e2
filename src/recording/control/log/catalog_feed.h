#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "catalog/catalog.h"
#include "protocol/mirror/catalog_parts.h"
#include "protocol/node.h"

namespace trainline {

// Passes a control node's catalog on to the mirrors that have subscribed. An entry goes at once to
// those that it concerns. The others get it with the answer to their next report, which saves
// waking the whole hall for each train.
//
// Only a window of bytes is on its way to a node, however slow that is and however often it asks.
// What it still lacks waits here, once for all nodes.
class CatalogFeed {
 public:
  // Who needs an entry at once. Each includes those before it.
  enum class Audience : std::uint8_t {
    waiting,  // Clients, and nodes that have open trains or have just proposed something.
    frontends,
    all
  };
  // What the feed must know of an entry's commands.
  struct Effects {
    Audience audience{};
    std::set<RunId> values_of;
    std::map<RangeKey, Digest> ledgers;  // Of the ranges that it has placed.

    // `catalog` has just executed the command.
    void note(const Command& command, const Catalog& catalog);
  };

  static constexpr std::size_t kWindowBytes = 1 << 20;

  CatalogFeed(Host& host, const Catalog& catalog) : host_(host), catalog_(catalog) {}

  void subscribe(NodeId node, const Subscribe& from);
  // Keeps a request that comes while the catalog may not be served, as the mirror takes it for
  // granted and is slow to ask again.
  void defer(NodeId node, const Subscribe& from) { deferred_[node] = from; }
  void subscribe_deferred();
  void unsubscribe(NodeId node);
  void unsubscribe_all() { subscribers_.clear(); }
  void on_unlinked(NodeId node);
  void on_proposal(NodeId node);
  void on_mark(NodeId node, const FeedMark& mark);
  // Returns the index that the node should have reached, whichever control node feeds it.
  std::uint64_t on_report(NodeId node, const Report& report);

  // The catalog has applied this entry. `history` is the one before.
  void add(std::uint64_t history, std::string_view entry, Effects effects);
  // The catalog has jumped to a snapshot.
  void start_again();

 private:
  // Those who ask at about the same time share one.
  struct Snapshot {
    std::optional<RunId> values_of;
    std::uint64_t identity = 0;
    std::uint64_t index = 0;
    std::uint64_t added_bytes = 0;  // The feed's, at that time.
    Bytes bytes;
  };
  struct Subscriber {
    std::optional<RunId> values_of;
    std::uint64_t sent = 0;  // The last entry that it has, or that is being sent.
    bool needs_snapshot = false;
    Instant waiting_until{};
    std::optional<PartSender> sending;
    std::shared_ptr<const Snapshot> snapshot;  // While that is being sent.
  };
  // In bytes. It lasts for as long as the link does.
  struct Window {
    std::uint64_t sent = 0;
    std::uint64_t marked = 0;
    std::uint64_t arrived = 0;

    [[nodiscard]] bool is_full() const { return sent - arrived >= kWindowBytes; }
  };
  struct Recent {
    std::uint64_t history = 0;
    std::uint64_t index = 0;
    Bytes entry;
    Bytes without_values;  // Empty if it has none.
    Effects effects;
    Instant added;
  };

  static void restart_with_snapshot(Subscriber& subscriber);
  void catch_up(NodeId node, Subscriber& subscriber);
  void begin_next(Subscriber& subscriber);
  std::shared_ptr<const Snapshot> snapshot_for(const Subscriber& subscriber);
  void forget_old_entries();

  Host& host_;
  const Catalog& catalog_;
  std::map<NodeId, Subscriber> subscribers_;
  std::map<NodeId, Window> windows_;
  std::map<NodeId, Subscribe> deferred_;
  std::deque<Recent> recent_;  // Also spares a mirror that changes its feed a snapshot.
  std::size_t recent_bytes_ = 0;
  std::uint64_t added_bytes_ = 0;  // Of all entries so far.
};

}  // namespace trainline
