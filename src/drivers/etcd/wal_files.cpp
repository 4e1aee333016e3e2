#include "etcd/wal_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

namespace trainline::etcd {
namespace {

namespace fs = std::filesystem;

// It only asks, since a lock of its own would make etcd fail.
bool is_released(const fs::path& file) {
  const int descriptor = ::open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  struct flock lock {};
  lock.l_type = F_WRLCK;
  const bool is_free = ::fcntl(descriptor, F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK;
  ::close(descriptor);
  return is_free;
}

}  // namespace

std::vector<fs::path> released_wal_files(const fs::path& data_dir) {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator it(data_dir / "member" / "wal", error), end; !error && it != end;
       it.increment(error)) {
    if (it->path().extension() == ".wal") files.push_back(it->path());
  }
  std::ranges::sort(files);
  // A new file is unlocked for a moment as it gets its name.
  const auto first_held = std::ranges::find_if_not(files, is_released);
  if (error || first_held == files.end()) return {};
  return {files.begin(), first_held};
}

}  // namespace trainline::etcd
