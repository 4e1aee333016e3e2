#include "device_server/settings_store.h"

#include <nlohmann/json.hpp>

#include "device_protocol/values.h"

namespace trainline::devices {
namespace {

constexpr std::int64_t kCommandsKept = 5'000'000;
constexpr std::size_t kCommandsPerAnswer = 2000;

constexpr int kFormat = 1;
constexpr const char* kSchema = R"(
  CREATE TABLE IF NOT EXISTS settings (device TEXT, property TEXT, json TEXT,
                                       PRIMARY KEY (device, property)) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS commands (device TEXT, time_ns INTEGER, who TEXT, what TEXT,
                                       status INTEGER, cause TEXT);
  CREATE INDEX IF NOT EXISTS commands_by_device ON commands (device, time_ns);
)";

}  // namespace

SettingsStore::SettingsStore(const std::filesystem::path& file)
    : database_(file, kFormat, kSchema) {}

std::map<std::string, SettingsStore::Values> SettingsStore::load() {
  const std::lock_guard lock(mutex_);
  std::map<std::string, Values> devices;
  database_.run("SELECT device, property, json FROM settings", {}, [&](const Database::Row& row) {
    if (auto value = value_from_json(nlohmann::json::parse(row.bytes(2), nullptr, false))) {
      devices[std::string(row.bytes(0))].emplace(row.bytes(1), std::move(*value));
    }
    return true;
  });
  return devices;
}

void SettingsStore::store(const std::string& device, const Values& values,
                          const std::optional<CommandRecord>& command) {
  const std::lock_guard lock(mutex_);
  database_.transaction([&] {
    for (const auto& [property, value] : values) {
      database_.run("REPLACE INTO settings VALUES (?, ?, ?)", {device, property, to_text(value)});
    }
    if (!command) return;
    database_.run("INSERT INTO commands VALUES (?, ?, ?, ?, ?, ?)",
                  {device, command->time.time_since_epoch().count(), command->who, command->what,
                   static_cast<std::int64_t>(command->status), command->cause});
    database_.run("DELETE FROM commands WHERE rowid = last_insert_rowid() - ?", {kCommandsKept});
  });
  unsynced_ = true;
}

void SettingsStore::sync() {
  if (unsynced_.exchange(false)) database_.sync();
}

History SettingsStore::commands(const HistoryQuery& query) {
  const std::lock_guard lock(mutex_);
  History history;
  database_.run(
      "SELECT time_ns, who, what, status, cause FROM commands "
      "WHERE device = ? AND time_ns BETWEEN ? AND ? ORDER BY time_ns",
      {query.device, query.from.time_since_epoch().count(), query.to.time_since_epoch().count()},
      [&](const Database::Row& row) {
        history.truncated = history.commands.size() == kCommandsPerAnswer;
        if (history.truncated) return false;
        history.commands.push_back({WallTime(Duration(row.integer(0))), std::string(row.bytes(1)),
                                    std::string(row.bytes(2)), static_cast<Status>(row.integer(3)),
                                    std::string(row.bytes(4))});
        return true;
      });
  return history;
}

}  // namespace trainline::devices
