#include "device_server/stores/settings_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include <charconv>
#include <cmath>

#include "base/archive.h"
#include "base/crc.h"
#include "device_protocol/values.h"
#include "device_server/commands/command_checks.h"

namespace trainline::devices {
namespace {

constexpr std::int64_t kCommandsKept = 5'000'000;
constexpr std::size_t kCommandsPerAnswer = 2000;

// The backlog is encoded field by field, so raise this with any change to Entry or CommandRecord.
constexpr int kFormat = 1;
constexpr const char* kSchema = R"(
  CREATE TABLE IF NOT EXISTS settings (device TEXT, property TEXT, json TEXT,
                                       PRIMARY KEY (device, property)) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS commands (device TEXT, time_ns INTEGER, who TEXT, what TEXT,
                                       status INTEGER, cause TEXT);
  CREATE INDEX IF NOT EXISTS commands_by_device ON commands (device, time_ns);
  CREATE TABLE IF NOT EXISTS taken (id INTEGER PRIMARY KEY, last_number INTEGER);
  CREATE TABLE IF NOT EXISTS checksum (id INTEGER PRIMARY KEY, last_number INTEGER, sum INTEGER);
)";

struct Entry {
  std::string device;
  std::map<std::string, std::string> texts;  // By property.
  std::optional<CommandRecord> command;
};

// JSON has no NaN or infinity, so a value with one is {"number": TEXT} or {"numbers": [TEXT]}.
std::string encode_value(const Value& value) {
  if (is_finite(value)) return to_text(value);
  nlohmann::json spelt;
  if (const auto* list = std::get_if<std::vector<double>>(&value)) {
    for (const double number : *list) spelt["numbers"].push_back(fmt::to_string(number));
  } else {
    spelt["number"] = fmt::to_string(std::get<double>(value));
  }
  return spelt.dump();
}

// What cannot be read is unknown.
Value decode_value(std::string_view text) {
  const auto json = nlohmann::json::parse(text, nullptr, false);
  const auto number_in = [](const nlohmann::json& spelt) {
    const std::string digits = spelt.is_string() ? spelt.get<std::string>() : "";
    double number = std::nan("");
    std::from_chars(digits.data(), digits.data() + digits.size(), number);
    return number;
  };
  if (json.contains("number")) return number_in(json["number"]);
  if (!json.contains("numbers")) return value_from_json(json).value_or(Value{});
  std::vector<double> numbers;
  for (const auto& spelt : json["numbers"]) numbers.push_back(number_in(spelt));
  return numbers;
}

// An applied command has a cause only if it took time, and the cause then says how far it has come.
bool is_end(const CommandRecord& command) {
  return command.status == Status::done && !command.cause.empty() &&
         command.cause != SettingsStore::kUnderway;
}

// SQLite has no checksums. The table's is the sum of its rows', so a row that is gone shows too.
std::int64_t checksum_of(std::string_view device, std::string_view property,
                         std::string_view text) {
  std::uint32_t crc = 0;
  for (const std::string_view part : {device, property, text}) {
    crc = crc32c(std::as_bytes(std::span(part)), crc);
  }
  return crc;
}

// Releases up to 0.5.0 stored none, so what they wrote last passes as it is.
std::int64_t checked_sum(Database& database, const std::filesystem::path& file) {
  std::int64_t sum = 0;
  database.run("SELECT device, property, json FROM settings", {}, [&](const Database::Row& row) {
    sum += checksum_of(row.bytes(0), row.bytes(1), row.bytes(2));
    return true;
  });
  database.run("SELECT sum FROM checksum NATURAL JOIN taken", {}, [&](const Database::Row& row) {
    if (row.integer(0) == sum) return false;
    throw Database::Damaged(file.string() + ": its settings do not match their checksum");
  });
  return sum;
}

void insert(Database& database, const Entry& entry, std::int64_t& checksum) {
  const auto& [device, texts, command] = entry;
  for (const auto& [property, text] : texts) {
    database.run("SELECT device, property, json FROM settings WHERE device = ? AND property = ?",
                 {device, property}, [&](const Database::Row& old) {
                   checksum -= checksum_of(old.bytes(0), old.bytes(1), old.bytes(2));
                   return false;
                 });
    database.run("REPLACE INTO settings VALUES (?, ?, ?)", {device, property, text});
    checksum += checksum_of(device, property, text);
  }
  if (!command) return;
  if (is_end(*command)) {
    return database.run(
        "UPDATE commands SET cause = ? WHERE device = ? AND time_ns = ? AND cause = ?",
        {command->cause, device, command->time.time_since_epoch().count(),
         std::string_view(SettingsStore::kUnderway)});
  }
  database.run("INSERT INTO commands VALUES (?, ?, ?, ?, ?, ?)",
               {device, command->time.time_since_epoch().count(), command->who, command->what,
                static_cast<std::int64_t>(command->status), command->cause});
  database.run("DELETE FROM commands WHERE rowid = last_insert_rowid() - ?", {kCommandsKept});
}

// A command is stored as its driver returns, and others may have been refused meanwhile.
void put_last_before_later_refusals(std::vector<CommandRecord>& commands) {
  for (std::size_t at = commands.size() - 1; at != 0; --at) {
    CommandRecord& before = commands[at - 1];
    if (before.status != Status::refused || before.time <= commands[at].time) return;
    std::swap(before, commands[at]);
  }
}

std::int64_t number_from(Database& database, const char* query) {
  std::int64_t number = 0;
  database.run(query, {}, [&](const Database::Row& row) {
    number = row.integer(0);
    return false;
  });
  return number;
}

}  // namespace

