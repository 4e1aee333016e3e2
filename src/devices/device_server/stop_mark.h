#pragma once

#include <mutex>
#include <string>

#include "device_server/settings_store.h"

namespace trainline::devices {

// When a server last took a stop, for any device. It is kept with the settings, so that a move
// which was held up on its way cannot outlive the stop by reaching the server's next life.
class StopMark {
 public:
  // The name under which the settings store keeps it. No device can have that name.
  static constexpr const char* kOwner = "*";

  // `stored` are the values under that name. `born` is the boot clock at uptime 0.
  StopMark(SettingsStore& settings, const SettingsStore::Values& stored, std::string boot_id,
           Instant born);

  // The uptime of the last stop before this life. It is 0 if that is not known, as after a reboot.
  [[nodiscard]] Duration before_start() const { return before_start_; }
  // Any thread may call this, before a stop is answered.
  void note_stop();

 private:
  SettingsStore& settings_;
  std::string boot_id_;
  Duration before_start_{};
  std::mutex mutex_;  // So that the stored time never falls.
};

}  // namespace trainline::devices
