#pragma once

#include <deque>
#include <optional>
#include <unordered_map>

#include "device_protocol/messages.h"

namespace trainline::devices {

// The last two minutes of the properties that runs record, for control nodes that were not there to
// hear them. Past a limit of bytes, it keeps less. Free of sockets and clocks.
class RecentPast {
 public:
  void keep(const Change& latest);  // Its slot, from now on.
  [[nodiscard]] bool keeps(std::uint32_t slot) const { return readings_.contains(slot); }
  // Times must rise. With `vouched`, the value before it was known only up to then.
  void add(const Change& change, std::optional<WallTime> vouched);
  // The clock has gone back to `now`, so nothing is known of the time before.
  void begin_again(WallTime now);
  [[nodiscard]] History read(std::uint32_t slot, WallTime from, WallTime to) const;

 private:
  void append(std::uint32_t slot, Reading reading);

  std::unordered_map<std::uint32_t, std::deque<Reading>> readings_;  // By slot. None is empty.
  std::deque<std::pair<WallTime, std::uint32_t>> replacements_;  // Of each but a slot's last one.
  std::size_t bytes_ = 0;                                        // Of those.
};

}  // namespace trainline::devices
