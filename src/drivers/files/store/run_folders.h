#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/keys.h"
#include "files/disk_file.h"
#include "files/store/folder_index.h"
#include "files/store/label_file.h"

namespace trainline {

// A node's runs/rNNNN folders, any of which may vanish at any time. Thread-safe.
class RunFolders {
 public:
  explicit RunFolders(const std::filesystem::path& node_dir) : runs_(node_dir / "runs") {}

  [[nodiscard]] std::filesystem::path path(RunId run) const;
  // The ranges that any file is named after, in order. Reads only folders that have changed.
  std::vector<RangeKey> ranges();
  [[nodiscard]] std::vector<RangeKey> ranges_of(RunId run) const;
  // Opens no other range's file.
  [[nodiscard]] bool has(RangeKey range) const;
  // Those that have a folder, in order.
  [[nodiscard]] std::vector<RunId> runs() const;

  FolderIndex& index(RunId run);

  std::optional<RunLabel> label(RunId run) { return label_file(run).get().label; }
  void set_label(RunId run, const RunLabel& label);
  // Removes the label and the folder, unless the folder has any of the run's files.
  void remove(RunId run);

  // Makes the folders above it too. Syncs nothing.
  DiskFile create(RunId run, const std::string& name);
  // Makes the names in the run's folder, and the way to it, survive a power cut.
  void sync(RunId run);
  // The same for what an earlier process left, which may have died between a rename and its sync.
  void sync_once(RunId run);
  // After a file was removed. An empty folder goes too.
  void sync_removal(RunId run);

 private:
  struct Listing {
    std::optional<std::filesystem::file_time_type> modified;
    std::vector<RangeKey> ranges;
    std::map<RangeKey, FileStamp> proofs;  // Files that were opened, and are not a stranger's.
  };

  bool is_anchored(RunId run);
  LabelFile<RunLabel>& label_file(RunId run);

  std::filesystem::path runs_;
  std::mutex mutex_;
  std::set<RunId> anchored_;  // The folders above these have been synced since they were made.
  std::mutex listings_mutex_;
  std::map<RunId, Listing> listings_;
  std::mutex indexes_mutex_;
  std::map<RunId, FolderIndex> indexes_;
  std::mutex labels_mutex_;
  std::map<RunId, LabelFile<RunLabel>> labels_;
};

}  // namespace trainline
