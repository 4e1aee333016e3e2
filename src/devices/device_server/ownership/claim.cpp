#include "device_server/ownership/claim.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <boost/asio/ip/host_name.hpp>

#include <filesystem>
#include <fstream>
#include <set>

#include "base/archive.h"
#include "base/descriptor.h"
#include "device_server/ownership/folder_lock.h"

namespace trainline::devices {
namespace {

constexpr std::string_view kFormatMark = "TLDEED01";
constexpr std::size_t kMostPlacements = 500;  // The etcd relay takes 256 KiB.

// Also if nobody has reaped it.
bool has_ended(pid_t pid) {
  const auto handle = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  // The last two say that a thread has the number now. Kernels differ in which they give.
  if (handle < 0) return errno == ESRCH || errno == EINVAL || errno == ENOENT;
  const Descriptor process(handle, "pidfd_open");
  pollfd ended{.fd = process.get(), .events = POLLIN};
  return poll(&ended, 1, 0) == 1;
}

}  // namespace

ProcessIdentity ProcessIdentity::this_process(std::string folder) {
  ProcessIdentity holder{.host = boost::asio::ip::host_name(),
                         .container = std::filesystem::read_symlink("/proc/self/ns/pid"),
                         .pid = getpid(),
                         .folder = std::move(folder)};
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> holder.boot)) {
    throw std::runtime_error("cannot read /proc/sys/kernel/random/boot_id");
  }
  return holder;
}

bool ProcessIdentity::has_outlived(const ProcessIdentity& other, bool one_machine) const {
  if (other.folder == folder) return true;
  if (other.boot != boot) return one_machine;
  return other.host == host && other.container == container &&
         (has_ended(other.pid) || FolderLock::is_certainly_not_held_by(other.pid));
}

std::optional<std::string> Claim::any_of(const std::vector<Directory::Entry>& devices) const {
  const Directory directory(placements, device_servers);
  for (const Directory::Entry& device : devices) {
    const auto entry = directory.locate(device.name);
    if (entry && entry->server == server) return device.name;
  }
  return std::nullopt;
}

std::vector<Claim> claims_for(const std::vector<Directory::Entry>& devices,
                              const Directory& directory, const ProcessIdentity& holder) {
  std::vector<Claim> claims;
  for (std::set<std::size_t> groups; const Directory::Entry& device : devices) {
    if (!groups.insert(device.group).second) continue;
    if (claims.empty() || claims.back().placements.size() == kMostPlacements) {
      claims.push_back({device.server, holder, {}, directory.device_servers()});
    }
    claims.back().placements.push_back(directory.placements()[device.group]);
  }
  return claims;
}

std::string encode_claim(const Claim& claim) {
  return std::string(kFormatMark) + to_archive(claim);
}

std::optional<Claim> decode_claim(std::string_view bytes) {
  if (!bytes.starts_with(kFormatMark)) return std::nullopt;
  return from_archive<Claim>(bytes.substr(kFormatMark.size()));
}

}  // namespace trainline::devices
