#include "net/tcp_info.h"

// The C library's tcp_info lacks the newer fields, and its header clashes with this one.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/descriptor.h"

namespace trainline::net {
namespace {

constexpr Duration kLongestSilence = 2500ms;
constexpr int kRoomToReceive = 3 << 20;
constexpr int kRoomToSend = 4 << 20;
constexpr std::size_t kLeastSegments = 4;

Descriptor new_socket() { return {socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "a socket"}; }

bool set(int socket, int level, int option, int value) {
  return setsockopt(socket, level, option, &value, sizeof value) == 0;
}

int get(int socket, int level, int option) {
  int value = 0;
  socklen_t size = sizeof value;
  getsockopt(socket, level, option, &value, &size);
  return value;
}

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

// TCP_USER_TIMEOUT would also break a link whose window stays shut, as a paused peer's does.
Sending sending_of(int socket) {
  const tcp_info info = info_of(socket);
  const Duration silence = std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv) * 1ms;
  Sending sending{.has_bytes_waiting = info.tcpi_notsent_bytes > 0 || info.tcpi_unacked > 0,
                  .bytes_acknowledged = info.tcpi_bytes_acked,
                  .round_trip = info.tcpi_rtt * 1us,
                  .deviation = info.tcpi_rttvar * 1us,
                  .silence = silence};
  const bool unanswered = info.tcpi_retransmits > 0 || info.tcpi_probes > 1;
  if (!unanswered || silence <= kLongestSilence) {
    sending.time_to_answer = kLongestSilence - std::min(silence, kLongestSilence);
  }
  return sending;
}

Host::Path path_of(int socket) {
  const tcp_info info = info_of(socket);
  // The least round trip is all ones until one has been timed.
  return {std::min(info.tcpi_min_rtt, info.tcpi_rtt) * 1us, info.tcpi_rcv_rtt * 1us,
          info.tcpi_rcv_ooopack};
}

// SO_RCVBUF is capped by net.core.rmem_max, usually at 208 KiB. But the kernel makes room for a
// low-water mark, up to net.ipv4.tcp_rmem.
bool fix_receive_buffer(int socket) {
  constexpr int kReceiveBufferLock = 2;  // SOCK_RCVBUF_LOCK
  return set(socket, SOL_SOCKET, SO_RCVLOWAT, kRoomToReceive) &&
         set(socket, SOL_SOCKET, SO_RCVLOWAT, 1) &&
         set(socket, SOL_SOCKET, SO_BUF_LOCK, kReceiveBufferLock);
}

// Asking for too much gets the most that is allowed, and stops the kernel from growing it.
void widen_send_buffer(int socket) {
  static const bool is_allowed = [] {
    const Descriptor trial = new_socket();
    set(trial.get(), SOL_SOCKET, SO_SNDBUF, kRoomToSend);
    return get(trial.get(), SOL_SOCKET, SO_SNDBUF) >=
           2 * kRoomToSend;  // It counts its own overhead.
  }();
  if (is_allowed) set(socket, SOL_SOCKET, SO_SNDBUF, kRoomToSend);
}

// Linux 5.15 to 6.1.67 never reopens a window that was shut when its clamp was set. So it is set
// only when it must change.
void clamp_window(int socket, std::size_t bytes) {
  const std::size_t least = kLeastSegments * info_of(socket).tcpi_advmss;
  const int clamp = static_cast<int>(std::clamp<std::size_t>(bytes, least, 1 << 30));
  if (get(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP) != clamp) {
    set(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, clamp);
  }
}

std::optional<std::string> find_window_flaw() {
  const Descriptor trial = new_socket();
  if (!fix_receive_buffer(trial.get())) return "the kernel refuses SO_RCVLOWAT or SO_BUF_LOCK";
  constexpr int kClamp = 100'000;
  clamp_window(trial.get(), kClamp);
  if (get(trial.get(), IPPROTO_TCP, TCP_WINDOW_CLAMP) != kClamp) {
    return "the kernel refuses TCP_WINDOW_CLAMP";
  }
  if (const int room = get(trial.get(), SOL_SOCKET, SO_RCVBUF); room < kRoomToReceive) {
    return "a socket's receive buffer can grow only to " + std::to_string(room >> 10) + " KiB";
  }
  return std::nullopt;
}

}  // namespace trainline::net
