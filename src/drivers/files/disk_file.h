#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <system_error>

#include "base/bytes.h"
#include "base/descriptor.h"

namespace trainline {

inline constexpr std::uint64_t kPage = Bytes::kPage;
constexpr std::uint64_t page_floor(std::uint64_t offset) { return offset / kPage * kPage; }
constexpr std::uint64_t page_ceil(std::uint64_t offset) { return page_floor(offset + kPage - 1); }

// Differs once a file has been written to or replaced. Renaming leaves it alone.
struct FileStamp {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  std::int64_t modified_ns = 0;
  bool operator==(const FileStamp&) const = default;
};

// Nothing unless there is a regular file at `path`.
std::optional<FileStamp> stamp_of(const std::filesystem::path& path);

// Equal for all names of one file or folder on this machine, through any link or bind mount. No
// other has it, on any machine. Nothing if there is none.
std::optional<std::uint64_t> identity_of(const std::filesystem::path& path);

// The file system reports damage when this file is opened, and again after the disk has read
// another.
bool is_broken(const std::filesystem::path& path);
// There is a regular file, or a broken one.
bool is_taken(const std::filesystem::path& path);

// No block, inode or quota is left.
bool means_full(const std::error_code& error);
// 0 once the file system has only the inodes left that sealing needs.
std::uint64_t free_bytes_at(const std::filesystem::path& path);

// An open file whose reads and writes bypass the page cache. Failures throw std::system_error.
class DiskFile {
 public:
  enum class Mode : std::uint8_t { existing, create, read_only };
  DiskFile(std::filesystem::path path, Mode mode);

  // The name that it was opened by.
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] FileStamp stamp() const;

  // Bad sectors, and bytes past the end, come back as 0xff. They then fail their checksums, so a
  // bad sector is repaired like any other damage. A sector is bad only if it fails again after the
  // disk has read something else. Any other failure says nothing about the bytes, and throws.
  [[nodiscard]] Bytes read(std::uint64_t offset, std::size_t size) const;
  // As `read`, but a bad sector throws too.
  [[nodiscard]] Bytes read_strictly(std::uint64_t offset, std::size_t size) const;
  // Whether `read` has met one.
  [[nodiscard]] bool has_bad_sector() const { return *has_bad_sector_; }
  // Writes the parts back to back. The offset, and each part's address and size, are whole pages.
  void write(std::uint64_t offset, std::span<const Bytes> parts);
  void truncate(std::uint64_t size);
  // Zeroes these bytes, and frees their whole pages if the file system can.
  void punch(std::uint64_t begin, std::uint64_t end);
  void sync();
  enum class LockKind : std::uint8_t { sole, shared };
  // False if another DiskFile holds the lock, which lasts until this one closes. Throws if the file
  // system gives none.
  bool try_lock(LockKind kind = LockKind::sole);
  // For a writer that has no rival by design, and takes the lock only to catch a user's mistake.
  bool is_locked_by_another();
  // Closing is not enough while a forked child has the descriptor.
  void unlock();
  // Whether another descriptor is open on the file. Nothing if the kernel does not tell.
  std::optional<bool> is_open_elsewhere();

 private:
  [[nodiscard]] Bytes read(std::uint64_t offset, std::size_t size, bool strictly) const;

  std::filesystem::path path_;
  Descriptor descriptor_;
  std::unique_ptr<std::atomic<bool>> has_bad_sector_ = std::make_unique<std::atomic<bool>>();
};

// Page-aligned zeros, `size` rounded up to whole pages.
Bytes zeroed_pages(std::size_t size);

// Makes the names in a folder survive a power cut.
void sync_folder(const std::filesystem::path& folder);

}  // namespace trainline
