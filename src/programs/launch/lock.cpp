#include "launch/lock.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <boost/crc.hpp>

#include <cstddef>
#include <thread>

#include "base/descriptor.h"
#include "config/addresses.h"

namespace trainline {
namespace {

// A supervisor has at least one node, and no hall has this many nodes.
constexpr unsigned kSupervisorSlots = 1024;

class Name {
 public:
  Name(const Config& config, const std::string& holder) {
    const std::string folder = (config.hall.data_dir / "").string();
    boost::crc_optimal<64, 0x42F0E1EBA9EA3693> hash;
    hash.process_bytes(folder.data(), folder.size());
    // The leading zero byte of sun_path makes the name abstract.
    const std::string text = fmt::format("trainline/{:016x}/{}", hash.checksum(), holder);
    size_ = offsetof(sockaddr_un, sun_path) + 1 +
            text.copy(&address_.sun_path[1], sizeof address_.sun_path - 1);
  }

  [[nodiscard]] bool take() const {
    Descriptor listener(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
    if (::bind(listener.get(), address(), size_) != 0) {
      if (errno == EADDRINUSE) return false;
      throw std::system_error(errno, std::generic_category(), "cannot take the node's lock");
    }
    ::listen(listener.get(), SOMAXCONN);
    // Each look-up leaves a connection in the backlog.
    std::thread([fd = listener.release()] {
      while (true) {
        const int visitor = ::accept4(fd, nullptr, nullptr, SOCK_CLOEXEC);
        if (visitor >= 0) {
          ::close(visitor);
        } else {
          std::this_thread::sleep_for(100ms);
        }
      }
    }).detach();
    return true;
  }

  [[nodiscard]] std::optional<pid_t> holder() const {
    const Descriptor caller(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0),
                            "socket");
    ucred peer{};
    socklen_t size = sizeof peer;
    // The pid is 0 if the holder is in a pid namespace that this process cannot see.
    if (::connect(caller.get(), address(), size_) != 0 ||
        ::getsockopt(caller.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 || peer.pid <= 0) {
      return std::nullopt;
    }
    return peer.pid;
  }

 private:
  [[nodiscard]] const sockaddr* address() const {
    return reinterpret_cast<const sockaddr*>(&address_);
  }

  sockaddr_un address_{.sun_family = AF_UNIX};
  socklen_t size_ = 0;
};

Name supervisor_name(const Config& config, unsigned slot) {
  return {config, fmt::format("up-{}", slot)};
}

void take_supervisor_name(const Config& config) {
  for (unsigned slot = 0; slot < kSupervisorSlots; ++slot) {
    if (supervisor_name(config, slot).take()) return;
  }
  throw std::runtime_error("too many `trainline up` commands are running for this hall");
}

}  // namespace

Config hall_started_from(const std::filesystem::path& file) {
  Config config;
  const std::filesystem::path folder = std::filesystem::absolute(file).parent_path();
  config.file = std::filesystem::weakly_canonical(folder) / file.filename();
  config.hall.data_dir = config.file;  // No hall stores there, so the names cannot clash.
  return config;
}

bool lock_node(const Config& config, NodeId node) {
  if (!Name(config, node_name(node)).take()) return false;
  // It is taken if the file was edited to start a second hall. The first then keeps the name.
  std::ignore = Name(hall_started_from(config.file), node_name(node)).take();
  return true;
}

void register_supervisor(const Config& config) {
  take_supervisor_name(config);
  take_supervisor_name(hall_started_from(config.file));
}

std::optional<pid_t> running_pid(const Config& config, NodeId node) {
  return Name(config, node_name(node)).holder();
}

std::vector<pid_t> running_supervisors(const Config& config) {
  std::vector<pid_t> pids;
  for (unsigned slot = 0; slot < kSupervisorSlots; ++slot) {
    if (const auto pid = supervisor_name(config, slot).holder()) pids.push_back(*pid);
  }
  return pids;
}

std::vector<pid_t> running_nodes(const Config& config) {
  std::vector<pid_t> pids;
  for (const auto& [role, most] : {std::pair{Role::frontend, ModuleSet::kCapacity},
                                   {Role::builder, kMaxBuilders},
                                   {Role::storage, StorageSet::kCapacity},
                                   {Role::device_server, kMaxDeviceServers},
                                   {Role::control, kMaxControl}}) {
    for (unsigned index = 0; index < most; ++index) {
      if (const auto pid = running_pid(config, {role, index})) pids.push_back(*pid);
    }
  }
  return pids;
}

}  // namespace trainline
