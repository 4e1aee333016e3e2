#pragma once

#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace trainline {

// How much longer than on a fast link an answer may take, because messages wait in the network's
// queues. Whatever takes a silence for a fault waits this much longer (journal/lag.md).
//
// It follows the round trips that TCP has timed. A peer's kernel answers also while its process is
// paused or busy, so those do not lengthen it, and on fast links it is zero.
class LinkLag {
 public:
  // Whether the peer's round trip should be noted again.
  [[nodiscard]] bool is_due(NodeId peer, Instant now) const;
  // `mean` and `deviation` are TCP's estimates.
  void note(NodeId peer, Duration mean, Duration deviation, Instant now);

  // That of most peers, which shows the queues of this node's own link.
  [[nodiscard]] Duration usual(Instant now) const { return usual_.at(now); }
  // No less than that, since a peer's latest round trip may be the one that has not ended.
  [[nodiscard]] Duration of(NodeId peer, Instant now) const;

 private:
  // Queues come and go with the trains, so the worst is remembered, and fades.
  struct Peak {
    Duration lag{};
    Instant seen{};

    [[nodiscard]] Duration at(Instant now) const;
  };

  std::map<NodeId, Peak> peers_;
  Peak usual_;
};

}  // namespace trainline
