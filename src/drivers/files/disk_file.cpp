#include "files/disk_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <boost/container_hash/hash.hpp>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <csignal>
#include <fstream>
#include <string>
#include <system_error>
#include <tuple>
#include <utility>
#include <vector>

namespace trainline {
namespace {

[[noreturn]] void fail(const char* action, const std::filesystem::path& path, int error = errno) {
  throw std::system_error(error, std::generic_category(),
                          fmt::format("cannot {} {}", action, path.string()));
}

Descriptor open_path(const std::filesystem::path& path, int flags) {
  const std::string failure = "cannot open " + path.string();
  return {::open(path.c_str(), flags | O_CLOEXEC, 0666), failure.c_str()};
}

FileStamp stamp_from(const struct stat& status) {
  return {status.st_dev, status.st_ino, static_cast<std::uint64_t>(status.st_size),
          status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec};
}

// Direct I/O passes on the block layer's own errors: ENODATA for a bad sector, and EILSEQ for a
// failed integrity check. File systems that keep checksums add the last two.
bool is_damage(int error) {
  return error == EIO || error == ENODATA || error == EILSEQ || error == EBADMSG ||
         error == EUCLEAN;
}

ssize_t read_some(int descriptor, std::uint64_t offset, std::span<std::byte> pages) {
  return TEMP_FAILURE_RETRY(
      ::pread(descriptor, pages.data(), pages.size(), static_cast<off_t>(offset)));
}

// Its ends are no holes, which would be read without the disk.
bool can_read_an_end_of(const std::filesystem::path& path) {
  try {
    const std::uint64_t size = stamp_of(path).value_or(FileStamp{}).size;
    if (size == 0) return false;
    const Descriptor file = open_path(path, O_RDONLY);
    ::fcntl(file.get(), F_SETFL, O_DIRECT);
    const Bytes page = zeroed_pages(kPage);
    return read_some(file.get(), 0, page.span()) > 0 ||
           read_some(file.get(), page_floor(size - 1), page.span()) > 0;
  } catch (const std::system_error&) {
    return false;
  }
}

bool disk_answers_near(const std::filesystem::path& path) {
  constexpr int kMostNeighbours = 8;
  if (can_read_an_end_of(path)) return true;
  std::error_code error;
  std::filesystem::directory_iterator next(absolute(path).parent_path(), error);
  for (int count = 0; !error && next != end(next) && count < kMostNeighbours; ++count) {
    if (can_read_an_end_of(*next)) return true;
    next.increment(error);
  }
  return false;
}

// One bad page fails a whole read, so a failed read is halved until only that page is given up.
// False if one was.
bool read_pages(int descriptor, const std::filesystem::path& path, std::uint64_t offset,
                std::span<std::byte> pages) {
  bool is_sound = true;
  while (!pages.empty() && offset % kPage == 0) {
    ssize_t count = read_some(descriptor, offset, pages);
    if (count < 0 && is_damage(errno) && pages.size() == kPage) {
      if (const int error = errno; !disk_answers_near(path)) fail("read", path, error);
      count = read_some(descriptor, offset, pages);
      is_sound = is_sound && count >= 0;
    }
    if (count < 0 && !is_damage(errno)) fail("read", path);
    if (count == 0 || (count < 0 && pages.size() == kPage)) break;
    const std::size_t done = count > 0 ? count : page_floor(pages.size() / 2);
    if (count < 0 && !read_pages(descriptor, path, offset, pages.first(done))) is_sound = false;
    offset += done;
    pages = pages.subspan(done);
  }
  std::ranges::fill(pages, std::byte{0xff});
  return is_sound;
}

}  // namespace

std::optional<FileStamp> stamp_of(const std::filesystem::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) {
    if (errno == ENOENT || errno == ENOTDIR) return std::nullopt;
    fail("look up", path);
  }
  if (!S_ISREG(status.st_mode)) return std::nullopt;
  return stamp_from(status);
}

// The time of birth, where there is one, tells a file from the last that had its inode.
std::optional<std::uint64_t> identity_of(const std::filesystem::path& path) {
  static const std::string kBoot = [] {
    std::string id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
    return id;
  }();
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    if (errno == ENOENT || errno == ENOTDIR) return std::nullopt;
    fail("look up", path);
  }
  return boost::hash_value(std::tuple(kBoot, status.stx_dev_major, status.stx_dev_minor,
                                      status.stx_ino, status.stx_btime.tv_sec,
                                      status.stx_btime.tv_nsec));
}

bool is_broken(const std::filesystem::path& path) {
  const auto fails = [&path] {
    try {
      open_path(path, O_RDONLY);
      return false;
    } catch (const std::system_error& error) {
      return is_damage(error.code().value());
    }
  };
  return fails() && disk_answers_near(path) && fails();
}

bool is_taken(const std::filesystem::path& path) try {
  return stamp_of(path).has_value();
} catch (const std::system_error&) {
  if (!is_broken(path)) throw;
  return true;
}

bool means_full(const std::error_code& error) {
  return error == std::errc::no_space_on_device ||
         error == std::error_condition(EDQUOT, std::generic_category());
}

std::uint64_t free_bytes_at(const std::filesystem::path& path) {
  constexpr std::uint64_t kMostKeptInodes = 1024;
  struct statvfs system {};
  if (::statvfs(path.c_str(), &system) != 0) fail("measure", path);
  // One that makes inodes as it goes says that it has none in all.
  const std::uint64_t kept = std::min<std::uint64_t>(kMostKeptInodes, system.f_files / 4);
  return system.f_favail < kept ? 0 : system.f_bavail * system.f_frsize;
}

