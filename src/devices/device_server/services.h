#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <string>

#include "device_server/commands/applied_log.h"
#include "device_server/commands/command_gate.h"
#include "device_server/executor.h"
#include "device_server/publishing/publisher_thread.h"
#include "device_server/stores/disk_watch.h"
#include "device_server/stores/settings_copy.h"
#include "device_server/stores/stop_mark.h"
#include "device_server/stores/syncer.h"
#include "device_server/stores/write_queue.h"

namespace trainline::devices {

// What a server lends its devices.
struct Services {
  PublisherThread& publisher_thread;
  Executor& executor;
  SettingsStore& settings;
  SettingsCopy& settings_copy;
  Syncer& syncer;  // Of the settings.
  StopMark& stop_mark;
  AppliedLog& applied_log;
  WriteThread& write_thread;
  DiskWatch& disk_watch;
  std::atomic<std::size_t>& held_back;  // Counts the devices whose drivers wait for their settings.
  std::function<Duration()> uptime;
  std::function<void(const CommandGate::Ticket&, Outcome)> settle;
  std::function<void(const std::string&)> on_disk_failure;
};

}  // namespace trainline::devices
