#include "files/file_system.h"

#include <linux/magic.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <boost/container_hash/hash.hpp>

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <system_error>
#include <tuple>

#include "files/disk_file.h"
#include "storage/file_identity.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kLustre = 0x0BD00BD0;
constexpr std::uint32_t kGpfs = 0x47504653;
constexpr std::uint32_t kBeeGfs = 0x19830326;
constexpr auto kOfSeveralMachines =
    std::to_array<std::uint32_t>({NFS_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC,
                                  CEPH_SUPER_MAGIC, FUSE_SUPER_MAGIC, kLustre, kGpfs, kBeeGfs});

struct MountEntry {
  std::string source;
  std::string type;
  fs::path point;
};

// Of two mounts at one place, the later in the table hides the other.
MountEntry mount_of(const fs::path& path, const char* mounts) {
  const std::string real = fs::canonical(path) / "";
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(mounts, "re"), ::endmntent);
  MountEntry found;
  mntent entry{};
  std::array<char, 8192> text{};
  while (table && ::getmntent_r(table.get(), &entry, text.data(), text.size()) != nullptr) {
    const fs::path point = fs::path(entry.mnt_dir) / "";
    if (real.starts_with(point.native()) && point.native().size() >= found.point.native().size()) {
      found = {entry.mnt_fsname, entry.mnt_type, point};
    }
  }
  return found;
}

}  // namespace

std::uint64_t file_system_of(const fs::path& path, const char* mounts) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot look up " + path.string());
  }
  if (major(status.st_dev) != 0) return status.st_dev;  // It is a block device's.
  const MountEntry mount = mount_of(path, mounts);
  const auto made_up_for = [](const std::string& name) {
    return makedev(0, static_cast<std::uint32_t>(boost::hash_value(name)));
  };
  if (mount.type == "zfs") return made_up_for(mount.source.substr(0, mount.source.find('/')));
  if (mount.type != "btrfs") return status.st_dev;
  const bool is_seen = ::stat(mount.source.c_str(), &status) == 0 && S_ISBLK(status.st_mode);
  return is_seen ? status.st_rdev : made_up_for(mount.source);
}

std::vector<std::uint64_t> identities_in_the_hall(const fs::path& file, FileKey key) {
  using enum IdentityKind;
  const std::optional<std::uint64_t> on_this_machine = identity_of(file);
  struct stat status {};
  if (!on_this_machine || ::stat(file.c_str(), &status) != 0) return {};
  struct statfs system {};
  const bool is_shared =
      ::statfs(file.c_str(), &system) == 0 &&
      std::ranges::count(kOfSeveralMachines, static_cast<std::uint32_t>(system.f_type)) != 0;
  const std::uint64_t by_inode = boost::hash_value(
      std::tuple(status.st_ino, key.range.run, key.range.index, key.part.kind, key.part.index));
  // Not every protocol carries nanoseconds.
  const std::uint64_t with_time =
      boost::hash_value(std::tuple(status.st_mtim.tv_nsec / 1000, status.st_mtim.tv_sec, by_inode));
  return {file_identity(is_shared ? by_inode : *on_this_machine, plain),
          file_identity(with_time, is_shared ? over_the_network : on_own_disk)};
}

}  // namespace trainline
