#include "files/disk_catalog_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "files/checked_archive.h"
#include "files/part_file.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "catalog-";
constexpr std::size_t kHallDigits = 16;
constexpr std::size_t kWordBytes = sizeof(std::uint32_t);

std::optional<fs::path> newest_copy_in(const fs::path& folder) {
  std::optional<fs::path> newest;
  if (!fs::exists(folder)) return newest;
  for (const fs::directory_entry& file : fs::directory_iterator(folder)) {
    const std::string name = file.path().filename();
    const bool is_copy = name.starts_with(kPrefix) && name.size() == kPrefix.size() + kHallDigits &&
                         file.is_regular_file();
    if (is_copy && (!newest || file.last_write_time() > fs::last_write_time(*newest))) {
      newest = file.path();
    }
  }
  return newest;
}

std::pair<std::uint64_t, std::uint64_t> place_of(const fs::path& folder) {
  struct stat status {};
  if (stat(folder.c_str(), &status) != 0) return {};
  return {status.st_dev, status.st_ino};
}

// The records are small and unaligned, so they go through the page cache.
void append_and_sync(const fs::path& path, std::string_view bytes) {
  const Descriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC | O_APPEND), path.c_str());
  while (!bytes.empty()) {
    const ssize_t written = write(file.get(), bytes.data(), bytes.size());
    if (written >= 0) {
      bytes.remove_prefix(written);
    } else if (errno != EINTR) {
      throw std::system_error(errno, std::generic_category(), path.string());
    }
  }
  if (fdatasync(file.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), path.string());
  }
}

}  // namespace

std::string DiskCatalogFile::name_for(HallId hall) {
  return fmt::format("{}{:0{}x}", kPrefix, raw(hall), kHallDigits);
}

std::vector<std::string> DiskCatalogFile::read_catalog() {
  folder_read_ = place_of(folder_);
  const std::optional<fs::path> path = newest_copy_in(folder_);
  if (!path) return {};
  const DiskFile file(*path, DiskFile::Mode::read_only);
  return records_in(file.read(0, file.stamp().size).text());
}

std::vector<std::string> DiskCatalogFile::records_in(std::string_view rest) {
  std::vector<std::string> records;
  while (const auto size = from_archive<std::uint32_t>(rest.substr(0, kWordBytes))) {
    const std::string_view stored = rest.substr(0, *size + 2 * kWordBytes);
    std::optional<std::string> record = from_checked_archive<std::string>(stored);
    if (!record) break;
    records.push_back(std::move(*record));
    rest.remove_prefix(stored.size());
  }
  return records;
}

void DiskCatalogFile::replace_catalog(HallId hall, const std::string& snapshot) {
  as_written_.reset();
  if (folder_read_.second == 0 && !newest_copy_in(folder_)) {  // There was no folder then.
    fs::create_directories(folder_);
    folder_read_ = place_of(folder_);
  }
  if (place_of(folder_) != folder_read_) {
    throw std::runtime_error(
        fmt::format("another folder has taken the place of {}", folder_.string()));
  }
  path_ = folder_ / name_for(hall);
  write_text_file(path_, to_checked_archive(snapshot));
  sync_folder(folder_ / "..");
  as_written_ = stamp_of(path_);
}

void DiskCatalogFile::append_to_catalog(std::span<const std::string> entries) {
  if (!as_written_ || std::exchange(as_written_, std::nullopt) != stamp_of(path_)) {
    throw std::runtime_error(fmt::format("{} has been changed or removed", path_.string()));
  }
  std::string records;
  for (const std::string& entry : entries) records += to_checked_archive(entry);
  append_and_sync(path_, records);
  as_written_ = stamp_of(path_);
}

}  // namespace trainline
