#pragma once

#include <functional>
#include <mutex>
#include <string>

#include "device_server/ownership/registry.h"
#include "device_server/stores/settings_store.h"
#include "device_server/stores/write_queue.h"

namespace trainline::devices {

// When a server last took a stop, for any device. It is kept with the settings, so that a move
// which was held up on its way cannot outlive the stop by reaching the server's next life.
// While the disk stalls, the registry keeps it.
class StopMark {
 public:
  // The name under which the settings store keeps it. No device can have that name.
  static constexpr const char* kOwner = "*";

  // `stored` are the values under that name. `born` is the boot clock at uptime 0.
  StopMark(const Config& config, const std::string& server, SettingsStore& settings,
           const SettingsStore::Values& stored, std::string boot_id, Instant born);

  // Before the first command. Throws std::runtime_error if the registry is out of reach.
  void reconcile();
  // The uptime of the last stop before this life. It is 0 if that is not known, as after a reboot.
  [[nodiscard]] Duration before_start() const { return before_start_; }
  // Any thread may call this, before a stop is answered.
  void note_stop();
  // Returns what to call once the disk has a stop's mark. `answer` runs once: then, or when the
  // registry has the mark instead.
  std::function<void()> answer_when_kept(std::function<void()> answer);
  void drain() { detour_.drain(); }

 private:
  bool put_in_registry();

  SettingsStore& settings_;
  std::string boot_id_;
  Instant born_;
  std::string name_in_registry_;
  Registry registry_;
  Duration before_start_{};
  std::mutex mutex_;  // So that the stored time never falls.
  WriteThread detour_;
};

}  // namespace trainline::devices
