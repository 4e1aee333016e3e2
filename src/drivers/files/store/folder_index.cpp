#include "files/store/folder_index.h"

#include <sys/stat.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "files/names.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

// File systems give a folder a size of 1 to 60 for each name.
constexpr std::uint64_t kLargestSmallFolder = 8 << 10;
constexpr int kRestPerReading = 100;

// All zero if there is none.
FileStamp stamp_of_folder(const fs::path& folder) {
  struct stat status {};
  if (::stat(folder.c_str(), &status) != 0) {
    if (errno == ENOENT || errno == ENOTDIR) return {};
    throw std::system_error(errno, std::generic_category(), "cannot look up " + folder.string());
  }
  return {status.st_dev, status.st_ino, static_cast<std::uint64_t>(status.st_size),
          status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec};
}

bool is_quiet(const FileStamp& folder) {
  const std::chrono::nanoseconds modified{folder.modified_ns};
  return std::chrono::system_clock::now().time_since_epoch() - modified > kCoarsestFileTime;
}

}  // namespace

fs::directory_iterator entries_of(const fs::path& folder) {
  std::error_code error;
  fs::directory_iterator entries(folder, error);
  if (error && error != std::errc::no_such_file_or_directory &&
      error != std::errc::not_a_directory) {
    throw fs::filesystem_error("cannot list", folder, error);
  }
  return entries;
}

std::multiset<FileKey> FolderIndex::files_of(RangeKey range) {
  const FileStamp stamp = stamp_of_folder(folder_);
  if (stamp.size <= kLargestSmallFolder) {
    forget();
    const std::vector<FileKey> files = read(range.index);
    return {files.begin(), files.end()};
  }
  const std::scoped_lock lock(reading_mutex_);
  if (is_outdated(stamp)) read_again(stamp);
  const auto own = std::ranges::equal_range(reading_->files, range, {}, &FileKey::range);
  std::multiset<FileKey> files(own.begin(), own.end());
  const std::scoped_lock noted_lock(noted_mutex_);
  for (auto it = noted_->lower_bound({range, {}}); it != noted_->end() && it->range == range;
       ++it) {
    if (!files.contains(*it)) files.insert(*it);
  }
  return files;
}

void FolderIndex::note(FileKey file) {
  const std::scoped_lock lock(noted_mutex_);
  if (noted_) noted_->insert(file);
}

void FolderIndex::forget() {
  const std::scoped_lock lock(reading_mutex_, noted_mutex_);
  reading_.reset();
  noted_.reset();
}

std::vector<FileKey> FolderIndex::read(std::optional<std::uint32_t> only_range) const {
  std::vector<FileKey> files;
  for (const auto& entry : entries_of(folder_)) {
    const std::string name = entry.path().filename();
    if (only_range && range_index_in(name) != only_range) continue;
    if (const std::optional<FileKey> file = parse_file_name(run_, name)) files.push_back(*file);
  }
  std::ranges::sort(files);
  return files;
}

bool FolderIndex::is_outdated(const FileStamp& now) const {
  if (!reading_ || now.device != reading_->folder.device || now.inode != reading_->folder.inode) {
    return true;
  }
  return (now != reading_->folder || !reading_->was_quiet) &&
         Clock::now() >= reading_->affordable_at;
}

// A file that is renamed meanwhile can slip past the reading, but it is then noted.
void FolderIndex::read_again(const FileStamp& stamp) {
  reading_.reset();  // The notes go, so it is of no use should this one fail.
  {
    const std::scoped_lock lock(noted_mutex_);
    noted_.emplace();
  }
  const Clock::time_point began = Clock::now();
  Reading reading{.folder = stamp, .was_quiet = is_quiet(stamp)};
  reading.files = read(std::nullopt);
  reading.affordable_at = began + kRestPerReading * (Clock::now() - began);
  reading_ = std::move(reading);
}

}  // namespace trainline
