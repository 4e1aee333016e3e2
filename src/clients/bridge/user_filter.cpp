#include "bridge/user_filter.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <zmq_addon.hpp>

#include <cstring>

#include "base/check.h"

namespace trainline::bridge {
namespace {

using Parts = std::vector<zmq::message_t>;

constexpr const char* kMonitor = "inproc://arrivals";

bool take(zmq::socket_t& socket, Parts& parts) {
  parts.clear();
  return zmq::recv_multipart(socket, std::back_inserter(parts), zmq::recv_flags::dontwait)
      .has_value();
}

}  // namespace

UserFilter::UserFilter(zmq::context_t& context, zmq::socket_t& guarded, security::LocalUsers users)
    : users_(std::move(users)),
      guarded_(guarded),
      requests_(context, zmq::socket_type::rep),
      arrivals_(context, zmq::socket_type::pair) {
  requests_.set(zmq::sockopt::linger, 0);
  requests_.bind("inproc://zeromq.zap.01");
  guarded.set(zmq::sockopt::zap_domain, "trainline");
  check(zmq_socket_monitor(guarded.handle(), kMonitor, ZMQ_EVENT_ACCEPTED) == 0,
        "it has a monitor");
  arrivals_.set(zmq::sockopt::rcvhwm, 0);  // ZeroMQ would block. Every tick empties it.
  arrivals_.connect(kMonitor);
}

UserFilter::~UserFilter() { zmq_socket_monitor(guarded_.handle(), nullptr, 0); }

void UserFilter::admit() {
  for (Parts request; take(requests_, request);) {
    turn_strangers_away();
    const std::array<zmq::const_buffer, 6> consent{zmq::str_buffer("1.0"),
                                                   {request.at(1).data(), request.at(1).size()},
                                                   zmq::str_buffer("200")};
    zmq::send_multipart(requests_, consent);
  }
  turn_strangers_away();
}

void UserFilter::turn_strangers_away() {
  for (Parts event; take(arrivals_, event);) {
    int connection = -1;
    std::memcpy(&connection, event.at(0).data<char>() + sizeof(std::uint16_t), sizeof connection);
    sockaddr_in own{};
    sockaddr_in peer{};
    socklen_t size = sizeof own;
    // If ZeroMQ has closed it meanwhile, its number may stand for something else by now.
    if (getsockname(connection, reinterpret_cast<sockaddr*>(&own), &size) != 0 ||
        own.sin_family != AF_INET ||
        !event.at(1).to_string_view().ends_with(fmt::format(":{}", ntohs(own.sin_port))) ||
        getpeername(connection, reinterpret_cast<sockaddr*>(&peer), &size) != 0) {
      continue;
    }
    const std::optional<uid_t> owner = security::caller_of(connection);
    if (users_.admits(owner)) continue;
    shutdown(connection, SHUT_RDWR);
    if (!reported_.insert(owner).second) continue;
    fmt::print(stderr,
               "Refused {}. Without --public, only user {} on this machine, root and hall.users "
               "are served.\n",
               owner ? fmt::format("user {}", *owner) : "a caller of unknown origin", geteuid());
  }
}

}  // namespace trainline::bridge
