#include "net/tcp_info.h"

// The C library's tcp_info lacks the newer fields, and its header clashes with this one.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace trainline::net {
namespace {

constexpr Duration kLongestSilence = 2500ms;

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

// TCP_USER_TIMEOUT would also break a link whose window stays shut, as a paused peer's does.
std::optional<Duration> time_to_answer(int socket) {
  const tcp_info info = info_of(socket);
  const bool unanswered = info.tcpi_retransmits > 0 || info.tcpi_probes > 1;
  const Duration silence = std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv) * 1ms;
  if (unanswered && silence > kLongestSilence) return std::nullopt;
  return kLongestSilence - std::min(silence, kLongestSilence);
}

Host::Path path_of(int socket) {
  const tcp_info info = info_of(socket);
  // The least round trip is all ones until one has been timed.
  return {std::min(info.tcpi_min_rtt, info.tcpi_rtt) * 1us, info.tcpi_rcv_rtt * 1us,
          info.tcpi_rcv_ooopack};
}

// SO_RCVBUF is capped by net.core.rmem_max, usually at 208 KiB. But the kernel makes room for a
// low-water mark, up to net.ipv4.tcp_rmem.
void fix_receive_buffer(int socket) {
  constexpr int kReceiveBufferLock = 2;  // SOCK_RCVBUF_LOCK
  for (const auto& [option, value] :
       {std::pair{SO_RCVLOWAT, 3 << 20}, {SO_RCVLOWAT, 1}, {SO_BUF_LOCK, kReceiveBufferLock}}) {
    setsockopt(socket, SOL_SOCKET, option, &value, sizeof value);
  }
}

void clamp_window(int socket, std::size_t bytes) {
  const int clamp = static_cast<int>(std::min<std::size_t>(bytes, 1 << 30));
  setsockopt(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, &clamp, sizeof clamp);
}

}  // namespace trainline::net
