#pragma once

#include <map>
#include <optional>
#include <set>

#include "catalog/catalog.h"
#include "protocol/node.h"

namespace trainline {

// Spreads the catalog among front-ends, builders and storage nodes while they are out of contact
// with the control nodes. So a node that has restarted, or has missed the start of a run, takes
// part in that run.
//
//   CatalogQuery    ->   "I have this much."
//                   <-   CatalogOffer, only from a peer that has all of that and news besides
//   CatalogRequest  ->   to the furthest of the peers that offered
//                   <-   CatalogSnapshot
//
// Only mirrors are passed on, never a copy from a disk, which may be old or another hall's. So each
// catalog that is passed on was served by this hall's control nodes, to a process that ran then.
class CatalogGossip {
 public:
  // `catalog` is the node's mirror.
  CatalogGossip(Host& host, const Catalog& catalog) : host_(host), catalog_(catalog) {}

  // The hall whose catalog the node wants from its peers: HallId{} for any, or nothing for none.
  void ask_for(std::optional<HallId> hall);
  // The mirror's last entry was more than routine, or the mirror has jumped to a snapshot.
  void note_news() { news_index_ = catalog_.index(); }

  // A part of a peer's snapshot has come, so no other is requested for now.
  void note_part();

  // True if the message was for the gossip.
  bool on_message(NodeId from, const Message& message);
  void on_link(NodeId peer, bool up);
  // Asks the next peer in turn, in case one has news that it lacked before.
  void ask_another();
  // Call when `due` has passed.
  void on_tick();
  [[nodiscard]] Instant due() const { return choose_at_.value_or(Instant::max()); }

  // Whether a peer's snapshot should replace the mirror.
  [[nodiscard]] bool accepts(const Catalog& snapshot) const;

 private:
  void ask(NodeId peer);
  [[nodiscard]] bool has_news_for(const CatalogQuery& query) const;
  [[nodiscard]] NodeId best_offer() const;

  Host& host_;
  const Catalog& catalog_;
  std::set<NodeId> peers_;  // Those that are linked.
  NodeId last_asked_{};
  std::optional<HallId> wanted_;
  std::uint64_t news_index_ = 0;
  std::map<NodeId, CatalogPosition> offers_;
  std::optional<Instant> choose_at_;
  Instant receives_until_{};
};

}  // namespace trainline
