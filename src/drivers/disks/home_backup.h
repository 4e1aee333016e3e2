#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <span>

#include "catalog/identity.h"
#include "files/disk_file.h"

// A node's disks each keep a copy of what its own folder knows: the catalog and the roll of disks.
// On one machine, every other copy of the catalog may be on the one disk that has data_dir.
namespace trainline {

// Copies to one disk. Thread-safe.
class HomeBackup {
 public:
  HomeBackup(std::filesystem::path home, std::filesystem::path folder)
      : home_(std::move(home)), folder_(std::move(folder)) {}

  // Copies the files that have changed, and returns their size. Blocks. A copy of the catalog
  // that is further than the new one stays.
  std::uint64_t renew(HallId hall);

 private:
  using Stamps = std::map<std::filesystem::path, FileStamp>;

  std::optional<std::string> read_if_changed(const std::filesystem::path& name,
                                             Stamps& stamps) const;
  void renew_catalog(const std::filesystem::path& path, const std::string& text);

  std::filesystem::path home_;
  std::filesystem::path folder_;
  std::mutex mutex_;  // Held while it copies.
  Stamps copied_;
  // The disk's copy of the catalog, and its last change.
  std::optional<std::pair<std::optional<FileStamp>, Watermark>> written_;
};

// Gives `home` the folders' copy of the catalog, if that knows more than its own. If it is blank,
// and at least half of them are this node's in one hall, it gets their label and roll too.
void restore_home(const std::filesystem::path& home, std::span<const std::filesystem::path> folders,
                  unsigned node);

}  // namespace trainline
