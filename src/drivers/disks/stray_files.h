#pragma once

#include <condition_variable>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "disks/disk_owners.h"
#include "disks/disk_set.h"

namespace trainline {

// Goes by the names of the files, and blocks. Its disks are the view's members. If no other node
// has a file of the range on this node's disks, which is the rule, it lists no file at all.
RangeSpread spread_of(DiskSet& disks, const DiskSet::View& view, RangeKey range);

// Finds the ranges whose strays (disk_owners.h) can take their next step, which sealing them again
// sees to. It has a thread of its own, and no call blocks.
class StrayFiles {
 public:
  explicit StrayFiles(DiskSet& disks);

  // Whether its sealed strays should be copied, although they cannot yet be removed. The nodes do
  // that for the same few ranges at a time, so that it takes little room.
  bool may_double(RangeKey range);
  std::vector<RangeKey> take_due_ranges();
  void add_to(DisksReport& report);

 private:
  enum class Step : std::uint8_t { copy, move };
  struct Findings {
    std::optional<std::uint64_t> changes;  // Of the disks, when it looked.
    std::size_t ranges = 0;                // That have strays, all of them sealed.
    std::set<RangeKey> shared;
    std::set<RangeKey> doubled;
    std::map<RangeKey, Step> due;
  };

  void watch(const std::stop_token& stop);
  Findings look(const DiskSet::View& view);
  void take_in(Findings found);

  DiskSet& disks_;
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable_any stopped_;
  Findings found_;
  std::set<RangeKey> untold_;
  Instant repeat_at_{};
  Instant advanced_at_{};
  std::jthread watcher_;
};

}  // namespace trainline
