#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>

#include "storage/shelf.h"

namespace trainline {

// The flags that this process has raised on one disk (Shelf::raise_flags). Thread-safe.
//
// There are two kinds, since each shows through a mount that hides the other:
// - The files get a random time of change, within the next weeks. That takes no room, and shows
//   through a link that a file server follows for its clients.
// - Their folders get an empty file with a random name. Nobody has asked for that name before, so
//   no mount has it cached.
//
// Flags are not synced: none counts once its process has ended.
class FileFlags {
 public:
  using Paths = std::set<std::filesystem::path>;  // Of files, with no link in them.

  Shelf::Flags raise(RangeKey range, const Paths& files);
  // The files keep their times, since they are about to be removed or rewritten.
  void lower(RangeKey range);

  static bool shows_any(const Paths& files, const Shelf::Flags& flags);
  static bool is_a_flag(const std::filesystem::path& file);

 private:
  struct Flag {
    std::uint64_t name = 0;
    std::uint64_t time_ns = 0;
    std::set<std::filesystem::path> folders;
  };

  std::mutex mutex_;
  std::map<RangeKey, Flag> raised_;
};

}  // namespace trainline
