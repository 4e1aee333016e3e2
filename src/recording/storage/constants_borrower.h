#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "config/config.h"
#include "protocol/transfer/piece_receiver.h"

namespace trainline {

// Gets constants from the nodes that have them in memory (protocol/constants/constants_lender.h).
// It asks one after the other: the module's front-end, and then the builders that keep them.
class ConstantsBorrower {
 public:
  using Done = std::function<void(std::optional<Piece>)>;

  ConstantsBorrower(Host& host, const Config& config) : host_(host), config_(config) {}

  // The piece is checked against the digest. It may call `done` at once.
  void borrow(const PieceInfo& wanted, Done done);
  // For the offers of front-ends and builders. It leaves all but constants to `others`.
  PieceReceiver::Handler handler(PieceReceiver::Handler others);
  void on_tick();

 private:
  struct Loan {
    Digest digest;
    std::vector<Done> waiting;
    std::deque<NodeId> lenders;  // The first has been asked.
    Instant answer_by{};         // Once it has offered, the receiver keeps the time.
  };

  void ask(const PieceKey& key);
  void on_ended(NodeId from, const PieceKey& key, const std::optional<Piece>& piece);
  void finish(PieceKey key, const std::optional<Piece>& piece);
  Loan* asked_of(NodeId node, const PieceKey& key);

  Host& host_;
  const Config& config_;
  std::map<PieceKey, Loan> loans_;
};

}  // namespace trainline
