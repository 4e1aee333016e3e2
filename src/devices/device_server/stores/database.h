#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <initializer_list>
#include <map>
#include <memory>
#include <span>
#include <stdexcept>
#include <string_view>
#include <variant>

struct sqlite3;
struct sqlite3_stmt;

namespace trainline::devices {

// An SQLite file in WAL mode, for one thread at a time. A commit survives the process at once, and
// a power cut after sync(). Methods throw std::runtime_error.
class Database {
 public:
  using Parameter = std::variant<std::int64_t, std::string_view, std::span<const std::byte>>;

  class Damaged : public std::runtime_error {
   public:
    using std::runtime_error::runtime_error;
  };

  class Row {
   public:
    explicit Row(sqlite3_stmt* statement) : statement_(statement) {}
    [[nodiscard]] std::int64_t integer(int column) const;
    [[nodiscard]] std::string_view bytes(int column) const;

   private:
    sqlite3_stmt* statement_;
  };

  // Refuses, and leaves as it is, a file whose format is not `format`. A new one has no mark.
  Database(std::filesystem::path file, int format, const char* schema);

  // Renames a file that is not open, with its log, in place of any that had the new name.
  static void rename(const std::filesystem::path& file, const std::filesystem::path& to);

  // `sql` must be a literal. `visit` returns whether it wants more rows.
  void run(const char* sql, std::initializer_list<Parameter> parameters = {},
           const std::function<bool(const Row&)>& visit = {});
  void transaction(const std::function<void()>& body);
  // Any thread may call this at any time, and it delays no other call.
  void sync() const;

 private:
  struct Closer {
    void operator()(sqlite3* handle) const;
    void operator()(sqlite3_stmt* statement) const;
  };

  void require(bool succeeded) const;

  std::filesystem::path file_;
  std::unique_ptr<sqlite3, Closer> handle_;
  std::map<const char*, std::unique_ptr<sqlite3_stmt, Closer>> statements_;
};

}  // namespace trainline::devices
