#pragma once

#include <map>
#include <optional>

#include "protocol/node.h"

namespace trainline {

// The orders to free that a storage node has yet to carry out. Each rests on a reading of the
// archive, and counts only while that is recent. Its age goes by the hall's time as the control
// nodes tell it, so neither this node's clock nor a pause or a cut can make it seem newer.
class FreeingProofs {
 public:
  explicit FreeingProofs(Host& host) : host_(host) {}

  void on_beat(const ControlBeat& beat);
  // One that comes late is dropped: the node was away for it.
  void on_order(const FreeRange& order);
  // The order has been carried out.
  void forget(RangeKey range) { proved_at_.erase(range); }
  void clear() { proved_at_.clear(); }

  // Never too low. The greatest if the range has no order.
  [[nodiscard]] Duration age(RangeKey range) const;
  [[nodiscard]] bool may_free(RangeKey range) const;

 private:
  struct ToldTime {
    WallTime hall_time;  // At some moment between these two.
    WallTime asked;
    Instant heard;
  };

  [[nodiscard]] WallTime latest_hall_time() const;

  Host& host_;
  std::optional<ToldTime> told_;
  std::map<RangeKey, WallTime> proved_at_;  // Empty until it has been told the time.
};

}  // namespace trainline
