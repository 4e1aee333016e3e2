#include "device_server/deed.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <boost/asio/ip/host_name.hpp>

#include <filesystem>
#include <fstream>
#include <set>

#include "base/archive.h"
#include "base/descriptor.h"

namespace trainline::devices {
namespace {

constexpr std::string_view kFormatMark = "TLDEED01";
constexpr std::size_t kMostAllotments = 500;  // The etcd relay takes 256 KiB.

// Also if nobody has reaped it.
bool has_ended(pid_t pid) {
  const auto handle = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  if (handle < 0) return errno == ESRCH;
  const Descriptor process(handle, "pidfd_open");
  pollfd ended{.fd = process.get(), .events = POLLIN};
  return poll(&ended, 1, 0) == 1;
}

}  // namespace

Holder Holder::this_process(std::string folder) {
  Holder holder{.host = boost::asio::ip::host_name(),
                .container = std::filesystem::read_symlink("/proc/self/ns/pid"),
                .pid = getpid(),
                .folder = std::move(folder)};
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> holder.boot)) {
    throw std::runtime_error("cannot read /proc/sys/kernel/random/boot_id");
  }
  return holder;
}

bool Holder::has_outlived(const Holder& other, bool one_machine) const {
  if (other.folder == folder) return true;
  if (other.boot != boot) return one_machine;
  return other.host == host && other.container == container && has_ended(other.pid);
}

std::optional<std::string> Deed::any_of(const std::vector<Directory::Entry>& devices) const {
  const Directory directory(allotments, device_servers);
  for (const Directory::Entry& device : devices) {
    const auto entry = directory.locate(device.name);
    if (entry && entry->server == server) return device.name;
  }
  return std::nullopt;
}

std::vector<Deed> deeds_for(const std::vector<Directory::Entry>& devices,
                            const Directory& directory, const Holder& holder) {
  std::vector<Deed> deeds;
  for (std::set<std::size_t> groups; const Directory::Entry& device : devices) {
    if (!groups.insert(device.group).second) continue;
    if (deeds.empty() || deeds.back().allotments.size() == kMostAllotments) {
      deeds.push_back({device.server, holder, {}, directory.device_servers()});
    }
    deeds.back().allotments.push_back(directory.allotments()[device.group]);
  }
  return deeds;
}

std::string encode_deed(const Deed& deed) { return std::string(kFormatMark) + to_archive(deed); }

std::optional<Deed> decode_deed(std::string_view bytes) {
  if (!bytes.starts_with(kFormatMark)) return std::nullopt;
  return from_archive<Deed>(bytes.substr(kFormatMark.size()));
}

}  // namespace trainline::devices
