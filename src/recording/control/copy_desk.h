#pragma once

#include <map>

#include "control/hall_view.h"

namespace trainline {

// Tells a client once the storage nodes' copies of the catalog have a change, which then outlasts
// the loss of all control nodes' disks. A storage node that is down or failing is not waited for.
class CopyDesk {
 public:
  CopyDesk(Host& host, const HallView& view) : host_(host), view_(view) {}

  // True if the message was for it.
  bool on_message(NodeId from, const Message& message);
  void on_tick();

 private:
  struct Request {
    NodeId client;
    Instant received;
    StorageSet copied;
    StorageSet unable;
  };

  [[nodiscard]] bool is_met(const Request& request) const;

  Host& host_;
  const HallView& view_;
  std::map<std::uint64_t, Request> requests_;
};

}  // namespace trainline
