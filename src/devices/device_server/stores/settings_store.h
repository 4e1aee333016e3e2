#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "device_protocol/messages.h"
#include "device_server/stores/backlog.h"
#include "device_server/stores/database.h"

namespace trainline::devices {

// What a server's devices must find again after a restart, and who commanded what.
// Any thread may call it. Methods throw std::runtime_error if the disk fails.
class SettingsStore {
 public:
  using Values = std::map<std::string, Value>;  // By property.

  static constexpr const char* kUnderway = "underway";

  // Throws Database::Damaged if the settings are not those that were stored.
  explicit SettingsStore(const std::filesystem::path& file);
  // If the file is too damaged to start from, renames it and its backlog, and returns true.
  static bool set_aside_if_damaged(const std::filesystem::path& file);

  std::map<std::string, Values> load();  // By device.
  // Both or neither. They survive the process at once, and a power cut after the next sync().
  // Only this call never waits for the disk, as any commit of SQLite's may.
  void store(const std::string& device, const Values& values,
             const std::optional<CommandRecord>& command);
  // Notes how a command ended that was stored with the cause kUnderway. It survives as store()
  // does.
  void store_end(const std::string& device, CommandRecord command, const Outcome& end);
  void sync();

  History commands(const HistoryQuery& query);
  // Whether the property's last write that may have been applied was of this value, and did not
  // finish.
  bool was_left_unreached(const std::string& device, const std::string& property,
                          const Value& value);

 private:
  [[nodiscard]] std::unique_lock<std::mutex> up_to_date();
  void take(const Backlog::Entries& entries);

  std::mutex mutex_;
  Database database_;
  bool unsynced_ = false;
  std::int64_t checksum_;  // Of the table of settings.
  Backlog backlog_;
  std::int64_t inherited_through_;  // The last command's row that an earlier process stored.
};

}  // namespace trainline::devices
