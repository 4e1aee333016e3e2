#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "files/store/label_file.h"

// Looking at a node's folder on one disk, DISK/NODE. Calls block, and throw if the disk fails.
namespace trainline {

// What the node expects to find.
struct Expectation {
  std::optional<HallId> hall;  // None until the node's own folder has a label.
  unsigned node = 0;
  bool may_label = false;
  std::optional<std::filesystem::path> mount_point;  // Of the last disk that was there.
  // Throws if the system's own settings show that the path's disk is yet to be mounted.
  std::function<void(const std::filesystem::path&)> require_mounted;
  std::function<void(const std::filesystem::path&)> keep_private;  // Is given the node's folders.
};

struct DiskSpace {
  std::uint64_t device = 0;
  std::uint64_t free_bytes = 0;
  std::uint64_t capacity_bytes = 0;
};

struct FolderSighting {
  enum class Kind : std::uint8_t {
    own,
    unclaimed,  // It may become the node's, but cannot yet.
    missing,
    foreign,
  };
  Kind kind{};
  std::string cause;  // Of the last two. It follows the disk's name in a sentence.
  DiskSpace space;
  // Of the node's own:
  DiskId disk{};
  FileStamp label_stamp;
  std::filesystem::path mount_point;
};

DiskId fresh_disk_id();

// Makes and labels the folder if it is new. An empty mount point is not.
FolderSighting inspect(const std::filesystem::path& folder, LabelFile<DiskLabel>& label,
                       const Expectation& expected);

// The path, or the nearest folder above it that exists. The next two tell of that.
std::filesystem::path nearest_existing(std::filesystem::path path);
DiskSpace space_at(const std::filesystem::path& path);
std::filesystem::path mount_point_of(const std::filesystem::path& path);

// Writes one page and syncs it. A disk that is merely full passes.
void probe(const std::filesystem::path& folder);

}  // namespace trainline
