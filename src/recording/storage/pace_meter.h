#pragma once

#include <cstdint>

#include "base/time.h"
#include "protocol/storage_pace.h"

namespace trainline {

// Tells how fast a storage node's link and disk have lately been, while they had work.
// Whether that is slow is for the coordinator to say, which can compare the node with the others.
class PaceMeter {
 public:
  struct Queue {
    Duration busy{};  // Since the last sample. More than has passed counts as all of that.
    std::uint64_t done_bytes = 0;  // Since the node started.
    // Of a stage that does its work in batches. Their time counts only together with their bytes.
    std::uint64_t batched_bytes = 0;
  };

  // Call on each tick, with the time for which the last one asked to sleep. The wall clock is used
  // because it goes on while the process is paused.
  void sample(WallTime now, Duration asked, Queue link, Queue disk);
  [[nodiscard]] StoragePace pace() const;
  [[nodiscard]] double disk_busy_s() const { return disk_.all_busy_s; }

 private:
  // Sums in which the past counts ever less.
  struct Stage {
    double busy_s = 0;
    double bytes = 0;
    double all_busy_s = 0;  // In which it counts fully.
    std::uint64_t done_bytes = 0;
    double batch_s = 0;  // So far.
    double batched_bytes = 0;

    void add(double seconds, Queue queue);
    [[nodiscard]] double bytes_per_s() const;
  };

  WallTime sampled_{};
  Stage link_;
  Stage disk_;
  double paused_ = 0;  // The share of the time.
};

}  // namespace trainline
