#pragma once

// What the kernel knows of a TCP connection.

#include <optional>

#include "protocol/node.h"

namespace trainline::net {

// How long the peer's kernel has left to answer, at the least, or nothing if it has stopped
// answering. That of a paused process still answers.
std::optional<Duration> time_to_answer(int socket);

Host::Path path_of(int socket);

}  // namespace trainline::net
