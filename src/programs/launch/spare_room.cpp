#include "launch/spare_room.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "config/addresses.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

// etcd takes 64 MB at a time for its log, and the node's own logs take up to 60 MB.
constexpr std::uint64_t kForControlNode = 256'000'000;
constexpr std::uint64_t kForDeviceServer = 128'000'000;
constexpr std::uint64_t kMostKeptFreeOneIn = 8;  // Of the disk's size.

constexpr std::uint64_t kSpareBytes = 16 << 20;
constexpr std::uint64_t kMostSpareOneIn = 50;  // Of the disk's size.
constexpr std::uint64_t kFullBelow = 64 << 10;
constexpr std::uint64_t kRefillAtTimesItsSize = 4;
constexpr std::uint64_t kEtcdGrowth = 8 << 20;
constexpr Duration kLookEvery = 500ms;
// By then the program that filled the disk has probably given up, and will not take this too.
constexpr unsigned kLooksBeforeRelease = 3;

// All zero if there is no such file.
struct stat status_of(const fs::path& path) {
  struct stat status {};
  std::ignore = ::stat(path.c_str(), &status);
  return status;
}

std::uint64_t allocated_bytes(const struct stat& status) { return status.st_blocks * S_BLKSIZE; }

// The file's size and contents stay as they are. A failure costs only the protection.
void allocate(const fs::path& file, int flags, std::uint64_t bytes) {
  const int descriptor = ::open(file.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW | flags, 0666);
  if (descriptor < 0) return;
  std::ignore = ::fallocate(descriptor, FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(bytes));
  ::close(descriptor);
}

}  // namespace

std::uint64_t bytes_to_keep_free(const Config& config, NodeId storage) {
  if (config.hall.keep_free_bytes) return *config.hall.keep_free_bytes;
  const auto disk_of = [&](NodeId node) {
    const fs::path folder = config.node_dir(node);
    return status_of(fs::exists(folder) ? folder : config.hall.data_dir).st_dev;
  };
  std::uint64_t needed = 0;
  for (const NodeId node : config.nodes()) {
    if (node.role != Role::control && node.role != Role::device_server) continue;
    if (!same_host(config, node, storage) || disk_of(node) != disk_of(storage)) continue;
    needed += node.role == Role::control ? kForControlNode : kForDeviceServer;
  }
  return std::min(needed, fs::space(config.node_dir(storage)).capacity / kMostKeptFreeOneIn);
}

SpareRoom::SpareRoom(const Config& config, NodeId self)
    : file_(config.node_dir(self) / "spare-room"), looks_while_full_(kLooksBeforeRelease) {
  if (self.role == Role::frontend || self.role == Role::builder) return;  // They store nothing.
  if (self.role == Role::control) etcd_database_ = config.node_dir(self) / "etcd/member/snap/db";
  tend();
  keeper_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    while (!std::condition_variable_any().wait_for(lock, stop, kLookEvery,
                                                   [&] { return stop.stop_requested(); })) {
      tend();
    }
  });
}

void SpareRoom::tend() {
  std::error_code error;
  const fs::space_info disk = fs::space(file_.parent_path(), error);
  if (error) return;
  const std::uint64_t wanted = std::min(kSpareBytes, disk.capacity / kMostSpareOneIn);
  const std::uint64_t held = allocated_bytes(status_of(file_));
  if (disk.available >= kFullBelow) looks_while_full_ = 0;
  if (disk.available >= kRefillAtTimesItsSize * wanted) {
    if (held < wanted) hold(wanted);
    allocate_ahead_of_etcd();
  } else if (disk.available < kFullBelow && held != 0 &&
             ++looks_while_full_ >= kLooksBeforeRelease) {
    looks_while_full_ = 0;
    // Half at a time, in case the other program is still writing.
    hold(held > 2 * kFullBelow ? held / 2 : 0);
  }
}

void SpareRoom::hold(std::uint64_t bytes) { allocate(file_, O_CREAT | O_TRUNC, bytes); }

void SpareRoom::allocate_ahead_of_etcd() const {
  if (etcd_database_.empty()) return;
  const struct stat status = status_of(etcd_database_);
  const std::uint64_t wanted = status.st_size + kEtcdGrowth;
  if (status.st_size != 0 && allocated_bytes(status) < wanted) allocate(etcd_database_, 0, wanted);
}

}  // namespace trainline
