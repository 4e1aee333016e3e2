#include "launch/disk_probe.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <random>
#include <span>
#include <vector>

#include "base/descriptor.h"

namespace trainline {
namespace {

constexpr std::size_t kLargeBytes = 32 << 20;
constexpr std::size_t kSmallBytes = 4096;
constexpr std::size_t kMostWrites = 9;
constexpr Duration kEnough = 500ms;

Duration median_durable_write(const Descriptor& file, std::span<const std::byte> bytes) {
  std::vector<Duration> times;
  for (Duration total{}; times.size() < kMostWrites && total < kEnough; total += times.back()) {
    const Instant start = std::chrono::steady_clock::now();
    errno = ENOSPC;  // What a short write means.
    if (::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
        ::fdatasync(file.get()) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot write");
    }
    times.push_back(std::chrono::steady_clock::now() - start);
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

}  // namespace

DiskSpeed probe_disk(const std::filesystem::path& folder) {
  std::string name = folder / ".doctor-XXXXXX";
  const Descriptor file(::mkostemp(name.data(), O_CLOEXEC), "cannot write");
  ::unlink(name.c_str());

  // Noise, since a file system may compress.
  std::vector<std::uint64_t> noise(kLargeBytes / sizeof(std::uint64_t));
  std::ranges::generate(noise, std::mt19937_64());
  const auto bytes = std::as_bytes(std::span(noise));
  const Duration sync = median_durable_write(file, bytes.first(kSmallBytes));
  return {kLargeBytes / to_seconds(median_durable_write(file, bytes)), sync};
}

bool is_in_memory(const std::filesystem::path& folder) {
  struct statfs system {};
  return ::statfs(folder.c_str(), &system) == 0 &&
         (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC);
}

}  // namespace trainline