SettingsStore::SettingsStore(const std::filesystem::path& file)
    : database_(file, kFormat, kSchema),
      checksum_(checked_sum(database_, file)),
      backlog_(file.string() + "-backlog", number_from(database_, "SELECT last_number FROM taken"),
               std::bind_front(&SettingsStore::take, this)),
      inherited_through_(number_from(database_, "SELECT coalesce(max(rowid), 0) FROM commands")) {}

bool SettingsStore::set_aside_if_damaged(const std::filesystem::path& file) {
  try {
    SettingsStore(file).load();
    return false;
  } catch (const Database::Damaged& error) {
    const std::string aside = file.string() + ".damaged";
    spdlog::error("{}; it becomes {}", error.what(), aside);
    // First, since its entries would make a new file seem up to date.
    for (const char* half : {"-backlog-0", "-backlog-1"}) {
      if (std::filesystem::exists(file.string() + half)) {
        std::filesystem::rename(file.string() + half, aside + half);
      }
    }
    Database::rename(file, aside);
    return true;
  }
}

std::map<std::string, SettingsStore::Values> SettingsStore::load() {
  const auto lock = up_to_date();
  std::map<std::string, Values> devices;
  database_.run("SELECT device, property, json FROM settings", {}, [&](const Database::Row& row) {
    devices[std::string(row.bytes(0))].emplace(row.bytes(1), decode_value(row.bytes(2)));
    return true;
  });
  return devices;
}

void SettingsStore::store(const std::string& device, const Values& values,
                          const std::optional<CommandRecord>& command) {
  Entry entry{device, {}, command};
  for (const auto& [property, value] : values) entry.texts.emplace(property, encode_value(value));
  backlog_.add(to_archive(entry));
}

void SettingsStore::store_end(const std::string& device, CommandRecord command,
                              const Outcome& end) {
  command.cause = completion_name(end.completion);
  if (!end.cause.empty()) command.cause += ": " + end.cause;
  store(device, {}, command);
}

void SettingsStore::sync() {
  const auto lock = up_to_date();
  if (std::exchange(unsynced_, false)) database_.sync();
}

std::unique_lock<std::mutex> SettingsStore::up_to_date() {
  std::unique_lock lock(mutex_);
  backlog_.drain(std::bind_front(&SettingsStore::take, this));
  return lock;
}

void SettingsStore::take(const Backlog::Entries& entries) {
  std::int64_t checksum = checksum_;
  database_.transaction([&] {
    for (const auto& [number, bytes] : entries) {
      if (const auto entry = from_archive<Entry>(bytes)) insert(database_, *entry, checksum);
    }
    database_.run("REPLACE INTO taken VALUES (0, ?)", {entries.rbegin()->first});
    database_.run("REPLACE INTO checksum VALUES (0, ?, ?)", {entries.rbegin()->first, checksum});
  });
  checksum_ = checksum;
  unsynced_ = true;
}

bool SettingsStore::was_left_unreached(const std::string& device, const std::string& property,
                                       const Value& value) {
  Command write{.verb = Command::Verb::set, .name = property};
  const std::string of_any_value = summarise(write) + ' ';
  write.arguments = {value};
  bool unreached = false;
  const auto lock = up_to_date();
  database_.run(
      "SELECT what, cause FROM commands WHERE device = ? AND instr(what, ?) = 1 "
      "AND status IN (?, ?) ORDER BY time_ns DESC LIMIT 1",
      {device, of_any_value, static_cast<std::int64_t>(Status::done),
       static_cast<std::int64_t>(Status::unknown)},
      [&](const Database::Row& row) {
        unreached = row.bytes(0) == summarise(write) && !row.bytes(1).empty() &&
                    row.bytes(1) != completion_name(Completion::finished);
        return false;
      });
  return unreached;
}

History SettingsStore::commands(const HistoryQuery& query) {
  const auto lock = up_to_date();
  History history;
  database_.run(
      "SELECT time_ns, who, what, status, cause, rowid FROM commands "
      "WHERE rowid IN (SELECT rowid FROM commands WHERE device = ? AND time_ns BETWEEN ? AND ? "
      "AND +rowid > ? ORDER BY +rowid LIMIT ?) ORDER BY rowid",
      {query.device, query.from.time_since_epoch().count(), query.to.time_since_epoch().count(),
       query.after.value_or(Bookmark{}).row, std::int64_t{kCommandsPerAnswer + 1}},
      [&](const Database::Row& row) {
        history.truncated = history.commands.size() == kCommandsPerAnswer;
        if (history.truncated) return false;
        history.end.row = row.integer(5);
        history.commands.push_back({WallTime(Duration(row.integer(0))), std::string(row.bytes(1)),
                                    std::string(row.bytes(2)), static_cast<Status>(row.integer(3)),
                                    std::string(row.bytes(4))});
        if (row.bytes(4) == kUnderway && row.integer(5) <= inherited_through_) {
          history.commands.back().cause = "unknown: its server restarted before it ended";
        }
        put_last_before_later_refusals(history.commands);
        return true;
      });
  return history;
}

}  // namespace trainline::devices
