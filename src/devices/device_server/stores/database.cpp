#include "device_server/stores/database.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sqlite3.h>
#include <unistd.h>

#include <system_error>

#include "base/descriptor.h"
#include "base/overloaded.h"

namespace trainline::devices {

void Database::Closer::operator()(sqlite3* handle) const { sqlite3_close(handle); }
void Database::Closer::operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }

std::int64_t Database::Row::integer(int column) const {
  return sqlite3_column_int64(statement_, column);
}

std::string_view Database::Row::bytes(int column) const {
  const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_, column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_, column))};
}

Database::Database(std::filesystem::path file, int format, const char* schema)
    : file_(std::move(file)) {
  sqlite3* handle = nullptr;
  const int status = sqlite3_open(file_.c_str(), &handle);
  handle_.reset(handle);
  require(status == SQLITE_OK);
  std::int64_t found = 0;
  run("PRAGMA user_version", {}, [&](const Row& row) {
    found = row.integer(0);
    return false;
  });
  if (found != 0 && found != format) {
    throw std::runtime_error(fmt::format(
        "{} is in format {}, but this release reads format {}; use the release that wrote it",
        file_.string(), found, format));
  }
  const std::string mark = fmt::format("PRAGMA user_version = {};", format);
  // A checkpoint makes one commit wait for the disk, so they are rare.
  constexpr const char* kPragmas =
      "PRAGMA synchronous = NORMAL; PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 8000;";
  for (const char* sql : {kPragmas, mark.c_str(), schema}) {
    require(sqlite3_exec(handle, sql, nullptr, nullptr, nullptr) == SQLITE_OK);
  }
}

void Database::require(bool succeeded) const {
  if (succeeded) return;
  const std::string cause = file_.string() + ": " + sqlite3_errmsg(handle_.get());
  const int code = sqlite3_errcode(handle_.get());
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB) throw Damaged(cause);
  throw std::runtime_error(cause);
}

void Database::rename(const std::filesystem::path& file, const std::filesystem::path& to) {
  for (const char* suffix : {"-shm", "-wal", ""}) {
    std::filesystem::remove(to.string() + suffix);
    if (std::filesystem::exists(file.string() + suffix)) {
      std::filesystem::rename(file.string() + suffix, to.string() + suffix);
    }
  }
}

void Database::run(const char* sql, std::initializer_list<Parameter> parameters,
                   const std::function<bool(const Row&)>& visit) {
  auto& cached = statements_[sql];
  if (!cached) {
    sqlite3_stmt* prepared = nullptr;
    require(sqlite3_prepare_v2(handle_.get(), sql, -1, &prepared, nullptr) == SQLITE_OK);
    cached.reset(prepared);
  }
  const std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> in_use(cached.get(), sqlite3_reset);
  sqlite3_stmt* statement = in_use.get();
  int at = 0;
  const Overloaded bind{
      [&](std::int64_t number) { return sqlite3_bind_int64(statement, ++at, number); },
      [&](std::string_view text) {
        return sqlite3_bind_text64(statement, ++at, text.empty() ? "" : text.data(), text.size(),
                                   SQLITE_STATIC, SQLITE_UTF8);
      },
      [&](std::span<const std::byte> blob) {
        return sqlite3_bind_blob64(statement, ++at, blob.data(), blob.size(), SQLITE_STATIC);
      }};
  for (const Parameter& parameter : parameters) require(std::visit(bind, parameter) == SQLITE_OK);
  int status = SQLITE_OK;
  do {
    status = sqlite3_step(statement);
  } while (status == SQLITE_ROW && (!visit || visit(Row(statement))));
  require(status == SQLITE_ROW || status == SQLITE_DONE);
}

void Database::transaction(const std::function<void()>& body) {
  run("BEGIN");
  try {
    body();
    run("COMMIT");
  } catch (...) {
    sqlite3_exec(handle_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    throw;
  }
}

// SQLite keeps no POSIX lock on the WAL file, so closing this descriptor releases none.
void Database::sync() const {
  const std::string log = file_.string() + "-wal";
  const Descriptor descriptor(open(log.c_str(), O_WRONLY | O_CLOEXEC), log.c_str());
  if (fdatasync(descriptor.get()) != 0)
    throw std::system_error(errno, std::generic_category(), log);
}

}  // namespace trainline::devices
