#pragma once

#include "base/time.h"
#include "protocol/storage_pace.h"

namespace trainline {

// How many bytes a second a storage node can take. Its own figure is exact only while pieces queue
// for it. Otherwise its link also waits for busy builders, and seems hardly faster than its share.
class SpeedEstimate {
 public:
  void follow(const StoragePace& pace, bool has_queue, Duration passed);

  // What it has shown that it can take.
  [[nodiscard]] double shown() const;
  // A node that has had no queue for long has no reason to be slower than the `usual` one,
  [[nodiscard]] double cautious(double usual) const;
  // and is probably faster than either has shown.
  [[nodiscard]] double hopeful(double usual) const;

 private:
  double s_per_byte_ = 0;  // Its own figure, smoothed.
  double peak_ = 0;        // Of what it has taken in. It fades.
  double doubt_ = 1;       // 0 while it has a queue.
};

}  // namespace trainline
