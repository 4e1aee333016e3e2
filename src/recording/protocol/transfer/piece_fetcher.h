#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/transfer/piece_receiver.h"

namespace trainline {

// Asks one storage node for one piece.
class PieceFetcher {
 public:
  using Done = std::function<void(std::optional<Piece>)>;
  using Asker = const void*;  // Only compared.

  PieceFetcher(Host& host, PieceReceiver& receiver);
  PieceFetcher(const PieceFetcher&) = delete;
  PieceFetcher& operator=(const PieceFetcher&) = delete;

  // `node` must be linked. `done` is never called before this returns.
  void fetch(unsigned node, const PieceKey& key, Done done, Asker asker = nullptr);
  // The same, but a piece of a small `size` may be bundled with others.
  void fetch(unsigned node, const PieceKey& key, std::size_t size, Done done,
             Asker asker = nullptr);
  // Drops the asker's callbacks, and the pieces that nobody else awaits. False if it had none.
  bool cancel(Asker asker);
  // Bundles what is fetched during the call of `ask`.
  void bundle(const std::function<void()>& ask);

  void on_link(NodeId peer, bool up);
  // Gives up on nodes that have fallen silent, and returns them.
  StorageSet on_tick();

 private:
  using Id = std::pair<unsigned, PieceKey>;
  struct Waiter {
    Done done;
    Asker asker = nullptr;
  };
  struct Request {
    Instant asked;
    std::vector<Waiter> waiting;
    std::vector<PieceKey> bundled;  // If the answer is a bundle.
  };
  // True if nobody was waiting for that piece yet.
  bool await(const Id& id, Waiter waiter);
  void ask_for_bundle(unsigned node, const std::vector<PieceKey>& keys);
  void end(Id id, const std::optional<Piece>& piece);

  Host& host_;
  PieceReceiver& receiver_;
  std::map<Id, Request> requests_;
  // By node and file, while `bundle` runs.
  std::optional<std::map<std::pair<unsigned, FileKey>, std::vector<PieceKey>>> unsent_;
};

}  // namespace trainline
