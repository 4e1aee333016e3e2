#pragma once

#include <list>
#include <map>

#include "protocol/transfer/piece_sender.h"
#include "storage/spare_time.h"

namespace trainline {

// Sends pieces for background work. The node's grants to builders leave by the same link, and the
// beam slows down if they wait behind those pieces. So while trains are coming in, it offers only a
// small slice at a time. The next offer travels behind the slice's bytes, so by the time that it is
// answered, they have left every queue.
class YieldingSender {
 public:
  YieldingSender(PieceSender& sender, const SpareTime& spare) : sender_(sender), spare_(spare) {}

  void send(NodeId to, Piece piece);
  // Call once the sender has answered the grant.
  void on_pull(NodeId from, const PiecePull& pull);
  // Call when any transfer of the sender has ended.
  void on_ended(NodeId to, const PieceKey& key);
  void forget(NodeId peer) { queues_.erase(peer); }

  // Those that the sender does not know of yet.
  [[nodiscard]] std::size_t unoffered_pieces() const;

 private:
  struct Outgoing {
    Piece piece;
    std::size_t offered = 0;
    std::size_t pulled = 0;
  };
  void offer_more(NodeId to);

  PieceSender& sender_;
  const SpareTime& spare_;
  std::map<NodeId, std::list<Outgoing>> queues_;  // Until a piece is wholly pulled. None is empty.
};

}  // namespace trainline
