#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/ids.h"

namespace trainline {

// Drawn at random by `trainline archive init`, and kept in the archive's label.
enum class ArchiveId : std::uint64_t {};
// Drawn at random for each export. ExportId{} means none.
enum class ExportId : std::uint64_t {};

// A copy of a run that the storage nodes write to a shared folder.
struct Export {
  // Stored: add only at the end.
  enum class State : std::uint8_t {
    writing,
    complete,
    partial,  // It lacks trains that the hall has freed or lost, and nothing more can be written.
  };
  struct Range {
    ModuleSet written;      // Their files have been fsynced, and read back past the cache.
    bool listed = false;    // All of them have, and the folder's manifest names them.
    bool has_gaps = false;  // Some lack pieces that are destroyed, so it will not be listed.
  };

  ExportId id{};
  std::string folder;
  ArchiveId archive{};  // None if an operator chose the folder. Nothing is then freed for it.
  State state = State::writing;
  std::map<std::uint32_t, Range> ranges;
  // Where its archive was seen before. The present one may be a copy of that, which lacks files.
  std::set<std::string> former_folders;

  [[nodiscard]] Range range(std::uint32_t index) const {
    const auto found = ranges.find(index);
    return found == ranges.end() ? Range{} : found->second;
  }
};

}  // namespace trainline
