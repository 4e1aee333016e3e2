#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <set>

#include "protocol/piece_sender.h"
#include "storage/rebuilder.h"
#include "storage/shelf.h"

namespace trainline {

// Answers for what the shelf holds. Every piece is read and checked before it is offered, unless it
// has just been rebuilt for the asker.
class PieceServer {
 public:
  // Told of a range in which something was missing or damaged.
  using Suspect = std::function<void(RangeKey)>;

  // Whether trains are waiting for the disk. It is then read for one piece at a time.
  using Pressed = std::function<bool()>;

  PieceServer(Host& host, Shelf& shelf, Rebuilder& rebuilder, Suspect suspect, Pressed pressed);

  // True if the message was for the server.
  bool on_message(NodeId from, const Message& message);
  void on_link(NodeId peer, bool up);
  void on_tick();
  [[nodiscard]] bool is_idle() const {
    return listings_.empty() && reading_ == 0 && sender_.transfers() == 0;
  }

 private:
  struct Asker {
    std::deque<PieceKey> waiting;  // Past its capacity, a request is answered as missing.
    std::set<PieceKey> in_hand;    // Being read, or offered.
    std::size_t last_size = SIZE_MAX;

    [[nodiscard]] bool is_due() const;
  };
  struct Listing {
    NodeId from;
    HoldingsRequest request;
    Instant asked;
    bool started = false;
  };
  struct Remainder {
    std::vector<PieceInfo> pieces;
    Instant asked;
  };
  void start_reads();
  void read(NodeId from, const PieceKey& key);
  void let_go(NodeId from, const PieceKey& key);
  void start_listings();
  void send_page(NodeId to, HoldingsReply reply);

  Host& host_;
  Shelf& shelf_;
  Rebuilder& rebuilder_;
  Suspect suspect_;
  Pressed pressed_;
  PieceSender sender_;
  std::map<NodeId, Asker> askers_;
  NodeId served_last_;
  std::size_t reading_ = 0;
  std::list<Listing> listings_;  // Past its capacity, a request goes unanswered.
  // Of listings that take several replies, by asker and token. They expire.
  std::map<std::pair<NodeId, std::uint64_t>, Remainder> remainders_;
  Instant reassured_{};
};

}  // namespace trainline
