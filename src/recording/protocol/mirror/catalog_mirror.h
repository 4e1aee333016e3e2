#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "protocol/mirror/catalog_gossip.h"
#include "protocol/mirror/catalog_parts.h"
#include "protocol/node.h"
#include "protocol/vitals_meter.h"

namespace trainline {

// Commands that keep coming while the hall runs, and that give no idle node anything to do.
bool is_routine(const Command& command);

// The catalog in a node's or client's memory, fed by whichever control node is keeping up. While
// none is in reach, it gets what its peers know (catalog_gossip.h).
//
// It may be behind, and it never goes back to an earlier epoch. The node says in its reports how
// far it has got, so control nodes that have forgotten something notice, and restore it.
//
// A client's lacks the recorded devices' values, unless it asks for them. They can be most of it.
class CatalogMirror {
 public:
  struct Hooks {
    Catalog::Observer on_command;                    // Called while an entry is applied.
    std::function<void()> on_replaced;               // The catalog has jumped to a snapshot.
    std::function<void()> on_changed;                // After an entry or a snapshot.
    std::function<void(Report&)> report;             // Fills in the heartbeat.
    std::function<void(std::string_view)> on_entry;  // After an entry, unless it made a jump.
    std::function<const Catalog&()> furthest;  // For a node that may know more than its mirror.
  };

  CatalogMirror(Host& host, unsigned control_nodes, Hooks hooks);

  // For a client, before the first event. Nothing stands for all runs.
  void take_values_of(std::optional<RunId> run) { values_of_ = run; }

  // True if the message was for the mirror.
  bool on_message(NodeId from, const Message& message, const Bytes& payload);
  void on_link(NodeId peer, bool up);
  void on_tick();
  // That happens by itself every 200 ms. Call it for news that cannot wait.
  void send_report(std::optional<NodeId> only = std::nullopt);
  // How long the mirror can do without a tick. It asks for one when the catalog has news.
  [[nodiscard]] Duration rest();

  [[nodiscard]] const Catalog& catalog() const { return catalog_; }
  // The catalog holds all that was agreed before this mirror was made.
  [[nodiscard]] bool synced() const { return synced_; }
  // It is synced, or has the catalog from a peer, or the control nodes have been waiting for
  // witnesses for a while. A node may then count as started, so machines can start in any order.
  [[nodiscard]] bool is_ready() const;
  // The catalog has been replaced by one that lacks part of it: another hall's, or that of an
  // epoch which began without its last, unconfirmed changes.
  [[nodiscard]] bool forked() const { return forked_; }
  // The catalog is known to be confirmed up to this change of it.
  [[nodiscard]] bool is_confirmed(Watermark change) const {
    return confirmed_.epoch == catalog_.epoch() && change <= confirmed_;
  }
  // A control node that can write to the log has answered lately.
  [[nodiscard]] bool in_contact();
  // When the feed was last seen to have more for this mirror than it could send at once.
  [[nodiscard]] Instant loading_at() const { return loading_at_; }
  // Why the control nodes do not serve the catalog although they have a quorum. Usually empty.
  [[nodiscard]] std::string hindrance() const;
  // Of a detector that gives its own IDs, as the control nodes last told it.
  [[nodiscard]] const std::optional<Anchor>& newest_train() const { return newest_train_; }
  [[nodiscard]] unsigned control_nodes() const { return controls_.size(); }
  // The control node that requests should go to.
  [[nodiscard]] std::optional<NodeId> feed() const { return feed_; }

  // Sends commands towards the log, once. Pass a higher `retry` each time that the same ones are
  // repeated, so that they take another way.
  void propose(std::vector<Command> commands, unsigned retry = 0);

 private:
  struct Control {
    ControlBeat beat;
    Instant heard{};
  };

  struct Lag {
    std::uint64_t index = 0;  // Some control node had this entry...
    Instant since;            // ...at this time.
  };

  void receive(NodeId from, const ControlBeat& beat);
  void receive(NodeId from, const CatalogEntry& entry);
  void receive(NodeId from, const CatalogPart& part, const Bytes& payload);
  void receive_snapshot(const Bytes& payload);
  [[nodiscard]] bool leads_on(const CatalogEntry& entry) const;
  bool on_peer_message(NodeId from, const Message& message, const Bytes& payload);
  void jump_to(Catalog catalog);
  void update_gossip();
  [[nodiscard]] const Catalog& furthest() const;
  void send_barrier();
  void choose_feed();
  void follow(NodeId control);
  [[nodiscard]] bool usable(unsigned control);

  Host& host_;
  Hooks hooks_;
  Catalog catalog_;
  CatalogGossip gossip_{host_, catalog_};
  std::vector<Control> controls_;
  std::optional<NodeId> feed_;
  std::optional<Anchor> newest_train_;
  std::optional<RunId> values_of_;
  PartReceiver parts_;
  VitalsMeter vitals_{host_};
  Instant followed_{};
  Instant loading_at_{};
  bool is_feed_of_use_ = false;  // By the last thing that it sent.
  unsigned broken_off_ = 0;      // Transfers in a row that were given up for another feed.
  std::optional<Lag> lag_;
  Watermark confirmed_;
  Instant born_;
  Instant report_at_{};
  std::uint64_t barrier_;
  Instant barrier_sent_{};
  unsigned barrier_tries_ = 0;
  std::optional<Instant> hindered_since_;
  bool synced_ = false;
  bool from_peer_ = false;
  bool forked_ = false;
  bool wants_snapshot_ = false;
};

}  // namespace trainline
