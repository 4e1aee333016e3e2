#include "files/store/disk_catalog_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "files/checked_archive.h"
#include "files/part_file.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "catalog-";
constexpr std::size_t kHallDigits = 16;
constexpr std::size_t kWordBytes = sizeof(std::uint32_t);
constexpr std::string_view kRoomName = "room-for-catalog";
constexpr std::uint64_t kRoomBeyondASnapshot = 256 << 10;
constexpr std::uint64_t kRoomStep = 16 << 10;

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

[[noreturn]] void fail_as_changed(const fs::path& path) {
  throw std::runtime_error(fmt::format("{} has been changed or removed", path.string()));
}

// What another program added during the write would hide every record after it.
FileStamp stamp_after_writing(const fs::path& path, std::uint64_t size) {
  const std::optional<FileStamp> stamp = stamp_of(path);
  if (!stamp || stamp->size != size) fail_as_changed(path);
  return *stamp;
}

// As much of it as there is.
void hold_room(const fs::path& path, std::uint64_t bytes) {
  const int opened = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
  if (opened < 0) return;
  const Descriptor file(opened, path.c_str());
  auto held = static_cast<std::uint64_t>(lseek(file.get(), 0, SEEK_END));
  while (held < bytes && posix_fallocate(file.get(), static_cast<off_t>(held), kRoomStep) == 0) {
    held += kRoomStep;
  }
}

}  // namespace

void DiskCatalogFile::with_room(std::uint64_t bytes, const std::function<void()>& write) const {
  try {
    write();
  } catch (const std::system_error& error) {
    std::error_code absent;
    const std::uint64_t held = fs::file_size(folder_ / kRoomName, absent);
    const bool is_full = error.code().value() == ENOSPC || error.code().value() == EDQUOT;
    if (!is_full || absent || held < bytes + kRoomStep) throw;
    fs::resize_file(folder_ / kRoomName, held - bytes - kRoomStep);
    write();
  }
}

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
  const std::string record = to_checked_archive(snapshot);
  with_room(snapshot.size(), [&] { write_text_file(path_, record); });
  hold_room(folder_ / kRoomName, snapshot.size() + kRoomBeyondASnapshot);
  sync_folder(folder_ / "..");
  as_written_ = stamp_after_writing(path_, record.size());
}

void DiskCatalogFile::set_catalog_aside(const CatalogPosition& copy) {
  const fs::path path = folder_ / name_for(copy.hall);
  const fs::path aside = fmt::format("{}.dropped-{}", path.string(), raw(copy.epoch));
  if (place_of(folder_) != folder_read_ || !fs::exists(path) || fs::exists(aside)) return;
  const DiskFile file(path, DiskFile::Mode::read_only);
  const Bytes bytes = file.read(0, file.stamp().size);
  with_room(bytes.size(), [&] { write_text_file(aside, bytes.text()); });
}

void DiskCatalogFile::append_to_catalog(std::span<const std::string> entries) {
  const std::optional<FileStamp> before = std::exchange(as_written_, std::nullopt);
  if (!before || before != stamp_of(path_)) fail_as_changed(path_);
  std::string records;
  for (const std::string& entry : entries) records += to_checked_archive(entry);
  const std::uint64_t size = before->size;
  with_room(records.size(), [&] {
    if (fs::file_size(path_) != size) fs::resize_file(path_, size);
    append_and_sync(path_, records);
  });
  as_written_ = stamp_after_writing(path_, size + records.size());
}

}  // namespace trainline
