#pragma once

// What the kernel knows of a TCP connection, and what it can be told.

#include <optional>

#include "protocol/node.h"

namespace trainline::net {

// How long the peer's kernel has left to answer, at the least, or nothing if it has stopped
// answering. That of a paused process still answers.
std::optional<Duration> time_to_answer(int socket);

Host::Path path_of(int socket);

// Gives the socket a large receive buffer that the kernel leaves alone. Otherwise it would grow the
// buffer by and by, and lift the window's limit each time.
void fix_receive_buffer(int socket);

// Limits the window that the socket advertises, but not its buffer.
void clamp_window(int socket, std::size_t bytes);

}  // namespace trainline::net
