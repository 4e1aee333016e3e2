#pragma once

#include <boost/asio/awaitable.hpp>
#include <string>

#include "base/time.h"
#include "net/sockets.h"

namespace trainline::net {

struct FoundAddress {
  ErrorCode error;
  asio::ip::address address;  // See preferred().
};

// A look-up can take half a minute, and cannot be cancelled. Asio's resolver runs those of a loop
// in turn, and waits for them as the loop ends. Here each has a thread, for which nobody waits.
asio::awaitable<FoundAddress> look_up(std::string host, Instant deadline = Instant::max());

}  // namespace trainline::net
