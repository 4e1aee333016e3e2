#pragma once

// Every link has a connection for messages. The links that the beam travels have a second one for
// its bytes, so that claims, offers and grants never wait behind those. On such a link, a message
// may overtake bulk bytes that were sent before it.

#include "protocol/messages.h"

namespace trainline {

constexpr bool carries_beam(NodeId a, NodeId b) {
  const auto feeds = [](NodeId from, NodeId to) {
    return (from.role == Role::frontend && to.role == Role::builder) ||
           (from.role == Role::builder && to.role == Role::storage);
  };
  return feeds(a, b) || feeds(b, a);
}

inline bool is_bulk(const Message& message) {
  return std::holds_alternative<FragmentData>(message) ||
         std::holds_alternative<PieceData>(message);
}

}  // namespace trainline
