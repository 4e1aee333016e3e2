#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "device_server/stores/depot_link.h"

namespace trainline::devices {

// A server that has lost its disk starts without the depots that do not answer, since they may
// never. One of them can have the only copy of a value, so this goes on asking them.
class LateDepots {
 public:
  using Silent = std::map<std::int64_t, std::set<unsigned>>;  // Control nodes, by life.
  // On its thread. `is_last` once all have answered.
  using Found =
      std::function<void(std::int64_t life, std::vector<DepotEntry> entries, bool is_last)>;

  LateDepots(DepotLink& depots, Silent silent, Found found);

  // For people. Empty once all have answered.
  [[nodiscard]] std::string silent_names() const;

 private:
  void ask(const std::stop_token& stop, const Found& found);

  DepotLink& depots_;
  mutable std::mutex mutex_;
  Silent silent_;  // Only the thread changes it.
  std::jthread thread_;
};

}  // namespace trainline::devices
