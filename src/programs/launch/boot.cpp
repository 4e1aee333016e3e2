#include "launch/boot.h"

#include <fmt/core.h>
#include <mntent.h>

#include <algorithm>
#include <memory>
#include <set>
#include <thread>

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRetryEvery = 500ms;

fs::path resolved(const fs::path& path) {
  std::error_code error;
  const fs::path real = fs::weakly_canonical(path, error);
  return ((error ? path : real) / "").lexically_normal();
}

// The folders in a table of mounts at or above `path`, without those that are mounted by hand.
std::set<fs::path> mounts_above(const fs::path& path, const char* table) {
  std::set<fs::path> folders;
  const std::unique_ptr<FILE, int (*)(FILE*)> file(::setmntent(table, "re"), ::endmntent);
  if (!file) return folders;
  while (const mntent* entry = ::getmntent(file.get())) {
    const fs::path folder = (fs::path(entry->mnt_dir) / "").lexically_normal();
    if (path.native().starts_with(folder.native()) && folder != "/" &&
        ::hasmntopt(entry, MNTOPT_NOAUTO) == nullptr) {
      folders.insert(folder);
    }
  }
  return folders;
}

}  // namespace

void wait_for_machine(const std::function<void()>& attempt, Duration patience) {
  const Instant began = std::chrono::steady_clock::now();
  for (std::string told;; std::this_thread::sleep_for(kRetryEvery)) {
    try {
      return attempt();
    } catch (const NotYet& cause) {
      if (std::chrono::steady_clock::now() - began >= patience) throw;
      if (told == cause.what()) continue;
      told = cause.what();
      fmt::print(stderr, "trainline: waiting: {}\n", told);
    }
  }
}

void require_mounted(const fs::path& path) {
  const fs::path real = resolved(path);
  const std::set<fs::path> due = mounts_above(real, "/etc/fstab");
  if (due.empty()) return;
  const std::set<fs::path> mounted = mounts_above(real, "/proc/self/mounts");
  for (const fs::path& folder : due) {
    if (mounted.contains(folder)) continue;
    throw NotYet(fmt::format("{} is on the disk that /etc/fstab gives for {}, which is not mounted",
                             path.string(), folder.parent_path().string()));
  }
}

}  // namespace trainline
