#pragma once

#include <filesystem>
#include <mutex>
#include <optional>

#include "files/disk_file.h"
#include "storage/labels.h"

namespace trainline {

// The name of the label in a storage node's folder, and in each run's.
inline constexpr const char* kLabelName = "identity.json";

// A DiskLabel or RunLabel, kept as JSON so that people can read whose a folder is. Thread-safe.
template <class Label>
class LabelFile {
 public:
  struct Found {
    std::optional<Label> label;  // None if the file is absent or damaged.
    std::optional<FileStamp> stamp;
  };

  explicit LabelFile(const std::filesystem::path& folder) : path_(folder / kLabelName) {}

  // Reads the file only if it has changed. Throws if it has a later format.
  Found get();
  // In one step, and durably. An intact label is never replaced.
  void set(const Label& label);

 private:
  const std::filesystem::path path_;
  std::mutex reading_;
  std::mutex writing_;
  Found found_;
};

// A file of pieces names its hall and run at the end of its first page. Earlier releases left
// zeros there. This writes the name into a page in memory.
void mark_first_page(const Bytes& page, const RunLabel& owner);
// Whether the file's first page is intact there, and names this run.
bool names_run(const DiskFile& file, const RunLabel& owner);
// Whether the file's first page is intact there, and names another hall or run.
bool names_another_run(const DiskFile& file, const RunLabel& owner);
// The same, for a file that may be read-only.
bool names_another_run(const std::filesystem::path& file, const RunLabel& owner);

}  // namespace trainline
