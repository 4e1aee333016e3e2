#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>

#include "catalog/keys.h"

namespace trainline {

// The flags that this process has raised on one disk (Shelf::raise_flags). Thread-safe.
//
// Only a name is looked up, and one that nobody has asked for before, so no mount has it cached.
// Flags are not synced: none counts once its process has ended.
class FolderFlags {
 public:
  using Folders = std::set<std::filesystem::path>;

  std::uint64_t raise(RangeKey range, const Folders& folders);
  void lower(RangeKey range);

  static bool is_in(const Folders& folders, std::uint64_t flag);
  static bool is_a_flag(const std::filesystem::path& file);

 private:
  struct Flag {
    std::uint64_t number = 0;
    Folders folders;
  };

  std::mutex mutex_;
  std::map<RangeKey, Flag> raised_;
};

}  // namespace trainline
