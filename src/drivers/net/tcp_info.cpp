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

}  // namespace trainline::net
