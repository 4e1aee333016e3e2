#include "disks/other_halls.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "disks/disk_roll.h"
#include "files/store/label_file.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

Descriptor open_folder(const fs::path& folder) {
  return {::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), folder.c_str()};
}

// A disk that was copied names the place of its original.
bool names_place(const DiskRoll& roll, const fs::path& folder) {
  if (std::ranges::count(roll.entries, folder, &DiskRoll::Entry::folder) != 0) return true;
  // It may be named through a link. Only its own entry is looked up, since another disk may hang.
  const std::optional<DiskLabel> label = LabelFile<DiskLabel>(folder).get().label;
  return std::ranges::any_of(roll.entries, [&](const DiskRoll::Entry& it) {
    std::error_code unreadable;
    return label && it.disk == label->disk && fs::equivalent(it.folder, folder, unreadable);
  });
}

}  // namespace

Descriptor lock_home(const fs::path& home) {
  fs::create_directories(home);
  Descriptor folder = open_folder(home);
  if (::flock(folder.get(), LOCK_SH) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot lock " + home.string());
  }
  return folder;
}

std::optional<fs::path> other_user_of(const fs::path& folder, const fs::path& home) {
  const DiskRoll roll = DiskRoll::read(folder);
  std::error_code unreadable;
  if (roll.home.empty() || !fs::exists(roll.home / DiskRoll::kName, unreadable) ||
      fs::equivalent(roll.home, home, unreadable) || !names_place(roll, folder)) {
    return std::nullopt;
  }
  return roll.home;
}

std::optional<fs::path> running_user_of(const fs::path& folder, const fs::path& home) {
  std::optional<fs::path> other = other_user_of(folder, home);
  if (!other) return std::nullopt;
  const Descriptor lock = open_folder(*other);
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) other.reset();
  return other;
}

}  // namespace trainline
