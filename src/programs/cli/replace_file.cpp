#include "cli/replace_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <random>

#include "base/descriptor.h"
#include "files/disk_file.h"

namespace trainline::cli {
namespace {

namespace fs = std::filesystem;

void require(bool succeeded, const fs::path& path) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), path.string());
}

void write_all(const Descriptor& file, std::string_view contents, const fs::path& path) {
  while (!contents.empty()) {
    const ssize_t written = write(file.get(), contents.data(), contents.size());
    require(written >= 0, path);
    contents.remove_prefix(static_cast<std::size_t>(written));
  }
}

}  // namespace

void replace_file(const fs::path& path, std::string_view contents) {
  struct stat old {};
  const bool exists = stat(path.c_str(), &old) == 0;
  if (exists) {
    const Descriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC), path.c_str());
    if (!S_ISREG(old.st_mode)) return write_all(file, contents, path);
  }
  const fs::path target = fs::weakly_canonical(fs::absolute(path));
  const fs::path draft =
      target.parent_path() / fmt::format(".trainline-{:08x}.part", std::random_device{}());
  const Descriptor file(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666),
                        path.c_str());
  try {
    if (exists) fchmod(file.get(), old.st_mode & ALLPERMS);  // Some file systems have none.
    write_all(file, contents, path);
    require(fsync(file.get()) == 0 && rename(draft.c_str(), target.c_str()) == 0, path);
  } catch (const std::system_error&) {
    unlink(draft.c_str());
    throw;
  }
  sync_folder(target.parent_path());
}

}  // namespace trainline::cli
