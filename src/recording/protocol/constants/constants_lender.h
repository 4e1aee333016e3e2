#pragma once

#include <functional>

#include "protocol/transfer/piece_sender.h"

// A module's constants are in the memory of its front-end and of two builders. Storage nodes that
// can find no other copy borrow them from there (storage/constants_borrower.h).
namespace trainline {

// The modules whose constants this builder keeps, in case their front-ends lose them too.
ModuleSet modules_kept_by(unsigned builder, unsigned builders, unsigned modules);

class ConstantsLender {
 public:
  // Null if it does not have them.
  using Find = std::function<const Piece*(const PieceKey&)>;

  ConstantsLender(Host& host, Find find)
      : host_(host), find_(std::move(find)), sender_(host, [](NodeId, const PieceKey&, bool) {}) {}

  // True if the message, from a storage node, was for the lender.
  bool on_message(NodeId from, const Message& message);
  void on_link(NodeId peer, bool up) { sender_.on_link(peer, up); }
  void on_tick();

 private:
  Host& host_;
  Find find_;
  PieceSender sender_;
};

}  // namespace trainline
