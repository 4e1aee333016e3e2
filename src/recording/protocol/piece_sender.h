#pragma once

#include <functional>
#include <map>
#include <utility>

#include "protocol/node.h"

namespace trainline {

// Offers pieces, and sends their bytes as they are granted.
class PieceSender {
 public:
  // A transfer has ended. A broken link ends it as not accepted.
  using Ended = std::function<void(NodeId to, const PieceKey& key, bool accepted)>;

  PieceSender(Host& host, Ended ended) : host_(host), ended_(std::move(ended)) {}

  // Starts a transfer, or says that the piece has grown. `to` must be linked.
  void offer(NodeId to, const PieceOffer& offer, Bytes so_far);
  void offer(NodeId to, const Piece& piece) {
    offer(to, {piece.info, piece.info.digest.size, true}, piece.bytes);
  }
  // Ends a transfer without telling `ended`.
  void cancel(NodeId to, const PieceKey& key);
  // Ends, as not accepted, the transfers whose receivers have been silent for `patience`.
  void expire(Duration patience);

  // True if the message was for the sender.
  bool on_message(NodeId from, const Message& message);
  void on_link(NodeId peer, bool up);

  [[nodiscard]] std::size_t transfers() const { return transfers_.size(); }

 private:
  struct Transfer {
    Bytes bytes;
    Instant offered;
  };
  using Transfers = std::map<std::pair<NodeId, PieceKey>, Transfer>;
  void fail_where(const std::function<bool(const Transfers::value_type&)>& is_over);

  Host& host_;
  Ended ended_;
  Transfers transfers_;
  std::map<NodeId, Instant> pulled_;  // When each receiver last granted bytes.
};

}  // namespace trainline
