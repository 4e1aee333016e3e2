#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/transfer/piece_sender.h"

namespace trainline {

// Keeps the pieces that a builder has just stored, until each group of a stream's workers has had
// them or they are old. A worker that is refused one reads it from storage, as background work.
class RecentPieces {
 public:
  RecentPieces(Host& host, std::uint64_t most_bytes);
  RecentPieces(const RecentPieces&) = delete;
  RecentPieces& operator=(const RecentPieces&) = delete;

  void keep(Piece piece);
  // True if the message was for it.
  bool on_message(NodeId from, const Message& message);
  void on_link(NodeId peer, bool up) { sender_.on_link(peer, up); }
  // `groups` has each worker's. While the builder `is_behind`, it sends nothing.
  void on_tick(std::map<NodeId, std::uint32_t> groups, bool is_behind);

  [[nodiscard]] bool is_in_use() const { return !groups_.empty(); }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  [[nodiscard]] std::uint64_t sent_pieces() const { return sent_pieces_; }

 private:
  struct Kept {
    Piece piece;
    std::set<std::uint32_t> owed_to;  // Groups.
  };

  void on_sent(NodeId to, const PieceKey& key, bool accepted);
  void drop(const PieceKey& key);
  void drop_oldest();

  Host& host_;
  std::uint64_t most_bytes_;
  PieceSender sender_;
  std::map<NodeId, std::uint32_t> groups_;
  std::map<PieceKey, Kept> pieces_;
  std::deque<std::pair<Instant, PieceKey>> by_age_;  // Some may have been dropped.
  std::uint64_t bytes_ = 0;
  std::uint64_t sent_pieces_ = 0;
  bool is_behind_ = false;
};

}  // namespace trainline
