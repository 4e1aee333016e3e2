#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "device_server/registry.h"
#include "device_server/settings_store.h"

namespace trainline::devices {

// Keeps a copy of a server's settings and locks in the registry, for when its disk is lost or
// replaced by an old one. No command waits for the copy.
//
// Values are copied in numbered rounds, and a round's number is on the disk before any of it is
// sent. So a copy with a higher number than the disk's is one that this disk has never had.
class SettingsCopy {
 public:
  SettingsCopy(const Config& config, std::string server, SettingsStore& settings);

  // Comes first, once the server holds its devices. Adds the copies that the disk has missed to the
  // store and to `stored`, unless `disk_wins`. If the registry is out of reach, it throws
  // std::runtime_error, and has changed nothing.
  void reconcile(std::map<std::string, SettingsStore::Values>& stored, bool disk_wins);
  // From any thread, as the value is given to the store.
  void note(const std::string& device, const std::string& property, const Value& value);
  // Syncs the store, and then has what was noted sent. For one thread.
  void sync();
  void stop() { thread_ = {}; }  // Tries once to send what is left.

 private:
  struct Copy {
    std::int64_t round = 0;
    std::string device;
    std::string property;
    Value value;
  };
  using Copies = std::map<std::string, Copy>;

  Copies read_all();
  void store(const std::string& device, const SettingsStore::Values& values);
  void send(const std::stop_token& stop);

  const std::string server_;
  SettingsStore& settings_;
  Registry registry_;  // For reconcile(), and then for the thread.
  std::size_t page_size_ = 1000;
  Copies unsynced_;  // For sync().

  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::int64_t round_ = 0;
  Copies found_;  // In the registry at the start, and not noted since.
  Copies noted_;
  Copies unsent_;
  std::jthread thread_;
};

}  // namespace trainline::devices
