#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/piece_receiver.h"

namespace trainline {

// Asks one storage node for one piece.
class PieceFetcher {
 public:
  using Done = std::function<void(std::optional<Piece>)>;

  PieceFetcher(Host& host, PieceReceiver& receiver);
  PieceFetcher(const PieceFetcher&) = delete;
  PieceFetcher& operator=(const PieceFetcher&) = delete;

  // `node` must be linked. `done` is never called before this returns.
  void fetch(unsigned node, const PieceKey& key, Done done);

  void on_link(NodeId peer, bool up);
  // Gives up on nodes that have fallen silent, and returns them.
  StorageSet on_tick();

 private:
  using Id = std::pair<unsigned, PieceKey>;
  struct Request {
    Instant asked;
    std::vector<Done> waiting;
  };
  void end(Id id, const std::optional<Piece>& piece);

  Host& host_;
  PieceReceiver& receiver_;
  std::map<Id, Request> requests_;
};

}  // namespace trainline
