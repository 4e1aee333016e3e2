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
  // The same, but a piece of a small `size` may be bundled with others.
  void fetch(unsigned node, const PieceKey& key, std::size_t size, Done done);
  // Bundles what is fetched during the call of `ask`.
  void bundle(const std::function<void()>& ask);

  void on_link(NodeId peer, bool up);
  // Gives up on nodes that have fallen silent, and returns them.
  StorageSet on_tick();

 private:
  using Id = std::pair<unsigned, PieceKey>;
  struct Request {
    Instant asked;
    std::vector<Done> waiting;
    std::vector<PieceKey> bundled;  // If the answer is a bundle.
  };
  // True if nobody was waiting for that piece yet.
  bool await(const Id& id, Done done);
  void ask_for_bundle(unsigned node, const std::vector<PieceKey>& keys);
  void end(Id id, const std::optional<Piece>& piece);

  Host& host_;
  PieceReceiver& receiver_;
  std::map<Id, Request> requests_;
  // By node and file, while `bundle` runs.
  std::optional<std::map<std::pair<unsigned, FileKey>, std::vector<PieceKey>>> unsent_;
};

}  // namespace trainline
