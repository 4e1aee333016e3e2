#include "launch/lock.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <boost/crc.hpp>

#include <cstddef>
#include <fstream>
#include <random>
#include <set>
#include <thread>

#include "base/descriptor.h"
#include "config/addresses.h"
#include "launch/abstract_sockets.h"
#include "security/local_users.h"

namespace trainline {
namespace {

// A supervisor has at least one node, and no hall has this many nodes.
constexpr unsigned kSupervisorSlots = 1024;

// A name in the abstract namespace.
class SocketName {
 public:
  // The leading zero byte of sun_path makes it abstract.
  explicit SocketName(const std::string& text)
      : size_(offsetof(sockaddr_un, sun_path) + 1 +
              text.copy(&address_.sun_path[1], sizeof address_.sun_path - 1)) {}

  // Nothing if it is taken.
  [[nodiscard]] std::optional<Descriptor> listen() const {
    Descriptor listener(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
    if (::bind(listener.get(), address(), size_) != 0) {
      if (errno == EADDRINUSE) return std::nullopt;
      throw std::system_error(errno, std::generic_category(), "cannot take the node's lock");
    }
    ::listen(listener.get(), SOMAXCONN);
    return listener;
  }

  [[nodiscard]] std::optional<ucred> listener() const {
    const Descriptor caller(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0),
                            "socket");
    if (::connect(caller.get(), address(), size_) != 0) {
      if (errno != EAGAIN) return std::nullopt;
      // Earlier look-ups have filled the backlog of a process that is frozen.
      return look_up_listener({address_.sun_path, size_ - offsetof(sockaddr_un, sun_path)});
    }
    ucred peer{};
    socklen_t size = sizeof peer;
    if (::getsockopt(caller.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return std::nullopt;
    return peer;
  }

 private:
  [[nodiscard]] const sockaddr* address() const {
    return reinterpret_cast<const sockaddr*>(&address_);
  }

  sockaddr_un address_{.sun_family = AF_UNIX};
  socklen_t size_;
};

// Each look-up leaves a connection in the backlog.
void hold_for_ever(Descriptor listener) {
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
}

// One hall's names.
class Names {
 public:
  explicit Names(const Config& config) : users_(config) {
    const std::string folder = (config.hall.data_dir / "").string();
    boost::crc_optimal<64, 0x42F0E1EBA9EA3693> hash;
    hash.process_bytes(folder.data(), folder.size());
    prefix_ = fmt::format("trainline/{:016x}/", hash.checksum());
  }

  [[nodiscard]] bool take(const std::string& holder) {
    std::string name = prefix_ + holder;
    while (true) {
      std::optional<Descriptor> listener = SocketName(name).listen();
      // Only now, so that of two who take different spellings, at least one sees the other.
      with_endings_.reset();
      if (find(holder, name) || (!listener && own_process_at(name))) return false;
      if (listener) {
        hold_for_ever(std::move(*listener));
        return true;
      }
      name = fmt::format("{}{}+{:x}", prefix_, holder, std::random_device()());
    }
  }

  [[nodiscard]] std::optional<pid_t> pid_of(const std::string& holder) {
    // It is 0 if the holder is in a pid namespace that this process cannot see.
    const std::optional<pid_t> pid = find(holder, "");
    return pid > 0 ? pid : std::nullopt;
  }

 private:
  [[nodiscard]] std::optional<pid_t> own_process_at(const std::string& name) const {
    const std::optional<ucred> found = SocketName(name).listener();
    return found && users_.may_serve(found->uid) ? std::optional(found->pid) : std::nullopt;
  }

  std::optional<pid_t> find(const std::string& holder, const std::string& except) {
    const std::string plain = prefix_ + holder;
    if (plain != except) {
      if (const auto pid = own_process_at(plain)) return pid;
    }
    for (const std::string& name : with_endings()) {
      if (name == except || !name.starts_with(plain + '+')) continue;
      if (const auto pid = own_process_at(name)) return pid;
    }
    return std::nullopt;
  }

  const std::set<std::string>& with_endings() {
    if (with_endings_) return *with_endings_;
    std::set<std::string>& names = with_endings_.emplace();
    std::ifstream sockets("/proc/net/unix");
    for (std::string line; std::getline(sockets, line);) {
      const std::size_t at = line.find(prefix_);
      if (line.find('+', at) != std::string::npos) names.insert(line.substr(at));
    }
    return names;
  }

  security::LocalUsers users_;
  std::string prefix_;
  std::optional<std::set<std::string>> with_endings_;
};

std::string supervisor_name(unsigned slot) { return fmt::format("up-{}", slot); }

void take_supervisor_name(const Config& config) {
  Names names(config);
  for (unsigned slot = 0; slot < kSupervisorSlots; ++slot) {
    if (names.take(supervisor_name(slot))) return;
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

Config hall_started_like(const Config& config) {
  Config like = hall_started_from(config.file);
  like.hall.data_dir /= std::to_string(config.hall.base_port);
  return like;
}

bool lock_node(const Config& config, NodeId node) {
  if (!Names(config).take(node_name(node))) return false;
  // It is taken if the file was edited to start a second hall. The first then keeps the name.
  std::ignore = Names(hall_started_from(config.file)).take(node_name(node));
  std::ignore = Names(hall_started_like(config)).take(node_name(node));
  return true;
}

void register_supervisor(const Config& config) {
  take_supervisor_name(config);
  take_supervisor_name(hall_started_from(config.file));
  take_supervisor_name(hall_started_like(config));
}

std::optional<pid_t> running_pid(const Config& config, NodeId node) {
  return Names(config).pid_of(node_name(node));
}

std::vector<pid_t> running_supervisors(const Config& config) {
  Names names(config);
  std::vector<pid_t> pids;
  for (unsigned slot = 0; slot < kSupervisorSlots; ++slot) {
    if (const auto pid = names.pid_of(supervisor_name(slot))) pids.push_back(*pid);
  }
  return pids;
}

std::vector<pid_t> running_nodes(const Config& config) {
  Names names(config);
  std::vector<pid_t> pids;
  for (const auto& [role, most] : {std::pair{Role::frontend, kMaxModules},
                                   {Role::builder, kMaxBuilders},
                                   {Role::storage, kMaxStorage},
                                   {Role::device_server, kMaxDeviceServers},
                                   {Role::control, kMaxControl}}) {
    const unsigned further = serves_one_detector(role) ? kMostFurtherDetectors : 0;
    for (unsigned detector = 0; detector <= further; ++detector) {
      for (unsigned index = 0; index < most; ++index) {
        const NodeId node = within_hall({role, index}, detector);
        const std::optional<pid_t> pid = names.pid_of(node_name(node));
        if (pid) pids.push_back(*pid);
        if (!pid && detector != 0 && !config.has(node)) break;
      }
    }
  }
  return pids;
}

}  // namespace trainline
