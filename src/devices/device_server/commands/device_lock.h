#pragma once

#include <optional>
#include <string>

#include "device_server/stores/settings_store.h"

namespace trainline::devices {

// One device's lock. Free of threads, disks and clocks.
//
// It lasts by its server's uptime. Across a restart only wall clocks can tell, and a clock that is
// ahead looks like a long downtime. So such a lock has ended for a command only if it has by the
// sender's clock too.
class DeviceLock {
 public:
  using Values = SettingsStore::Values;
  struct Now {
    Duration uptime{};
    WallTime wall{};
  };

  DeviceLock() = default;
  DeviceLock(const Values& stored, Now now);

  [[nodiscard]] const std::string& holder() const { return holder_; }  // Empty if there is none.
  [[nodiscard]] Duration until() const { return until_; }              // An uptime.

  // These return what must be stored.
  Values before(const Command& command, Now now);
  Values obey(const Command& lock_or_unlock, Now now);
  Values end_if_due(Duration uptime);

 private:
  struct Stored {
    std::string holder;
    double end = 0;             // Unix seconds by the server's clock,
    double end_for_client = 0;  // and by that of the client that took it.
  };

  std::string holder_;
  Duration until_{};
  std::optional<Stored> doubtful_;  // It had ended by the server's clock as that started.
};

}  // namespace trainline::devices