DiskFile::DiskFile(std::filesystem::path path, Mode mode)
    : path_(std::move(path)),
      descriptor_(open_path(path_, (mode == Mode::read_only ? O_RDONLY : O_RDWR) |
                                       (mode == Mode::create ? O_CREAT : 0))) {
  // A file system with no direct I/O (tmpfs before Linux 6.6) refuses this and works without it.
  ::fcntl(descriptor_.get(), F_SETFL, O_DIRECT);
}

FileStamp DiskFile::stamp() const {
  struct stat status {};
  if (::fstat(descriptor_.get(), &status) != 0) fail("look up", path_);
  return stamp_from(status);
}

Bytes DiskFile::read(std::uint64_t offset, std::size_t size) const {
  return read(offset, size, /*strictly=*/false);
}

Bytes DiskFile::read_strictly(std::uint64_t offset, std::size_t size) const {
  return read(offset, size, /*strictly=*/true);
}

Bytes DiskFile::read(std::uint64_t offset, std::size_t size, bool strictly) const {
  if (size == 0) return {};
  const std::uint64_t begin = page_floor(offset);
  const Bytes pages = Bytes::allocate(page_ceil(offset + size) - begin, Bytes::Use::direct_io);
  if (!read_pages(descriptor_.get(), path_, begin, pages.span())) {
    if (strictly) fail("read", path_, EIO);
    *has_bad_sector_ = true;
  }
  return pages.slice(offset - begin, size);
}

void DiskFile::write(std::uint64_t offset, std::span<const Bytes> parts) {
  std::vector<iovec> vectors;
  for (const Bytes& part : parts) {
    if (!part.empty()) vectors.push_back({part.data(), part.size()});
  }
  std::span<iovec> left = vectors;
  while (!left.empty()) {
    const int count = static_cast<int>(std::min<std::size_t>(left.size(), IOV_MAX));
    const ssize_t written =
        ::pwritev(descriptor_.get(), left.data(), count, static_cast<off_t>(offset));
    if (written < 0 && errno == EINTR) continue;
    if (written <= 0) fail("write", path_, written == 0 ? ENOSPC : errno);
    offset += written;
    for (std::size_t rest = written; rest > 0;) {
      iovec& first = left.front();
      const std::size_t step = std::min(rest, first.iov_len);
      first = {static_cast<std::byte*>(first.iov_base) + step, first.iov_len - step};
      rest -= step;
      if (first.iov_len == 0) left = left.subspan(1);
    }
  }
}

void DiskFile::truncate(std::uint64_t size) {
  if (::ftruncate(descriptor_.get(), static_cast<off_t>(size)) != 0) fail("truncate", path_);
}

void DiskFile::punch(std::uint64_t begin, std::uint64_t end) {
  if (::fallocate(descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(begin), static_cast<off_t>(end - begin)) == 0) {
    return;
  }
  if (errno != EOPNOTSUPP) fail("free space in", path_);
  // As on NFS before 4.2. The bytes beside these are written as they are, so a torn write harms
  // none.
  constexpr std::uint64_t kStep = 8 << 20;
  for (std::uint64_t at = page_floor(begin); at < end; at += kStep) {
    const Bytes pages = read_strictly(at, std::min(kStep, page_ceil(end) - at));
    std::fill(pages.data() + (std::max(begin, at) - at),
              pages.data() + std::min<std::uint64_t>(end - at, pages.size()), std::byte{});
    write(at, {&pages, 1});
  }
}

// Linux reports a failed write-back once, and keeps the pages as if they were on the disk. Without
// direct I/O a later read would get those, so they are dropped.
void DiskFile::sync() {
  const int error = ::fdatasync(descriptor_.get()) == 0 ? 0 : errno;
  ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
  if (error != 0) fail("fsync", path_, error);
}

void DiskFile::unlock() {
  const struct flock whole {
    .l_type = F_UNLCK, .l_whence = SEEK_SET
  };
  ::fcntl(descriptor_.get(), F_OFD_SETLK, &whole);
}

bool DiskFile::try_lock(LockKind kind) {
  // Not flock: libhdf5 takes that lock on the same file if HDF5_USE_FILE_LOCKING tells it to.
  struct flock whole {};
  whole.l_type = kind == LockKind::sole ? F_WRLCK : F_RDLCK;
  whole.l_whence = SEEK_SET;
  if (::fcntl(descriptor_.get(), F_OFD_SETLK, &whole) == 0) return true;
  const int error = errno;
  if (error == EAGAIN || error == EACCES) return false;
  throw std::system_error(
      error, std::generic_category(),
      fmt::format("{} has no file locks, which the storage nodes need to write there together. "
                  "Mount Lustre with `flock`, or NFS with its lock service",
                  path_.parent_path().string()));
}

bool DiskFile::is_locked_by_another() try { return !try_lock(); } catch (const std::system_error&) {
  return false;
}

// A write lease is refused if so. Whoever opens the file while it is held has a signal sent to
// this process, and SIGURG is one that does nothing.
std::optional<bool> DiskFile::is_open_elsewhere() {
  const int file = descriptor_.get();
  if (::fcntl(file, F_SETSIG, SIGURG) != 0 || ::fcntl(file, F_SETLEASE, F_WRLCK) != 0) {
    return errno == EAGAIN ? std::optional(true) : std::nullopt;
  }
  ::fcntl(file, F_SETLEASE, F_UNLCK);
  return false;
}

Bytes zeroed_pages(std::size_t size) {
  Bytes pages = Bytes::allocate(page_ceil(size), Bytes::Use::direct_io);
  std::ranges::fill(pages.span(), std::byte{});
  return pages;
}

void sync_folder(const std::filesystem::path& folder) {
  const Descriptor opened = open_path(folder, O_RDONLY | O_DIRECTORY);
  if (::fsync(opened.get()) != 0) fail("fsync", folder);
}

}  // namespace trainline
