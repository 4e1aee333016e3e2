#pragma once

#include <deque>
#include <functional>
#include <list>

#include "protocol/piece_sender.h"
#include "storage/shelf.h"

namespace trainline {

// Answers for what the shelf holds. Every piece is read and checked before it is offered.
class PieceServer {
 public:
  // Told of a range in which something was missing or damaged.
  using Suspect = std::function<void(RangeKey)>;

  PieceServer(Host& host, Shelf& shelf, Suspect suspect);

  // True if the message was for the server.
  bool on_message(NodeId from, const Message& message);
  void on_link(NodeId peer, bool up);
  void on_tick();

 private:
  struct Read {
    NodeId from;
    PieceKey key;
  };
  struct Listing {
    NodeId from;
    HoldingsRequest request;
    Instant asked;
    bool started = false;
  };
  void start_reads();
  void start_listings();

  Host& host_;
  Shelf& shelf_;
  Suspect suspect_;
  PieceSender sender_;
  std::deque<Read> reads_;  // Past its capacity, a request is answered as missing.
  std::size_t reading_ = 0;
  std::list<Listing> listings_;  // Past its capacity, a request goes unanswered.
  Instant reassured_{};
};

}  // namespace trainline
