#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "protocol/node.h"
#include "storage/catalog_guard.h"

namespace trainline {

// How a storage node gets leave to delete pieces that a range's placement gives to others.
//
// The catalog's word is not enough: it says what the nodes held once, and their disks may have been
// changed since. So the node asks every node of the placement. Each makes a repair pass, finds its
// whole share, reads its copies of the pieces in question, and then promises to keep them under
// that numbered placement. The asker deletes in a later pass, if the placement is still the same.
//
// Two nodes can never each delete on the other's word. A node makes one pass over a range at a
// time, under a placement whose number only rises, and it promises only its share and deletes only
// the rest. Its catalog mark is on disk before a promise leaves, so this holds across a restart.
class Handover {
 public:
  struct Asker {
    unsigned node = 0;
    KeepRequest request;
  };
  // What a repair pass starts with.
  struct Brief {
    std::vector<Asker> askers;
    std::optional<KeepRequest> promised;  // This node's own request, which all have granted.
  };

  // `queue` is to start a pass over the range.
  Handover(Host& host, const Catalog& catalog, CatalogGuard& guard,
           std::function<void(RangeKey)> queue)
      : host_(host), catalog_(catalog), guard_(guard), queue_(std::move(queue)) {}

  // True if the message was for the handover.
  bool on_message(NodeId from, const Message& message);
  void on_link(NodeId peer, bool up);
  // The node's folder has changed, so what it asked was about other files.
  void forget_own_requests() { asking_.clear(); }

  Brief begin_pass(RangeKey range);
  // After a pass that got through. `to_ask` names what the node still has to give up.
  void end_pass(RangeKey range, const std::vector<Asker>& to_promise,
                std::optional<KeepRequest> to_ask);

 private:
  struct Asking {
    KeepRequest request;
    StorageSet keepers;
    StorageSet promised;
  };

  void promise(const Asker& asker);
  void drop_outdated(RangeKey range);

  Host& host_;
  const Catalog& catalog_;
  CatalogGuard& guard_;
  std::function<void(RangeKey)> queue_;
  std::map<RangeKey, Asking> asking_;
  std::map<RangeKey, std::map<unsigned, KeepRequest>> asked_;  // Each node's newest request.
};

}  // namespace trainline
