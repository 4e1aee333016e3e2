#pragma once

// Snapshots and large entries travel in parts. So a frame's size does not depend on the catalog's,
// other messages can go between the parts, and the receiver sees that the whole is on its way.

#include <map>
#include <optional>
#include <string>

#include "catalog/catalog.h"
#include "protocol/node.h"

namespace trainline {

// Without copying it.
Bytes shared_bytes(std::string text);

// One entry or snapshot that is being sent. If it is small, it goes as the message that it is.
class PartSender {
 public:
  // `bytes` are the payload of a snapshot, or the text of an entry, which `head` then lacks.
  PartSender(CatalogPart::Head head, Bytes bytes)
      : head_(std::move(head)), bytes_(std::move(bytes)) {}

  [[nodiscard]] bool is_done() const { return offset_ == bytes_.size(); }
  // Returns how many of the bytes it has sent.
  std::size_t send_next(Host& host, NodeId to);

 private:
  CatalogPart::Head head_;
  Bytes bytes_;
  std::size_t offset_ = 0;
};

// All parts at once, for a transfer that is rare.
void send_snapshot(Host& host, NodeId to, CatalogPart::Head head, const Catalog& catalog);

// Puts together what each peer sends. A first part replaces whatever that peer left unfinished.
class PartReceiver {
 public:
  struct Whole {
    Message message;
    Bytes payload;
  };

  std::optional<Whole> add(NodeId from, const CatalogPart& part, const Bytes& payload);
  // True if it had something unfinished from that peer.
  bool forget(NodeId peer) { return unfinished_.erase(peer) != 0; }

 private:
  std::map<NodeId, std::string> unfinished_;
};

}  // namespace trainline
