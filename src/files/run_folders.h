#pragma once

#include <filesystem>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "catalog/keys.h"
#include "files/disk_file.h"

namespace trainline {

// A node's runs/rNNNN folders, any of which may vanish at any time. Thread-safe.
class RunFolders {
 public:
  explicit RunFolders(const std::filesystem::path& node_dir) : runs_(node_dir / "runs") {}

  [[nodiscard]] std::filesystem::path path(RunId run) const;
  // The ranges that any file is named after, in order.
  [[nodiscard]] std::vector<RangeKey> ranges() const;

  // Makes the folders above it too. Syncs nothing.
  DiskFile create(RunId run, const std::string& name);
  // Makes the names in the run's folder, and the way to it, survive a power cut.
  void sync(RunId run);
  // The same for what an earlier process left, which may have died between a rename and its sync.
  void sync_once(RunId run);
  // After a file was removed. An empty folder goes too.
  void sync_removal(RunId run);

 private:
  bool is_anchored(RunId run);

  std::filesystem::path runs_;
  std::mutex mutex_;
  std::set<RunId> anchored_;  // The folders above these have been synced since they were made.
};

}  // namespace trainline
