#include "launch/machine.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <ifaddrs.h>
#include <netdb.h>

#include <algorithm>
#include <future>
#include <memory>
#include <thread>

#include "base/descriptor.h"
#include "config/addresses.h"

namespace trainline {
namespace {

constexpr Duration kLookUpPatience = 2s;
constexpr Duration kPoll = 1ms;

// A look-up can take half a minute, and cannot be cancelled. Unlike that of std::async, this future
// does not wait for it as it is destroyed.
template <class Work>
auto detached(Work work) {
  std::packaged_task<decltype(work())()> task(std::move(work));
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

bool is_ready(const auto& future) { return future.wait_for(0s) == std::future_status::ready; }

Descriptor tcp_socket() {
  Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
  // As the listeners do, so that a probe neither trips over a closed connection nor blocks them.
  const int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  return socket;
}

// Calls bind or connect on a new socket, and returns its error.
std::error_code try_address(decltype(::connect)* call, const std::string& host,
                            std::uint16_t port) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  ::inet_pton(AF_INET, host.c_str(), &address.sin_addr);
  const Descriptor socket = tcp_socket();
  if (call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
    return {};
  }
  return {errno, std::generic_category()};
}

using Addresses = std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)>;

// Null if the name does not resolve.
Addresses resolve(const std::string& host, const char* port) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  return {::getaddrinfo(host.c_str(), port, &hints, &found) == 0 ? found : nullptr, ::freeaddrinfo};
}

// Not by binding to it: with ip_nonlocal_bind, that works for any address.
bool is_own_address(const sockaddr* address) {
  const auto number = [](const sockaddr* it) {
    return ntohl(reinterpret_cast<const sockaddr_in*>(it)->sin_addr.s_addr);
  };
  if (number(address) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET || number(address) == INADDR_ANY) {
    return true;
  }
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot list this machine's addresses");
  }
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(first, ::freeifaddrs);
  for (const ifaddrs* it = first; it != nullptr; it = it->ifa_next) {
    if (it->ifa_addr != nullptr && it->ifa_addr->sa_family == AF_INET &&
        number(it->ifa_addr) == number(address)) {
      return true;
    }
  }
  return false;
}

}  // namespace

Whereabouts whereabouts_of(const std::string& host) {
  const Addresses addresses = resolve(host, nullptr);
  if (!addresses) return Whereabouts::unknown;
  for (const addrinfo* found = addresses.get(); found != nullptr; found = found->ai_next) {
    if (is_own_address(found->ai_addr)) return Whereabouts::here;
  }
  return Whereabouts::elsewhere;
}

Whereabouts prompt_whereabouts_of(const std::string& host) {
  auto found = detached([host] { return whereabouts_of(host); });
  found.wait_for(kLookUpPatience);
  return is_ready(found) ? found.get() : Whereabouts::unknown;
}

NodesFound locate_nodes(const Config& config, const std::vector<NodeId>& nodes) {
  // All at once, since each name that does not resolve can take seconds.
  std::map<std::string, std::shared_future<Whereabouts>> hosts;
  for (const NodeId node : nodes) {
    const std::string host = address_of(config, node).host;
    if (!hosts.contains(host)) hosts[host] = detached([host] { return whereabouts_of(host); });
  }
  const Instant deadline = std::chrono::steady_clock::now() + kLookUpPatience;
  for (Duration pause = kPoll;; pause = std::min(2 * pause, 100 * kPoll)) {
    NodesFound found;
    bool has_all = true;
    for (const NodeId node : nodes) {
      const auto& host = hosts.at(address_of(config, node).host);
      const bool is_known = is_ready(host);
      has_all = has_all && is_known;
      const Whereabouts where = is_known ? host.get() : Whereabouts::unknown;
      if (where == Whereabouts::here) found.here.push_back(node);
      if (where == Whereabouts::unknown) found.unknown.push_back(node);
    }
    if (has_all || (!found.here.empty() && std::chrono::steady_clock::now() > deadline))
      return found;
    std::this_thread::sleep_for(pause);
  }
}

std::future<NodesFound> begin_to_locate(const Config& config, std::vector<NodeId> nodes) {
  return detached([config, nodes = std::move(nodes)] { return locate_nodes(config, nodes); });
}

std::vector<NodeId> local_nodes(const Config& config) {
  return locate_nodes(config, config.nodes()).here;
}

std::optional<std::string> unreachable_nodes(const Config& config) {
  const std::vector<NodeId> nodes = config.nodes();
  const auto on_loopback = [&](NodeId node) { return is_loopback(address_of(config, node).host); };
  const auto first = std::ranges::find_if(nodes, on_loopback);
  if (first == nodes.end() || local_nodes(config).size() == nodes.size()) return std::nullopt;
  return fmt::format(
      "{}: hosts: other machines cannot reach {} nodes that are on loopback, such as {}; name a "
      "host for every node",
      config.file.string(), std::ranges::count_if(nodes, on_loopback), node_name(*first));
}

std::optional<std::string> busy_port(const Config& config, NodeId node) {
  for (const std::uint16_t port : ports_of(config, node)) {
    if (const std::error_code error = try_address(::bind, listen_host(config, node), port)) {
      return fmt::format(
          "{} cannot listen on port {}: {}; stop what uses it, or change hall.base_port in {}",
          node_name(node), port, error.message(), config.file.string());
    }
  }
  return std::nullopt;
}

std::optional<NodeId> any_listening_node(const Config& config) {
  const auto listens = [](const Address& address) {
    const Addresses found = resolve(address.host, std::to_string(address.port).c_str());
    const Descriptor socket = tcp_socket();
    const timeval patience{.tv_usec = 500'000};
    ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
    return found && ::connect(socket.get(), found->ai_addr, found->ai_addrlen) == 0;
  };
  std::map<NodeId, std::future<bool>> calls;
  for (const NodeId node : config.nodes()) {
    calls[node] =
        detached([listens, address = address_of(config, node)] { return listens(address); });
  }
  for (; !calls.empty(); std::this_thread::sleep_for(kPoll)) {
    for (auto& [node, call] : calls) {
      if (is_ready(call) && call.get()) return node;
    }
    std::erase_if(calls, [](const auto& it) { return !it.second.valid(); });
  }
  return std::nullopt;
}

bool accepts_connections(const std::string& host, std::uint16_t port) {
  return !try_address(::connect, host, port);
}

}  // namespace trainline
