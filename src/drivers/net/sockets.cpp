#include "net/sockets.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <string_view>

namespace trainline::net {
namespace {

void set(int socket, int level, int option, int value) {
  setsockopt(socket, level, option, &value, sizeof value);
}

}  // namespace

void tune(int socket) {
  set(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // On a caller's socket, this lets a listener bind a port that the caller was given by chance.
  set(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  // Probes give sending_of() something to go by on an idle link.
  set(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  // BBR paces, which costs CPU and adds nothing to grants. A machine may deny the choice to users.
  constexpr std::string_view kCongestionControl = "cubic";
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
             kCongestionControl.size());
}

bool is_within_machine(const Socket& socket) {
  ErrorCode here, there;
  const bool is_same =
      socket.local_endpoint(here).address() == socket.remote_endpoint(there).address();
  return is_same && !here && !there;
}

void probe_seldom(int socket) {
  constexpr int kIdleSeconds = 60;
  set(socket, IPPROTO_TCP, TCP_KEEPIDLE, kIdleSeconds);
}

void reset(Socket& socket) {
  ErrorCode ignored;
  socket.set_option(Socket::linger(true, 0), ignored);
  socket.close(ignored);
}

Endpoint preferred(const asio::ip::tcp::resolver::results_type& addresses) {
  for (const auto& entry : addresses) {
    if (entry.endpoint().address().is_v4()) return entry.endpoint();
  }
  return addresses.begin()->endpoint();
}

}  // namespace trainline::net
