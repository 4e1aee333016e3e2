#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "catalog/catalog.h"
#include "protocol/node.h"

namespace trainline {

// Passes a control node's catalog on to the mirrors that have subscribed. An entry goes at once to
// those that it concerns. The others get it with the answer to their next report, which saves
// waking the whole hall for each train.
class CatalogFeed {
 public:
  // Who needs an entry at once. Each includes those before it.
  enum class Audience : std::uint8_t {
    waiting,  // Clients, and nodes that have open trains or have just proposed something.
    frontends,
    all
  };
  static Audience audience_of(const Command& command);

  CatalogFeed(Host& host, const Catalog& catalog) : host_(host), catalog_(catalog) {}

  void subscribe(NodeId node, const Subscribe& from);
  // Keeps a request that comes while the catalog may not be served, as the mirror takes it for
  // granted and is slow to ask again.
  void defer(NodeId node, const Subscribe& from) { deferred_[node] = from; }
  void subscribe_deferred();
  void unsubscribe(NodeId node);
  void unsubscribe_all() { subscribers_.clear(); }
  void on_proposal(NodeId node);
  // Returns the index that the node should have reached, whichever control node feeds it.
  std::uint64_t on_report(NodeId node, const Report& report);

  // The catalog has applied this entry.
  void add(CatalogEntry entry, Audience audience);
  // The catalog has jumped to a snapshot.
  void start_again();

 private:
  struct Subscriber {
    std::uint64_t sent = 0;  // The last entry.
    Instant waiting_until{};
  };
  struct Recent {
    CatalogEntry entry;
    Audience audience{};
    Instant added;
  };

  void catch_up(NodeId node, Subscriber& subscriber);
  void send_snapshot(NodeId node, Subscriber& subscriber);

  Host& host_;
  const Catalog& catalog_;
  std::map<NodeId, Subscriber> subscribers_;
  std::map<NodeId, Subscribe> deferred_;
  std::deque<Recent> recent_;  // Also spares a mirror that changes its feed a snapshot.
  std::size_t recent_bytes_ = 0;
};

}  // namespace trainline
