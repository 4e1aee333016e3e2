#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "protocol/storage_pace.h"

namespace trainline {

// How long the builders' pieces have lately waited for one storage node.
class WaitHistory {
 public:
  // A mean is taken over the newest reports that span both this time and this many pieces.
  struct Window {
    Duration time{};
    unsigned pieces = 0;
  };

  void add(Instant now, unsigned builder, Waits waits);
  void clear() { entries_.clear(); }

  // Leaves out the builder that waited longest, if there are several: the fault may be its own.
  // Nothing if too few pieces have been timed.
  [[nodiscard]] std::optional<Duration> mean(Instant now, Window window) const;

 private:
  struct Entry {
    Instant at;
    unsigned builder = 0;
    Waits waits;
  };
  std::deque<Entry> entries_;  // Oldest first.
};

}  // namespace trainline
