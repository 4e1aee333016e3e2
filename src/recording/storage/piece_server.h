#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <set>

#include "catalog/catalog.h"
#include "storage/audit_steps.h"
#include "storage/rebuilder.h"
#include "storage/shelf.h"
#include "storage/yielding_sender.h"

namespace trainline {

// Answers for what the shelf holds. Every piece is read and checked before it is offered, unless it
// has just been rebuilt for the asker. What a run is waiting for is urgent. All else is background
// work, and is done in the node's spare time.
class PieceServer {
 public:
  // Told of a range in which something was missing or damaged.
  using Suspect = std::function<void(RangeKey)>;
  // Whether a folder that the node had earlier may have more of the run than the shelf.
  using Forgot = std::function<bool(RunId)>;

  PieceServer(Host& host, const Catalog& catalog, Shelf& shelf, Rebuilder& rebuilder,
              SpareTime& spare, Suspect suspect, Forgot forgot = {});

  // True if the message was for the server.
  bool on_message(NodeId from, const Message& message);
  void on_link(NodeId peer, bool up);
  void on_tick();
  // Starts what work it may. Call it when a write has ended.
  void resume();
  [[nodiscard]] bool is_idle() const {
    return listings_.empty() && askers_are_idle() && sender_.transfers() == 0;
  }

 private:
  struct Asker {
    // Past their capacity, a request is answered as missing.
    std::deque<PieceRequest> urgent;
    std::deque<PieceRequest> background;
    std::set<PieceKey> in_hand;  // Being read, or offered.
    std::size_t last_size = SIZE_MAX;

    // `share` is how many pieces it may have in hand.
    [[nodiscard]] bool is_due(bool is_urgent, std::size_t share) const;
  };
  struct Listing {
    NodeId from;
    HoldingsRequest request;
    Instant asked;
    std::shared_ptr<AuditSteps> audit;  // From its first step on.
    bool on_disk = false;
  };
  struct Remainder {
    std::vector<PieceInfo> pieces;
    Instant asked;
  };
  [[nodiscard]] bool is_urgent(NodeId from, const PieceKey& key) const;
  [[nodiscard]] bool askers_are_idle() const;
  void take(NodeId from, const PieceRequest& request);
  bool start_read(bool urgent);
  void read(NodeId from, const PieceRequest& request, bool urgent);
  void send(NodeId to, const Piece& piece);
  void let_go(NodeId from, const PieceKey& key);
  bool start_listing(bool audit);
  void step(std::list<Listing>::iterator listing);
  void send_page(NodeId to, HoldingsReply reply);

  Host& host_;
  const Catalog& catalog_;
  Shelf& shelf_;
  Rebuilder& rebuilder_;
  SpareTime& spare_;
  Suspect suspect_;
  Forgot forgot_;
  PieceSender sender_;
  YieldingSender yielding_;
  std::map<NodeId, Asker> askers_;
  NodeId served_last_;
  bool audit_is_next_ = false;
  std::size_t reading_ = 0;
  Instant read_at_{};            // When a read last ended, or began on an idle disk.
  std::list<Listing> listings_;  // Past its capacity, a request goes unanswered.
  // Of listings that take several replies, by asker and token. They expire.
  std::map<std::pair<NodeId, std::uint64_t>, Remainder> remainders_;
  Instant reassured_{};
};

}  // namespace trainline
