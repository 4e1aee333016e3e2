#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "storage/labels.h"

namespace trainline {

// Every disk that may have some of a node's files. It is kept in the node's own folder, and is how
// the node tells a missing disk from a new one, and finds one that the configuration has dropped.
struct DiskRoll {
  static constexpr const char* kName = "disks.json";

  struct Entry {
    DiskId disk{};
    std::filesystem::path folder;  // DISK/NODE, where it was last seen.
    std::filesystem::path mount_point;
    std::optional<WallTime> missing_since;
    // Only a release that did not note `home` has used it, so this roll may be a copy of its own.
    bool is_inherited = false;
    bool is_unused = false;  // It is another node's, and has none of this node's files.
    bool operator==(const Entry&) const = default;
  };
  std::vector<Entry> entries;  // The one that came last is last.
  std::filesystem::path home;  // The node's own folder. Empty from releases up to 0.3.1.

  // Empty if there is none, or if it is damaged.
  static DiskRoll read(const std::filesystem::path& node_dir);
  void write(const std::filesystem::path& node_dir) const;

  void note_present(Entry entry);
  // All but these are missing, from `now` on unless they were already.
  void note_missing_except(const std::vector<DiskId>& present, WallTime now);
  void note_unused(DiskId disk, bool is_unused);
  void forget(DiskId disk);

  // Of the last disk that was there.
  [[nodiscard]] std::optional<std::filesystem::path> mount_point_of(
      const std::filesystem::path& folder) const;
  [[nodiscard]] bool is_inherited(const std::filesystem::path& folder) const;
  [[nodiscard]] bool is_unused(const std::filesystem::path& folder) const;
  // When the last went of the missing disks that may have its files.
  [[nodiscard]] WallTime lacks_until() const;
  bool operator==(const DiskRoll&) const = default;
};

}  // namespace trainline
