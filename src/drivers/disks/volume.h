#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>

#include "files/store/disk_shelf.h"
#include "files/store/label_file.h"

namespace trainline {

// A node's folder on one disk, from when it comes into use until it goes out. A disk that returns
// is a new Volume, which remembers nothing of its files.
struct Volume {
  Volume(std::size_t index, const std::filesystem::path& folder, std::optional<FileStamp> stamp)
      : disk(index), shelf(folder), label(folder / kLabelName), label_stamp(stamp) {}

  // False once the disk has been unmounted, emptied or replaced. Blocks.
  [[nodiscard]] bool is_in_place() const { return !label_stamp || stamp_of(label) == label_stamp; }

  // Where the host's other nodes have their folders too.
  [[nodiscard]] std::filesystem::path mount_folder() const {
    return label.parent_path().parent_path();
  }

  const std::size_t disk;  // Its place in the DiskSet.
  DiskShelf shelf;
  const std::filesystem::path label;
  const std::optional<FileStamp> label_stamp;  // None for the node's own folder.
  std::atomic<bool> is_out = false;
  std::atomic<unsigned> calls = 0;  // Under way, also those that nobody waits for any more.
};
using VolumePtr = std::shared_ptr<Volume>;

// The disk has gone out of use. The node's other disks are well.
class DiskOut : public Unrecognised {
 public:
  using Unrecognised::Unrecognised;
};

class DiskFull : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace trainline
