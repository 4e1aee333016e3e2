#pragma once

#include <cstdint>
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

  // A receiver knows of at most `window` pieces that it has yet to pull. One that cannot keep up
  // would otherwise spend its time on offers. While small pieces are pulled late, the window
  // shrinks to as little as a quarter, so that both nodes' loops come round quickly.
  PieceSender(Host& host, Ended ended, std::size_t window = SIZE_MAX)
      : host_(host), ended_(std::move(ended)), window_(window) {}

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
  // With a window, call it often. It fills the places of transfers that were cancelled.
  void on_tick();

  [[nodiscard]] std::size_t transfers() const { return transfers_.size(); }

 private:
  struct Transfer {
    Bytes bytes;
    Instant offered;
    bool is_whole = false;
    enum class State : std::uint8_t { unsent, open, pulled } state = State::unsent;
  };
  using Transfers = std::map<std::pair<NodeId, PieceKey>, Transfer>;
  struct Receiver {
    std::size_t open_offers = 0;
    std::size_t cut = 0;  // From the window.
    std::map<PieceKey, PieceOffer> unsent;
  };

  // False if there was no such transfer, or its receiver had yet to hear of it.
  bool end(NodeId to, const PieceKey& key);
  void send_offers(NodeId to);
  void fail_offered_before(NodeId to, Instant time);

  Host& host_;
  Ended ended_;
  std::size_t window_;
  Transfers transfers_;
  std::map<NodeId, Receiver> receivers_;
  std::map<NodeId, Instant> pulled_;  // When each receiver last granted bytes.
};

}  // namespace trainline
