#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "device_server/stores/depot_link.h"
#include "device_server/stores/settings_store.h"

namespace trainline::devices {

// Values that overtake a stalled disk on their way to the depots, so that they outlive the process.
// They can have no round of SettingsCopy, which is on the disk first. Each deposit has a number
// instead, which the device writes along with those values as KeptValues::kWrittenThrough. The next
// life takes the values whose number its disk lacks.
class Overtakers {
 public:
  using Values = SettingsStore::Values;

  Overtakers(DepotLink& depots, std::int64_t life_id) : depots_(depots), life_id_(life_id) {}

  // Numbers go on from the life's first round.
  void begin(std::int64_t round) { number_ = round; }
  // From any thread. Waits a moment for a depot, unless the depots have stalled too.
  void deposit(const std::string& device, const std::function<Values(std::int64_t)>& numbered);

  // Takes those of its kind out of `entries`.
  static std::vector<DepotEntry> extract(std::vector<DepotEntry>& entries);
  // What `stored` lacks of them, by device.
  static std::map<std::string, Values> missed_by(const std::map<std::string, Values>& stored,
                                                 std::vector<DepotEntry> entries);

 private:
  DepotLink& depots_;
  const std::int64_t life_id_;
  std::mutex mutex_;  // Numbers rise in the order of the values.
  std::int64_t number_ = 0;
  // Its callbacks may outlive this.
  std::shared_ptr<std::atomic<bool>> depots_are_late_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace trainline::devices
