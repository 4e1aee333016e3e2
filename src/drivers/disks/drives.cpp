#include "disks/drives.h"

#include <fmt/core.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <set>

namespace trainline {
namespace {

namespace fs = std::filesystem;

// A partition's folder lies in its drive's. A device that is made of others lists them in `slaves`.
std::set<fs::path> drives_under(const fs::path& block) {
  std::error_code unlisted;  // Such as a network file system.
  const fs::path real = fs::canonical(block, unlisted);
  if (unlisted) return {};
  if (fs::exists(real / "partition")) return drives_under(real.parent_path());
  std::set<fs::path> drives;
  for (const fs::path& part : fs::directory_iterator(real / "slaves", unlisted)) {
    drives.merge(drives_under(part));
  }
  if (drives.empty()) drives.insert(real);
  return drives;
}

}  // namespace

bool share_a_drive(std::uint64_t one, std::uint64_t other, const fs::path& blocks) {
  if (one == other) return true;
  const auto drives_of = [&](std::uint64_t device) {
    return drives_under(blocks / fmt::format("{}:{}", major(device), minor(device)));
  };
  return std::ranges::any_of(drives_of(one), [others = drives_of(other)](const fs::path& drive) {
    return others.contains(drive);
  });
}

}  // namespace trainline
