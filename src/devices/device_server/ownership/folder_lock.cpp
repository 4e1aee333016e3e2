#include "device_server/ownership/folder_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <mutex>
#include <set>

#include "device_bus/bus.h"

namespace trainline::devices {
namespace {

constexpr const char* kLockFile = "devices.lock";

Descriptor open_in(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  const std::filesystem::path file = folder / kLockFile;
  return {open(file.c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0644), file.c_str()};
}

// A lock lasts while any copy of its descriptor is open, and a forked child may outlive the server.
struct HeldLocks {
  std::mutex mutex;
  std::set<int> files;

  static HeldLocks& all() {
    static auto* const kAll = [] {
      auto* locks = new HeldLocks;
      pthread_atfork([] { all().mutex.lock(); }, [] { all().mutex.unlock(); }, leave_to_parent);
      return locks;
    }();
    return *kAll;
  }

  static void leave_to_parent() {
    const int nothing = open("/dev/null", O_RDONLY | O_CLOEXEC);
    for (const int file : all().files) dup3(nothing, file, O_CLOEXEC);
    close(nothing);
    all().mutex.unlock();
  }
};

// The lock's file may have got any name since, or be a link's target.
bool shows_a_lock(const std::filesystem::path& fdinfo) {
  using Words = std::istream_iterator<std::string>;
  std::ifstream file(fdinfo);
  return std::find(Words(file), Words(), "FLOCK") != Words();
}

}  // namespace

FolderLock::FolderLock(const std::filesystem::path& folder)
    : folder_(folder), file_(open_in(folder)) {
  const auto require = [&](bool succeeded, std::string_view hint = "") {
    if (succeeded) return;
    throw std::system_error(errno, std::generic_category(),
                            fmt::format("cannot lock {}{}", folder.string(), hint));
  };
  const int file = file_.get();
  require(flock(file, LOCK_EX | LOCK_NB) == 0, "; is its server running already?");

  std::uint64_t token = 0;
  if (pread(file, &token, sizeof token, 0) != sizeof token) {
    token = random_id();
    const Descriptor parent(open(folder.c_str(), O_RDONLY | O_CLOEXEC), folder.c_str());
    require(pwrite(file, &token, sizeof token, 0) == sizeof token && fsync(file) == 0 &&
            fsync(parent.get()) == 0);
  }
  // A copy has the token too, but was made at another time.
  struct statx facts {};
  require(statx(file, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &facts) == 0);
  const statx_timestamp born =
      (facts.stx_mask & STATX_BTIME) != 0 ? facts.stx_btime : statx_timestamp{};
  identity_ = fmt::format("{:016x}-{}-{}.{:09}", token, facts.stx_ino, born.tv_sec, born.tv_nsec);
  const std::lock_guard lock(HeldLocks::all().mutex);
  HeldLocks::all().files.insert(file);
}

FolderLock::~FolderLock() {
  const std::lock_guard lock(HeldLocks::all().mutex);
  HeldLocks::all().files.erase(file_.get());
}

bool FolderLock::is_certainly_not_held_by(pid_t process) try {
  namespace fs = std::filesystem;
  if (fs::read_symlink("/proc/self") != std::to_string(getpid())) return false;  // Another's /proc.
  bool has_files = false;
  for (const fs::path& file : fs::directory_iterator(fmt::format("/proc/{}/fd", process))) {
    std::error_code error;
    const std::string name = fs::read_symlink(file, error).filename();
    if (error && error != std::errc::no_such_file_or_directory) return false;
    if (name.starts_with(kLockFile)) return false;  // It may end in "(deleted)".
    if (shows_a_lock(fs::path(fmt::format("/proc/{}/fdinfo", process)) / file.filename()))
      return false;
    has_files = true;
  }
  return has_files;
} catch (const std::filesystem::filesystem_error&) {
  return false;
}

std::string FolderLock::displacement() const {
  struct stat held {};
  struct stat found {};
  if (fstat(file_.get(), &held) != 0) return "";
  const bool same = stat((folder_ / kLockFile).c_str(), &found) == 0
                        ? held.st_dev == found.st_dev && held.st_ino == found.st_ino
                        : errno != ENOENT;
  return same ? "" : folder_.string() + " is no longer the folder that this server started on";
}

}  // namespace trainline::devices
