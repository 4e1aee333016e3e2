#pragma once

#include <atomic>
#include <cstdint>

#include "device_server/stores/settings_copy.h"
#include "device_server/stores/syncer.h"
#include "device_server/stores/write_queue.h"

namespace trainline::devices {

// Settings go on changing while the disk stalls or fails. This tells the registry so, and the
// server's next life then does not take what the disk has for the last values.
class DiskWatch {
 public:
  DiskWatch(WriteThread& writes, Syncer& syncer, SettingsCopy& copy)
      : writes_(writes), syncer_(syncer), copy_(copy) {}

  // From any thread, once the setting's write has been posted.
  void on_change() { changed_ = true; }
  // These two from one thread at a time.
  void on_tick(Instant now);
  void on_exit();

 private:
  void mark_changes();
  void report_if_late();

  WriteThread& writes_;
  Syncer& syncer_;
  SettingsCopy& copy_;
  std::atomic<bool> changed_ = false;
  std::int64_t marked_ = 0;
  std::int64_t reported_ = 0;
  std::atomic<std::int64_t> synced_ = 0;
  Instant due_{};
};

}  // namespace trainline::devices
