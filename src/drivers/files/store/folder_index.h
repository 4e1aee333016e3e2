#pragma once

#include <chrono>
#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "catalog/keys.h"
#include "files/disk_file.h"

namespace trainline {

// Finds a range's files in a run's folder, at a cost that does not grow with the run. Thread-safe.
//
// A small folder is read each time. Of a large one it keeps a list, to which the node adds the
// files that it makes. It reads the folder again once that has changed, but for only a hundredth of
// the time. So while the node itself keeps changing a large folder, it is late in finding a file
// that somebody else has put there. It may also name a file that has gone.
class FolderIndex {
 public:
  FolderIndex(std::filesystem::path folder, RunId run) : folder_(std::move(folder)), run_(run) {}

  // Once for each name. Throws if the folder is there but cannot be read.
  std::multiset<FileKey> files_of(RangeKey range);
  // Call once this process has given the file a name.
  void note(FileKey file);

 private:
  using Clock = std::chrono::steady_clock;

  struct Reading {
    std::vector<FileKey> files;  // In order, and once for each name.
    FileStamp folder;
    bool was_quiet = false;  // No change can have come later and left the same stamp.
    Clock::time_point affordable_at;
  };

  [[nodiscard]] std::vector<FileKey> read(std::optional<std::uint32_t> only_range) const;
  [[nodiscard]] bool is_outdated(const FileStamp& now) const;
  void read_again(const FileStamp& stamp);
  void forget();

  const std::filesystem::path folder_;
  const RunId run_;
  std::mutex reading_mutex_;
  std::optional<Reading> reading_;
  std::mutex noted_mutex_;                  // A write never waits for a reading.
  std::optional<std::set<FileKey>> noted_;  // Since the last reading began, if there was one.
};

// Changes that are this close together can leave a folder with the same time of change.
inline constexpr std::chrono::seconds kCoarsestFileTime{2};

// A folder that is absent has no entries.
std::filesystem::directory_iterator entries_of(const std::filesystem::path& folder);

}  // namespace trainline
