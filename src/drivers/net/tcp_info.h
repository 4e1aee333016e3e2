#pragma once

// What the kernel knows of a TCP connection, and what it can be told.

#include <cstdint>
#include <optional>
#include <string>

#include "protocol/node.h"

namespace trainline::net {

struct Sending {
  // How long the peer's kernel has left to answer, at the least, or nothing if it has stopped
  // answering. That of a paused process still answers.
  std::optional<Duration> time_to_answer;
  bool has_bytes_waiting = false;  // To be sent or acknowledged.
  std::uint64_t bytes_acknowledged = 0;
  Duration round_trip{};
  Duration deviation{};  // Of that.
  Duration silence{};    // Since anything came.
};
Sending sending_of(int socket);

Host::Path path_of(int socket);

// Gives the socket a large receive buffer that the kernel leaves alone. Otherwise it would grow the
// buffer by and by, and lift the window's limit each time. False if the kernel refuses.
bool fix_receive_buffer(int socket);

// The kernel sizes a send buffer by the window, so with a small one the link falls idle whenever
// the loop is busy for half a millisecond. This sets a large buffer, if net.core.wmem_max allows
// one.
void widen_send_buffer(int socket);

// Limits the window that the socket advertises, but not its buffer. The window always holds a few
// segments, because a sender that cannot fit a whole one waits for its persist timer.
void clamp_window(int socket, std::size_t bytes);

// Tries to fix the buffer and clamp the window of a new socket, and says what did not work.
std::optional<std::string> find_window_flaw();

}  // namespace trainline::net
